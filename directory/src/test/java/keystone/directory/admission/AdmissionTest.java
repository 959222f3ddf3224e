package keystone.directory.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.directory.state.DirectoryState;
import keystone.simkit.SimNetwork;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Admission over a model of Raft that is only as safe as its members' disks: any majority of
 * running members elects its highest log, and commits on itself alone.
 */
final class AdmissionTest {
  private Simulation simulation = new Simulation(0);
  private final List<Member> members = new ArrayList<>();
  private final List<Address> addresses = new ArrayList<>();
  private @Nullable Member leader;
  private LogEnd committed = LogEnd.NONE;

  static LongStream seeds() {
    // A higher -Dseeds finds rarer bugs, by how much was not measured. It is low to keep the suite
    // short; raise it after a change to how members restart. See journal/directory-restarts.md.
    return LongStream.range(0, Long.getLong("seeds", 600));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCommittedEntryOrTermIsLostToRestartsAndOneBadDisk(long seed) {
    simulation = new Simulation(seed);
    RandomGenerator random = simulation.random();
    simulation
        .network()
        .setWeather(
            new SimNetwork.Weather(
                0.1, 0.1, 0.1, MILLISECONDS.toNanos(500), MILLISECONDS.toNanos(5)));
    int size = seed % 3 == 0 ? 5 : 3;
    IntStream.range(0, size).forEach(position -> addresses.add(new Address("m" + position, 1)));
    IntStream.range(0, size).forEach(position -> members.add(new Member(position)));
    members.forEach(Member::restart);

    for (int step = 0; step < 600; step++) {
      Member member = members.get(random.nextInt(size));
      switch (random.nextInt(50)) {
        case 0, 1 -> member.restart();
        case 2 -> members.forEach(Member::restart);
        case 3, 4, 5 -> member.restartOnOldDisk();
        case 6 -> leader = null;
        default -> commit();
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(100)));
    }
    LogEnd before = committed;
    simulation.runUntil(
        () -> commit() && members.stream().allMatch(member -> member.running),
        Duration.ofSeconds(30));
    assertThat(committed).isGreaterThan(before);
  }

  /** Commits one entry on a bare majority, electing a leader first if need be. */
  private boolean commit() {
    List<Member> quorum =
        new ArrayList<>(members.stream().filter(member -> member.running).toList());
    if (quorum.size() <= members.size() / 2) {
      leader = null;
      return false;
    }
    Collections.shuffle(quorum, simulation.random());
    quorum = quorum.subList(0, members.size() / 2 + 1);
    long term = quorum.stream().mapToLong(member -> member.disk.term()).max().orElseThrow();
    if (leader == null || !leader.running || term > leader.disk.term()) {
      leader = Collections.max(quorum, Comparator.comparing(member -> member.disk.end()));
      assertThat(leader.disk.end()).isGreaterThanOrEqualTo(committed);
      assertThat(++term).isGreaterThan(committed.term());
    } else {
      term = leader.disk.term();
    }
    committed = new LogEnd(term, leader.disk.end().index() + 1);
    leader.write(StoredLog.ofSnapshot(committed, new byte[0]));
    quorum.forEach(member -> member.write(StoredLog.ofSnapshot(committed, new byte[0])));
    return true;
  }

  private final class Member implements Admission.Host {
    private final int position;
    private final List<StoredLog> pastDisks = new ArrayList<>(List.of(StoredLog.EMPTY));
    private StoredLog disk = StoredLog.EMPTY;
    private SimProcess process = simulation.newProcess("unstarted");
    private boolean running;
    private boolean badDisk;

    Member(int position) {
      this.position = position;
    }

    void restart() {
      process.kill();
      running = false;
      leader = equals(leader) ? null : leader;
      process = simulation.newProcess("m" + position);
      Admission admission = new Admission(process, process, addresses, position, this);
      process.listen(addresses.get(position), admission);
      admission.start(disk);
    }

    void restartOnOldDisk() {
      if (members.stream().noneMatch(member -> member.badDisk)) {
        badDisk = true;
        disk = pastDisks.get(simulation.random().nextInt(pastDisks.size()));
        restart();
      }
    }

    void write(StoredLog log) {
      pastDisks.add(disk);
      disk = log;
    }

    @Override
    public void store(StoredLog log, Runnable done) {
      later(() -> {
        write(log);
        badDisk = false;
        later(done);
      });
    }

    @Override
    public void startRaft(StoredLog log) {
      running = true;
    }

    @Override
    public void stopRaft(Consumer<StoredLog> done) {
      later(() -> {
        running = false;
        leader = equals(leader) ? null : leader;
        done.accept(disk);
      });
    }

    @Override
    public boolean leads() {
      return equals(leader);
    }

    @Override
    public boolean hasLeader() {
      return leader != null;
    }

    @Override
    public void commitBarrier(Consumer<StoredLog> done) {
      later(() -> {
        if (commit() && leads()) {
          done.accept(disk);
        }
      });
    }

    @Override
    public History historyOf(StoredLog log) {
      return applied();
    }

    @Override
    public History applied() {
      return new History(new DirectoryState());
    }

    private void later(Runnable task) {
      process.schedule(process.random().nextLong(MILLISECONDS.toNanos(60)), task);
    }
  }
}
