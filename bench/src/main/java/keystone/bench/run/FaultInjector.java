package keystone.bench.run;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import keystone.bench.host.Programs;
import keystone.bench.load.Login;
import keystone.bench.run.Fault.Action;
import keystone.bench.system.BlobService;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.system.ServerProcess;
import keystone.faults.Agents;
import keystone.faults.Slowdown;

/**
 * Carries out faults at their times, each on a thread of its own. Names mean the processes that had
 * them at the start of the run, or after the latest {@code up}, {@code run} or end of a span.
 */
public final class FaultInjector implements AutoCloseable {
  private final KeystoneCluster cluster;
  private final List<Fault> faults;
  private final ScheduledExecutorService timers;
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final Set<ServerProcess> paused = ConcurrentHashMap.newKeySet();
  private volatile List<ServerProcess> processes;
  private volatile boolean failed;

  /** Refuses names that no process has, before anything runs. */
  FaultInjector(KeystoneCluster cluster, List<Fault> faults, List<ServerProcess> processes)
      throws IOException {
    this.cluster = cluster;
    this.faults = faults;
    this.processes = processes;
    for (Fault fault : faults) {
      for (String name : subjects(fault)) {
        named(name);
      }
    }
    this.timers = Executors.newScheduledThreadPool(faults.size());
  }

  /** Does what would disturb a measured run, so call it before the warm-up. */
  public static void prepare(KeystoneCluster cluster, List<Fault> faults) throws IOException {
    if (faults.stream().anyMatch(Fault::needsAgent)) {
      for (ServerProcess process : cluster.processes()) {
        Agents.prepare(process.handle());
      }
    }
  }

  void start(long startNanos, CpuMeter cpu) {
    for (Fault fault : faults) {
      long delayNanos = startNanos + (long) (fault.atSeconds() * 1e9) - System.nanoTime();
      timers.schedule(() -> carryOut(fault, startNanos, cpu), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Waits for the faults to end and describes them. A run whose fault failed proves nothing. */
  List<String> finish() throws IOException {
    timers.close();
    if (failed) {
      throw new IOException("a fault could not be carried out:\n" + String.join("\n", events));
    }
    return events;
  }

  private void carryOut(Fault fault, long startNanos, CpuMeter cpu) {
    cpu.sample();
    double fromSeconds = (System.nanoTime() - startNanos) / 1e9;
    double toSeconds = fromSeconds;
    String output = "";
    try {
      if (fault.isHeld()) {
        hold(fault, startNanos + (long) (fault.untilSeconds() * 1e9));
      } else {
        output = perform(fault.action(), fault.subject());
      }
      toSeconds = (System.nanoTime() - startNanos) / 1e9;
      if (fault.isHeld() || !fault.namesProcesses()) {
        processes = cluster.processes();
        cpu.include(processes);
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      failed = true;
      output = String.valueOf(e.getMessage());
    }
    events.add(
        String.format(
                Locale.ROOT,
                "%.2f s to %.2f s: %s%n%s",
                fromSeconds,
                toSeconds,
                fault.label(),
                output)
            .strip());
  }

  private void hold(Fault fault, long untilNanos) throws IOException, InterruptedException {
    List<Closeable> undo = new ArrayList<>();
    try {
      if (fault.namesProcesses()) {
        for (ServerProcess victim : named(subjects(fault).getFirst())) {
          undo.add(inflict(fault, victim));
        }
      } else {
        undo.add(burden(fault.action(), Integer.parseInt(fault.subject())));
      }
      TimeUnit.NANOSECONDS.sleep(untilNanos - System.nanoTime());
    } finally {
      for (Closeable each : undo) {
        each.close();
      }
    }
  }

  private Closeable burden(Action action, int number) throws IOException {
    return switch (action) {
      case THROTTLE -> new BlobService(cluster.blobService()).throttle(number / 100.0);
      case SCANS -> new Scans(cluster.client(Login.NONE), number, events::add);
      default ->
          cluster.client(Login.NONE).leaveOpen("MATCH (a:Account {id: 1}) RETURN count(a)", number);
    };
  }

  private Closeable inflict(Fault fault, ServerProcess victim) throws IOException {
    return switch (fault.action()) {
      case CUT -> Agents.cut(victim.handle(), named(subjects(fault).getLast()).getFirst().handle());
      case PAUSE -> {
        perform(Action.PAUSE, victim.name());
        yield () -> perform(Action.RESUME, victim.name());
      }
      case KILL -> {
        perform(Action.KILL, victim.name());
        yield cluster::resume;
      }
      default -> Slowdown.valueOf(fault.action().name()).inflict(victim.handle());
    };
  }

  private String perform(Action action, String subject) throws IOException {
    switch (action) {
      case KILL -> named(subject).forEach(each -> each.handle().destroyForcibly());
      case PAUSE -> {
        paused.addAll(named(subject));
        signal("STOP", named(subject));
      }
      case RESUME -> {
        signal("CONT", named(subject));
        paused.removeAll(named(subject));
      }
      case UP -> cluster.resume();
      case RUN -> {
        return cluster.shell(subject);
      }
      default -> throw new IllegalArgumentException(action + " needs a span of seconds");
    }
    return "";
  }

  private static List<String> subjects(Fault fault) {
    return fault.namesProcesses() ? List.of(fault.subject().split("/", -1)) : List.of();
  }

  private List<ServerProcess> named(String name) throws IOException {
    List<ServerProcess> found =
        processes.stream()
            .filter(each ->
                switch (name) {
                  case "all" -> true;
                  case "leader" -> each.leader();
                  case "follower" -> each.role().equals("directory") && !each.leader();
                  default -> name.equals(each.name());
                })
            .limit(name.equals("all") ? Long.MAX_VALUE : 1)
            .toList();
    if (found.isEmpty()) {
      List<String> names = processes.stream().map(ServerProcess::name).toList();
      throw new IOException("no running process is called " + name + "; there are " + names);
    }
    return found;
  }

  private static void signal(String signal, List<ServerProcess> targets) throws IOException {
    List<String> pids = new ArrayList<>();
    targets.stream()
        .filter(each -> each.handle().isAlive())
        .forEach(each -> pids.add("" + each.handle().pid()));
    if (!pids.isEmpty()) {
      Programs.run(List.of("sh", "-c", "kill -" + signal + " " + String.join(" ", pids)));
    }
  }

  /** Wakes whatever is still paused. */
  @Override
  public void close() throws IOException {
    timers.shutdownNow();
    timers.close();
    signal("CONT", List.copyOf(paused));
  }
}
