package keystone.bench.machines;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import keystone.bench.host.Programs;
import keystone.bench.load.BoltClient;
import keystone.bench.load.Endpoint;
import keystone.bench.load.Login;
import keystone.bench.machines.Machine.Program;
import keystone.bench.system.BlobService;
import keystone.bench.system.HttpPorts;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The steps of a run on many machines, in the order in which they are taken. */
@Command(
    name = "machines",
    description = "Run churn on many machines of a trusted network. Run each step on all at once.")
public final class MachinesCommand {
  private static final String USER = "bench";
  private static final String METER = "meter";
  private static final String SMALL_HEAP = "512m";

  @Spec private CommandSpec spec;

  @Command(description = "Start the servers that are missing, and wait until they serve.")
  void start(@Mixin Machine machine) throws IOException {
    machine.check();
    Plan plan = machine.plan;
    Login login = Login.fromEnvironment(USER);
    for (Role role : Role.SERVERS) {
      for (String host : machine.hosts(role)) {
        if (machine.running(Machine.name(role, host)).isEmpty()) {
          List<String> words = plan.serverWords(role, host, machine.folder(role, host));
          machine.start(Machine.name(role, host), plan.launcher, plan.heap(role), words);
        }
      }
    }
    if (machine.running(METER).isEmpty()) {
      List<String> words =
          new ArrayList<>(spec.root().commandLine().getParseResult().originalArgs());
      words.set(words.indexOf("start"), METER);
      machine.start(METER, Programs.launcher(), "64m", words);
    }
    for (Role role : Role.SERVERS) {
      for (String host : machine.hosts(role)) {
        awaitReady(machine, role, host);
      }
    }
    if (machine.hosts(Role.PROXY).contains(plan.hosts(Role.PROXY).getFirst())) {
      createFirstUser(machine, login);
    }
  }

  @Command(description = "Compute the graph into the cluster, on the storage machines.")
  void load(@Mixin Machine machine) throws IOException {
    List<String> words = new ArrayList<>(List.of("load", "--workload=recent"));
    words.addAll(machine.plan.graphFlags());
    inParts(machine, words);
  }

  @Command(description = "Wait until the nodes have filled their caches, and then slow the blobs.")
  void settle(
      @Mixin Machine machine,
      @Option(
              names = "--blob-mib",
              defaultValue = "100",
              description = "Each service's cap in MiB/s (default: ${DEFAULT-VALUE}).")
          double mibPerSecond)
      throws IOException, InterruptedException {
    machine.check();
    for (String host : machine.hosts(Role.BLOB)) {
      new BlobService(Endpoint.address(machine.plan.address(host, Port.BLOBS)))
          .slowOnceQuiet((long) (mibPerSecond * (1 << 20)));
    }
  }

  @Command(description = "Offer a workload from the load machines, and check every answer.")
  void run(
      @Mixin Machine machine,
      @Option(names = "--name", required = true, description = "A new name for this run.")
          String name,
      @Option(names = "--workload", defaultValue = "churn", description = "Default: churn.")
          String workload,
      @Parameters(paramLabel = "FLAG", description = "After --, its flags, such as --rate.")
          @Nullable List<String> flags)
      throws IOException {
    machine.check();
    Plan plan = machine.plan;
    List<String> generators = plan.hosts(Role.LOAD);
    List<Program> programs = new ArrayList<>();
    for (String host : machine.hosts(Role.LOAD)) {
      List<String> words = new ArrayList<>(List.of("bench", workload));
      words.addAll(plan.graphFlags());
      words.addAll(
          List.of(
              "--attach=" + plan.addresses(Role.PROXY, Port.BOLT),
              "--user=" + USER,
              "--keystone=" + plan.launcher,
              "--dir=" + machine.folder(Role.LOAD, host),
              "--generators=" + generators.size(),
              "--generator=" + generators.indexOf(host),
              "--meet=" + plan.address(generators.getFirst(), Port.MEETING)));
      if (workload.startsWith("churn")) {
        words.add(plan.directoryFlag());
      }
      words.addAll(flags == null ? List.of() : flags);
      String log = newName(machine, Summary.runLog(name, generators.indexOf(host)));
      programs.add(machine.start(log, Programs.launcher(), plan.heap(Role.LOAD), words));
    }
    finish(programs);
  }

  @Command(description = "Send the bare fan-out from the proxies' machines to the nodes'.")
  void floor(
      @Mixin Machine machine,
      @Option(names = "--name", required = true, description = "A new name for this run.")
          String name,
      @Parameters(paramLabel = "FLAG", description = "After --, the flags of `bench floor`.")
          @Nullable List<String> flags)
      throws IOException {
    machine.check();
    Plan plan = machine.plan;
    List<String> common = List.of("bench", "floor", "--senders=" + plan.hosts(Role.PROXY).size());
    List<Program> programs = new ArrayList<>();
    for (String host : machine.hosts(Role.PROXY)) {
      List<String> words = new ArrayList<>(common);
      words.add("--echoes=" + plan.addresses(Role.STORAGE, Port.ECHO));
      words.addAll(flags == null ? List.of() : flags);
      String log = newName(machine, Summary.floorLog(name, plan.hosts(Role.PROXY).indexOf(host)));
      programs.add(machine.start(log, Programs.launcher(), SMALL_HEAP, words));
    }
    for (String host : machine.hosts(Role.STORAGE)) {
      List<String> words = new ArrayList<>(common);
      words.add("--listen=" + plan.address(host, Port.ECHO));
      programs.add(machine.start("echo-" + host, Programs.launcher(), SMALL_HEAP, words));
    }
    finish(programs);
  }

  @Command(description = "Read the graph back from the blob store, and check it.")
  void audit(@Mixin Machine machine) throws IOException {
    Plan plan = machine.plan;
    String proxy = plan.address(plan.hosts(Role.PROXY).getFirst(), Port.BOLT);
    inParts(machine, List.of("audit", "--attach=" + proxy, "--user=" + USER));
  }

  @Command(description = "Kill all that the other steps started. Their files stay.")
  void stop(@Mixin Machine machine) throws IOException {
    List<ProcessHandle> processes = machine.running();
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  @Command(description = "Sum up each run, with CPU and packets by role. Run this one only once.")
  void sum(
      @Parameters(paramLabel = "FOLDER", description = "Holds every machine's --out, at any depth.")
          Path folder)
      throws IOException {
    new Summary(folder).print(System.out);
  }

  @Command(name = METER, hidden = true)
  void meter(@Mixin Machine machine) throws IOException, InterruptedException {
    new Meter(machine).run();
  }

  private static void awaitReady(Machine machine, Role role, String host) throws IOException {
    String name = Machine.name(role, host);
    Programs.await(
        machine.running(name),
        machine.log(name),
        () ->
            HttpPorts.call(
                "GET",
                Endpoint.address(machine.plan.address(host, Port.monitorOf(role))),
                "/ready"));
  }

  /** A proxy beyond loopback lets nobody in until there is a user, so one on loopback makes it. */
  private static void createFirstUser(Machine machine, Login login) throws IOException {
    Plan plan = machine.plan;
    String address = plan.address("127.0.0.1", Port.FIRST_USER);
    List<String> words = List.of("proxy", "--listen=" + address, plan.directoryFlag());
    Program proxy = machine.start("first-user", plan.launcher, SMALL_HEAP, words);
    try {
      BoltClient client = new BoltClient(Endpoint.address(address)).as(login);
      Programs.await(
          machine.running("first-user"),
          proxy.log(),
          () -> {
            if (client.run("CALL keystone.users() YIELD user RETURN count(*)").getLong(0) == 0) {
              client.run(login.creation("admin"));
            }
          });
    } finally {
      Programs.stop(proxy.process());
    }
  }

  /** Runs a benchmark command that reads or writes objects, a part on each storage machine. */
  private static void inParts(Machine machine, List<String> command) throws IOException {
    machine.check();
    Plan plan = machine.plan;
    List<String> nodes = plan.hosts(Role.STORAGE);
    List<Program> programs = new ArrayList<>();
    for (String host : machine.hosts(Role.STORAGE)) {
      List<String> words = new ArrayList<>(List.of("bench"));
      words.addAll(command);
      words.addAll(List.of(plan.directoryFlag(), plan.blobFlag()));
      words.addAll(List.of("--part=" + (nodes.indexOf(host) + 1), "--parts=" + nodes.size()));
      programs.add(machine.start(command.getFirst() + "-" + host, plan.launcher, "5g", words));
    }
    finish(programs);
  }

  private static String newName(Machine machine, String name) throws IOException {
    if (Files.exists(machine.log(name))) {
      throw new IllegalArgumentException(machine.log(name) + " exists; give another --name");
    }
    return name;
  }

  /** Prints the last line of each. If one fails, the others would wait for it, so they end too. */
  private static void finish(List<Program> programs) throws IOException {
    try {
      for (Program program : programs) {
        if (program.process().onExit().join().exitValue() != 0) {
          throw new IOException(
              program.log() + " ends in failure:\n" + Programs.tail(program.log()));
        }
        Programs.tail(program.log())
            .lines()
            .reduce((_, last) -> last)
            .ifPresent(System.out::println);
      }
    } finally {
      programs.forEach(program -> program.process().destroy());
    }
  }
}
