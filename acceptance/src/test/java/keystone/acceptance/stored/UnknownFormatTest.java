package keystone.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import keystone.directory.state.DirectoryState;
import keystone.model.io.ByteReader;
import keystone.runtime.Checked;
import keystone.runtime.FileDisk;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a later build has written is refused by its version, and is left as it is. The write-ahead
 * log, segments and the wire have such tests beside their code.
 */
@Timeout(300)
final class UnknownFormatTest {
  private static final byte LATER = 99;
  private static final String NAMED = "has format version 99, and this build reads only version ";

  @TempDir private Path folder;

  @BeforeEach
  void unpack() throws IOException {
    StoredFiles.VERSION_1.unpack(folder, TestCluster.freePort());
  }

  @ParameterizedTest
  @ValueSource(strings = {"current", "term"})
  void aDirectoryMembersFolder(String name) throws IOException {
    Path member = folder.resolve("directory-0");
    Path file = raiseVersion(member, name);
    byte[] before = Files.readAllBytes(file);
    String self = unusedAddress();
    String members = self + "," + unusedAddress() + "," + unusedAddress();
    assertRefused(NAMED, "directory", "--dir", member, "--listen", self, "--members", members);
    assertThat(file).hasBinaryContent(before);
  }

  @Test
  void aStorageNodesIdentity() throws IOException {
    Path node = folder.resolve("storage-0");
    Path file = raiseVersion(node, "identity");
    byte[] before = Files.readAllBytes(file);
    assertRefused(
        NAMED,
        "storage",
        "--dir=" + node,
        "--name=storage-0",
        "--listen=" + unusedAddress(),
        "--read-listen=" + unusedAddress(),
        "--directory=" + unusedAddress(),
        "--blob-endpoint=http://" + unusedAddress());
    assertThat(file).hasBinaryContent(before);
  }

  @Test
  void aBackup() throws IOException {
    raiseVersion(folder.resolve("backups"), ".backup");
    assertRefused(NAMED, "restore", "--check", "--from", folder.resolve("backups"));
  }

  @Test
  void theFormatsThatAreText() throws IOException {
    Files.writeString(folder.resolve("blob-0/format"), "keystone-blob 99\n");
    assertRefused(
        "'keystone-blob 99'",
        "blob",
        "--dir",
        folder.resolve("blob-0"),
        "--listen",
        unusedAddress());
    Files.writeString(folder.resolve("manifest.csv"), "keystone-export,99,,\n");
    assertRefused("export format", "import", "--dir", folder, "--from", folder);
    Files.writeString(folder.resolve("cluster.json"), "{\"format\": 99}");
    assertRefused("has format 99", "up", "--dir", folder);
  }

  @Test
  void whatLiesInsideTheLogs() {
    byte[] bytes = {LATER, 0, 0, 0};
    for (ThrowingCallable read :
        List.<ThrowingCallable>of(
            () -> DirectoryState.restore(bytes),
            () -> new DirectoryState().apply(1, bytes),
            () -> Manifest.read(new ByteReader(bytes)),
            () -> SegmentRef.read(new ByteReader(bytes)))) {
      assertThatThrownBy(read).hasMessageContaining(NAMED);
    }
  }

  /** Rewrites a file that is one checked frame, whose first byte is its version. */
  private static Path raiseVersion(Path under, String nameEnd) throws IOException {
    try (Stream<Path> files = Files.walk(under)) {
      Path file = files.filter(path -> path.toString().endsWith(nameEnd)).findAny().orElseThrow();
      byte[] payload = Objects.requireNonNull(Checked.readFile(file));
      payload[0] = LATER;
      Checked.writeFile(
          new FileDisk(file.resolveSibling("")), file.getFileName().toString(), payload);
      return file;
    }
  }

  private static void assertRefused(String reason, Object... command) {
    Keystone.Outcome outcome = Keystone.run(command);
    assertThat(outcome.out() + outcome.err()).contains(reason).doesNotContain("\tat ");
    assertThat(outcome.exitCode()).isNotZero();
  }

  private static String unusedAddress() {
    return "127.0.0.1:" + TestCluster.freePort();
  }
}
