package keystone.bench.control;

import java.io.Closeable;
import java.io.IOException;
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
