package keystone.proxy;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Names the network stack that a process runs in, where only one can listen on an address (W18).
 */
final class NetworkStack {
  private NetworkStack() {}

  static String identity() {
    return identity(Path.of("/proc"));
  }

  /**
   * Containers may share a host name, so on Linux it also has the kernel's boot and the network
   * namespace. Linux tells the name without a look-up, which can take seconds.
   */
  static String identity(Path proc) {
    Path hostName = proc.resolve("sys/kernel/hostname");
    try {
      return Files.exists(hostName)
          ? String.join(
              " ",
              Files.readString(hostName).strip(),
              Files.readString(proc.resolve("sys/kernel/random/boot_id")).strip(),
              Files.readSymbolicLink(proc.resolve("self/ns/net")).toString())
          : InetAddress.getLocalHost().getHostName();
    } catch (IOException _) {
      // Then no other process passes for its restart.
      return "unknown "
          + ProcessHandle.current().pid()
          + ProcessHandle.current().info().startInstant();
    }
  }
}
