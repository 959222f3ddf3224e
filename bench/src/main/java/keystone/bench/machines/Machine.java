package keystone.bench.machines;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** This machine's place in a plan, its folders, and the programs that it runs. */
final class Machine {
  @Mixin Plan plan;

  @Option(
      names = "--me",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "This machine's name in the plan. To rehearse, give all of its hosts.")
  private List<String> names = List.of();

  @Option(
      names = "--data",
      required = true,
      paramLabel = "FOLDER",
      description = "For the servers' files.")
  private Path data = Path.of("");

  @Option(
      names = "--blob-data",
      paramLabel = "FOLDER",
      description = "For the objects, and what the generators have written (default: --data).")
  private @Nullable Path blobData;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FOLDER",
      description = "For logs and samples, which `sum` reads.")
  Path out = Path.of("");

  /** The hosts that this machine plays a role for. */
  List<String> hosts(Role role) {
    List<String> own = names.stream().flatMap(Plan::expand).toList();
    return plan.hosts(role).stream().filter(own::contains).toList();
  }

  /** Refuses a name that the plan lacks, since its machine would silently do nothing. */
  void check() {
    for (String name : names.stream().flatMap(Plan::expand).toList()) {
      if (Stream.of(Role.values()).noneMatch(role -> plan.hosts(role).contains(name))) {
        throw new IllegalArgumentException("the plan has no host named " + name);
      }
    }
  }

  /** The one through which the other machines reach this one. */
  NetworkInterface networkInterface() throws IOException {
    InetAddress address = InetAddress.getByName(Plan.expand(names.getFirst()).toList().getFirst());
    NetworkInterface found =
        NetworkInterface.getByInetAddress(
            address.isLoopbackAddress() ? InetAddress.getLoopbackAddress() : address);
    if (found == null) {
      throw new IOException("this machine does not have the address " + address);
    }
    return found;
  }

  static String name(Role role, String host) {
    return role.label() + "-" + host;
  }

  Path folder(Role role, String host) {
    boolean large = role == Role.BLOB || role == Role.LOAD;
    return (large && blobData != null ? blobData : data).resolve(name(role, host)).toAbsolutePath();
  }

  /** A program of the launcher's, with its output added to {@code NAME.log}. */
  record Program(Process process, Path log) {}

  /** Starts a program. The user's own Java options follow the heap's, so they can override it. */
  Program start(String name, Path launcher, String heap, List<String> words) throws IOException {
    List<String> command = new ArrayList<>(List.of(launcher.toAbsolutePath().toString()));
    command.addAll(words);
    Path log = log(name);
    ProcessBuilder program =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    Map<String, String> environment = program.environment();
    environment.put("KEYSTONE_NO_BUILD", "1");
    environment.merge("KEYSTONE_JAVA_OPTIONS", "-Xmx" + heap, (own, ours) -> ours + " " + own);
    Process process = program.start();
    Files.writeString(
        Files.createDirectories(data).resolve(name + ".pid"), identity(process.toHandle()));
    return new Program(process, log);
  }

  Path log(String name) throws IOException {
    return Files.createDirectories(out).resolve(name + ".log");
  }

  /** The program that was last started under a name, if it still runs. */
  Optional<ProcessHandle> running(String name) throws IOException {
    Path file = data.resolve(name + ".pid");
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    String identity = Files.readString(file);
    // A cut of power can leave the file empty, and then it names no process.
    return ProcessHandle.allProcesses()
        .filter(process -> identity(process).equals(identity))
        .findAny();
  }

  /** Every program that was started here and still runs. */
  List<ProcessHandle> running() throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    try (Stream<Path> files = Files.list(Files.createDirectories(data))) {
      for (String file : files.map(each -> each.getFileName().toString()).toList()) {
        if (file.endsWith(".pid")) {
          running(file.substring(0, file.lastIndexOf('.'))).ifPresent(processes::add);
        }
      }
    }
    return processes;
  }

  /** With its start, since a later process may be given the same id. */
  private static String identity(ProcessHandle process) {
    return process.pid() + " " + process.info().startInstant().orElse(Instant.EPOCH);
  }
}
