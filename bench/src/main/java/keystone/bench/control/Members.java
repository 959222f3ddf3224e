package keystone.bench.control;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.bench.host.Cores;
import keystone.bench.host.Programs;
import keystone.wire.Address;
import keystone.wire.netty.Security;

/** Three real directory processes. */
final class Members implements Closeable {
  private final List<Address> addresses = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();

  void start(Path folder, Cores cores, String javaOptions, int partitions, int nodes)
      throws IOException {
    for (int i = 0; i < 3; i++) {
      addresses.add(Address.loopback(Programs.freeLoopbackAddress().getPort()));
    }
    String launcher = Programs.home().resolve("keystone").toString();
    Programs.run(List.of(launcher, "--version"));
    Path certificates = folder.resolve("tls");
    if (Security.needsCertificates()) {
      Programs.run(List.of(launcher, "certificates", "--out=" + certificates));
      Security.useCertificates(certificates);
    }
    for (Address address : addresses) {
      Path own = folder.resolve("directory-" + processes.size());
      List<String> command =
          new ArrayList<>(
              List.of(
                  launcher,
                  "directory",
                  "--dir=" + own,
                  "--listen=" + address,
                  "--partitions=" + partitions,
                  "--expect-nodes=" + nodes,
                  "--members="
                      + addresses.stream()
                          .map(Address::toString)
                          .collect(Collectors.joining(","))));
      if (Security.isOn()) {
        command.add("--tls=" + certificates);
      }
      ProcessBuilder program = new ProcessBuilder(cores.confine(command));
      program.environment().put("KEYSTONE_NO_BUILD", "1");
      program.environment().put("KEYSTONE_JAVA_OPTIONS", javaOptions);
      processes.add(Programs.serve(program, Path.of(own + ".log"), () -> {}));
    }
  }

  List<Address> addresses() {
    return addresses;
  }

  long[] cpuNanos() {
    return processes.stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .toArray();
  }

  /** The same for the one thread that runs each member's logic, and so bounds the cluster. */
  long[] loopCpuNanos() throws IOException {
    long[] nanos = new long[processes.size()];
    for (int i = 0; i < nanos.length; i++) {
      nanos[i] = processes.get(i).isAlive() ? threadCpuNanos(processes.get(i), "directory") : 0;
    }
    return nanos;
  }

  private static long threadCpuNanos(Process process, String name) throws IOException {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith(name + "-")) {
          return Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
        }
      }
    }
    throw new IOException("a member has no thread named " + name);
  }

  /** The member's resident memory, as Linux reports it. */
  String residentMemory(int position) throws IOException {
    return Files.readString(Path.of("/proc/" + processes.get(position).pid() + "/status"))
        .replaceAll("(?s).*VmRSS:\\s*([^\\n]+).*", "$1");
  }

  void kill(int position) {
    processes.get(position).destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    IntStream.range(0, processes.size()).forEach(this::kill);
  }
}
