package keystone.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NetworkStackTest {
  @Test
  void containersWithOneHostNameDoNotPassForEachOthersRestart(@TempDir Path folder)
      throws IOException {
    String first = identity(folder.resolve("first"), "boot-1", "net:[1]");

    assertThat(identity(folder.resolve("restart"), "boot-1", "net:[1]")).isEqualTo(first);
    assertThat(identity(folder.resolve("neighbour"), "boot-1", "net:[2]")).isNotEqualTo(first);
    assertThat(identity(folder.resolve("elsewhere"), "boot-2", "net:[1]")).isNotEqualTo(first);
  }

  private static String identity(Path proc, String boot, String namespace) throws IOException {
    Files.writeString(
        Files.createDirectories(proc.resolve("sys/kernel/random")).resolve("boot_id"), boot);
    Files.writeString(proc.resolve("sys/kernel/hostname"), "proxy");
    Files.createSymbolicLink(
        Files.createDirectories(proc.resolve("self/ns")).resolve("net"), Path.of(namespace));
    return NetworkStack.identity(proc);
  }
}
