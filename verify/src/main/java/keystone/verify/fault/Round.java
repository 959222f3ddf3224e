package keystone.verify.fault;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import keystone.faults.Slowdown;
import keystone.verify.fault.Status.Member;
import keystone.verify.record.Promise;
import keystone.verify.record.Recorder;

/**
 * Some overlapping faults, and their undoing. It starts from a whole cluster, and spoils at most
 * one storage node's disk and one directory member's, which is what Keystone claims to survive.
 */
final class Round {
  private static final int MOST_STORAGE_NODES = 6;

  /** What the manual tells a supervisor to allow between SIGTERM and SIGKILL. */
  static final Duration TIME_TO_STOP = Duration.ofSeconds(30);

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final SplittableRandom random;
  private final Path oldDisks;
  private final Duration timeToStop;
  private final ExecutorService commands = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<Member> killed = new HashSet<>();
  private final List<Member> paused = new ArrayList<>();
  private final Set<String> spoiledRoles = new HashSet<>();
  private final List<List<String>> undo = new ArrayList<>();
  private final Map<Member, Instant> stopping = new LinkedHashMap<>();
  private final SlowFaults slowFaults;
  private final Set<List<String>> cutLinks = new HashSet<>();
  private Status status;
  private boolean blobsTroubled;
  private boolean drained;
  private boolean grow;

  Round(
      LocalCluster cluster,
      Status status,
      Recorder recorder,
      SplittableRandom random,
      Path oldDisks,
      Duration timeToStop) {
    this.cluster = cluster;
    this.status = status;
    this.recorder = recorder;
    this.random = random;
    this.oldDisks = oldDisks;
    this.timeToStop = timeToStop;
    this.slowFaults = new SlowFaults(recorder);
  }

  List<Member> members() {
    return status.members();
  }

  void inflict(Fault fault) throws IOException, InterruptedException {
    List<Member> storage = status.members("storage");
    switch (fault) {
      case KILL -> kill(List.of(any(status.members())));
      case KILL_LEADER -> kill(List.of(leader()));
      case KILL_ROLE -> kill(status.members(any(status.members()).role()));
      case KILL_ALL -> kill(status.members());
      case PAUSE -> pause(any(status.members()));
      case PAUSE_LEADER -> pause(leader());
      case STUTTER -> stutter(random.nextInt(3) == 0 ? leader() : any(status.members()));
      case EMPTY_DISK, OLD_DISK ->
          spoil(any(random.nextInt(3) == 0 ? status.members("directory") : storage), fault);
      case MOVE -> {
        for (int i = 0; i < 3; i++) {
          admin("move", "" + random.nextLong(status.figure("partitions")), any(storage).name());
        }
        undo.add(List.of("admin", "rebalance", "--timeout=1s"));
      }
      case DRAIN -> {
        if (!drained) {
          drained = true;
          String node = any(storage).name();
          admin("drain", node);
          undo.add(List.of("admin", "undrain", node, "--timeout=1s"));
        }
      }
      case CHURN -> {
        admin("churn", "10");
        undo.add(List.of("admin", "churn", "0"));
      }
      case GROW -> grow = storage.size() < MOST_STORAGE_NODES;
      case STOP -> stop(any(status.members()));
      case ROLL -> roll(status.members(any(status.members()).role()));
      case RESTART -> roll(status.members(any(List.of("directory", "storage", "proxy"))));
      case BLOB_TROUBLE -> troubleBlobs();
      case LATE, LOSSY, SLOW_DISK, STALL -> {
        Member victim = oftenTheLeader();
        if (runs(victim)) {
          slowFaults.slow(victim, Slowdown.valueOf(fault.name()));
        }
      }
      case CUT -> {
        Member from = any(status.members(any(List.of("proxy", "storage", "directory"))));
        Member to =
            from.role().equals("directory") ? any(status.members("directory")) : oftenTheLeader();
        if (runs(from) && runs(to)) {
          slowFaults.cut(from, to);
          cutLinks.add(List.of(from.name(), to.name()));
        }
      }
    }
  }

  /** Wakes the paused, starts the dead, and ends the moves. Returns what {@code up} said. */
  Commands.Result heal() throws IOException, InterruptedException {
    recorder.note(grow ? "heal, and add a storage node" : "heal");
    if (blobsTroubled) {
      kill(status.members("blob"));
    }
    Commands.Result up = revive(status.members("storage").size() + (grow ? 1 : 0));
    commands.close();
    for (List<String> command : undo) {
      recorder.note(command + ": " + cluster.run(command.toArray(String[]::new)).output());
    }
    return up;
  }

  private Commands.Result revive(int storageNodes) throws IOException, InterruptedException {
    for (Member member : status.members()) {
      if (!killed.contains(member) && !stopping.containsKey(member)) {
        recorder.observe(Promise.NO_CRASH, alive(member), member.name() + " ended by itself");
      }
    }
    LocalCluster.signal("CONT", paused);
    paused.clear();
    awaitEnds();
    slowFaults.end();
    cutLinks.clear();
    return cluster.run("up", "--storage=" + storageNodes);
  }

  private void stop(Member member) throws IOException, InterruptedException {
    if (runs(member)) {
      recorder.observe(Promise.NO_CRASH, alive(member), member.name() + " ended by itself");
      recorder.note("stop " + member.name());
      stopping.put(member, Instant.now());
      LocalCluster.signal("TERM", List.of(member));
    }
  }

  /** None is killed before all are judged, since that could take another's reason to stay. */
  private void awaitEnds() throws IOException, InterruptedException {
    for (Map.Entry<Member, Instant> told : stopping.entrySet()) {
      Member member = told.getKey();
      while (alive(member) && Instant.now().isBefore(told.getValue().plus(timeToStop))) {
        Thread.sleep(20);
      }
      recorder.observe(
          Promise.PROGRESS,
          !alive(member) || holdsTheQuorum(member),
          member.name() + " must end after SIGTERM");
    }
    List<Member> staying = stopping.keySet().stream().filter(Round::alive).toList();
    stopping.clear();
    if (!staying.isEmpty()) {
      kill(staying);
    }
  }

  /** Such a member of the directory is meant to stay, until its supervisor kills it. */
  private boolean holdsTheQuorum(Member member) {
    List<Member> directory = status.members("directory");
    return member.role().equals("directory")
        && new StoppingRule(
                directory.size(),
                directory.stream().filter(each -> alive(each)).map(Member::name).toList(),
                stopping.keySet().stream().map(Member::name).toList(),
                cutLinks)
            .letsStay(member.name());
  }

  /** Its first restart also wakes and starts whatever the round has paused or killed. */
  private void roll(List<Member> members) throws IOException, InterruptedException {
    for (Member member : members) {
      restart(List.of(member));
    }
  }

  void restart(List<Member> together) throws IOException, InterruptedException {
    for (Member member : together) {
      stop(status.named(member.name()));
    }
    Commands.Result up = revive(status.members("storage").size());
    recorder.observe(Promise.PROGRESS, up.ok(), "up said: " + up.output());
    status = cluster.status();
    killed.clear();
  }

  private void troubleBlobs() throws IOException {
    Member blob = status.members("blob").getFirst();
    if (!runs(blob)) {
      return;
    }
    recorder.note("trouble " + blob.name());
    blobsTroubled = true;
    String faults = "medianLatencyMillis=50&p99LatencyMillis=1500&bytesPerSecond=0&errorRate=0.5";
    HttpURLConnection request = cluster.httpPorts().open(blob.address(), "/_faults?" + faults);
    try {
      request.setRequestMethod("PUT");
      int code = request.getResponseCode();
      recorder.observe(Promise.COVERAGE, code / 100 == 2, "the blob service answered " + code);
    } finally {
      request.disconnect();
    }
  }

  void kill(List<Member> members) throws IOException, InterruptedException {
    List<Member> victims = members.stream().filter(killed::add).toList();
    recorder.note("kill " + victims.stream().map(Member::name).toList());
    LocalCluster.signal("KILL", victims);
    paused.removeAll(victims);
    for (Member victim : victims) {
      while (alive(victim)) {
        Thread.sleep(10);
      }
      boolean hasDisk = victim.role().equals("storage") || victim.role().equals("directory");
      if (hasDisk && (random.nextInt(3) == 0 || !Files.exists(oldDisk(victim)))) {
        Folders.replace(oldDisk(victim), victim.dataDir());
      }
    }
  }

  private void spoil(Member member, Fault fault) throws IOException, InterruptedException {
    if (!spoiledRoles.add(member.role())) {
      return;
    }
    Path replacement = oldDisks.resolve("replacement");
    boolean old = fault == Fault.OLD_DISK && Files.exists(oldDisk(member));
    if (old) {
      Folders.replace(replacement, oldDisk(member));
    } else {
      Files.createDirectories(replacement);
    }
    kill(List.of(member));
    recorder.note("give " + member.name() + (old ? " an old disk" : " an empty disk"));
    Folders.delete(member.dataDir());
    Files.move(replacement, member.dataDir());
  }

  private void pause(Member member) throws IOException, InterruptedException {
    if (!killed.contains(member) && !stopping.containsKey(member)) {
      recorder.note("pause " + member.name());
      paused.add(member);
      LocalCluster.signal("STOP", List.of(member));
    }
  }

  private void stutter(Member member) throws IOException, InterruptedException {
    if (killed.contains(member) || stopping.containsKey(member)) {
      return;
    }
    recorder.note("stutter " + member.name());
    for (int i = 0; i < 4; i++) {
      LocalCluster.signal("STOP", List.of(member));
      Thread.sleep(Duration.ofMillis(random.nextInt(100, 1200)));
      LocalCluster.signal("CONT", List.of(member));
      Thread.sleep(Duration.ofMillis(random.nextInt(20, 500)));
    }
  }

  /** Runs beside the round's other faults, which may well make it fail. */
  private void admin(String... arguments) {
    List<String> command = new ArrayList<>(List.of("admin"));
    command.addAll(List.of(arguments));
    command.add("--timeout=5s");
    recorder.note(String.join(" ", command));
    commands.submit(() -> cluster.run(command.toArray(String[]::new)));
  }

  private boolean runs(Member member) {
    return !killed.contains(member) && !paused.contains(member) && !stopping.containsKey(member);
  }

  /** Mostly the processes whose slowness sets off a failover. */
  private Member oftenTheLeader() {
    return switch (random.nextInt(4)) {
      case 0 -> leader();
      case 1 -> any(status.members());
      default -> any(status.members("storage"));
    };
  }

  private Member leader() {
    List<Member> members = status.members("directory");
    return members.stream().filter(Member::leader).findFirst().orElse(members.getFirst());
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Path oldDisk(Member member) {
    return oldDisks.resolve(member.name());
  }

  private static boolean alive(Member member) {
    return ProcessHandle.of(member.pid()).filter(ProcessHandle::isAlive).isPresent();
  }
}
