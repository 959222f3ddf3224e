package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimProcess;
import keystone.wire.directory.ForwardedTick;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.Tick;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After an unknown outcome, a read through another proxy gives the final answer (W16). */
final class LateCommitTest {
  private static final String CREATE = "CREATE (:A)";
  private static final String COUNT = "MATCH (a:A) RETURN count(a)";

  private final CalmCluster cluster = new CalmCluster(4, NodeSettings.withMemory(16 << 20));
  private final List<Tick> delayed = new ArrayList<>();

  @BeforeEach
  void load() {
    cluster.run(0, CREATE);
  }

  @Test
  void aCommitThatArrivesAfterTheReadIsIgnored() {
    delayWorkFrom(LateCommitTest::commits);
    assertUnknown(CREATE);
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");

    deliverAttempts(LateCommitTest::commits);
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");
  }

  @Test
  void soItIsByALaterLeader() {
    delayWorkFrom(LateCommitTest::commits);
    assertUnknown(CREATE);
    cluster.cluster.consensus().depose();
    cluster.simulation.runFor(Duration.ofMillis(500));
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");

    deliverAttempts(LateCommitTest::commits);
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");
  }

  @Test
  void soIsASchemaCommand() {
    cluster.run(0, "CREATE INDEX n FOR (a:A) ON (a.n)");
    Predicate<Tick> drops =
        tick ->
            tick.work().commands().stream()
                .anyMatch(command ->
                    command instanceof SessionCommand.ChangeCatalog all
                        && all.changes().contains(new IndexCommand.DropIndex("n")));
    delayWorkFrom(drops);
    assertUnknown("DROP INDEX n");

    deliverAttempts(drops);
    assertThat(cluster.run(1, "SHOW INDEXES YIELD name")).isEqualTo("[n]");
  }

  @Test
  void aReadWaitsForACommitThatTheLogHasYetToSync() {
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.cluster.consensus().stallAppends(Duration.ofSeconds(28).toNanos());
    assertUnknown(CREATE);
    String first = cluster.run(1, COUNT);

    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.run(1, COUNT)).isEqualTo(first).isEqualTo("[2]");
  }

  private static boolean commits(Tick tick) {
    return !tick.work().commits().isEmpty();
  }

  /** Reads keep the session alive, whose expiry would decide the matter. */
  private void assertUnknown(String statement) {
    for (long millis = 0; millis < 20_000; millis += 200) {
      cluster.simulation.schedule(
          Duration.ofMillis(millis).toNanos(),
          () ->
              cluster.start(
                  0, transaction -> CalmCluster.autoCommit(transaction, "RETURN 1", Map.of())));
    }
    assertThatThrownBy(() -> cluster.run(0, statement)).hasMessageContaining("may or may not");
  }

  /** Holds back one session's ticks of work, from the first that passes the test. */
  private void delayWorkFrom(Predicate<Tick> first) {
    cluster
        .simulation
        .network()
        .setTap((from, _, message) -> {
          if (from.equals("proxy-0")
              && (message instanceof ForwardedTick forwarded ? forwarded.tick() : message)
                  instanceof Tick tick
              && (!delayed.isEmpty() || first.test(tick))
              && !Tick.isForVersion(tick.number())) {
            delayed.add(tick);
            return false;
          }
          return true;
        });
  }

  /** The first and the last of the ticks that carried it. */
  private void deliverAttempts(Predicate<Tick> carries) {
    List<Tick> attempts = delayed.stream().filter(carries).toList();
    SimProcess wire = cluster.simulation.newProcess("wire");
    for (Tick tick : List.of(attempts.getFirst(), attempts.getLast())) {
      cluster
          .cluster
          .directoryAddresses()
          .forEach(member -> wire.connect(member, (_, _, _) -> {}).send(tick));
    }
    cluster.simulation.runFor(Duration.ofMillis(100));
  }
}
