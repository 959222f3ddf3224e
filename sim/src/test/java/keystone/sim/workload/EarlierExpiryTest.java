package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Retention;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.TimeCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Expiry that an earlier release set up deletes nothing new, until it is asked to. */
final class EarlierExpiryTest {
  private static final String RETAIN = "CALL keystone.setRetention('T', 'ts', duration('%s'))";
  private static final String LEFT = "MATCH ()-[e:T]->() RETURN e.name ORDER BY e.name";
  private static final String KEEPS = "CALL keystone.retentions() YIELD keeps RETURN keeps";

  private final CalmCluster cluster = new CalmCluster(4);
  private int ts;

  @BeforeEach
  void load() {
    cluster.run(
        0,
        """
        UNWIND [['date', date('2000-01-01')], ['integer', 1000], ['local', localdatetime('2000-01-01')],
          ['new', toFloat(timestamp() / 1000)], ['part', 1000.5], ['whole', 1000.0]] AS each
        CREATE ()-[:T {name: each[0], ts: each[1]}]->()
        """);
    ts = cluster.catalog().properties().token("ts");
  }

  @Test
  void aRetentionKeepsItsKindsAndTakesAnyWriteUntilItIsSetAgain() {
    retainAsBefore();
    cluster.run(0, "UNWIND [5, 'text'] AS ts CREATE ()-[e:T {name: 'z', ts: ts}]->()");
    cluster.run(0, "MATCH ()-[e:T {ts: 'text'}]->() DELETE e");
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', datetime('2001-01-01'))");
    assertThat(cluster.run(1, LEFT)).isEqualTo("[date][local][new][part]");
    assertThat(cluster.run(1, KEEPS))
        .isEqualTo("[[floats with a fraction, localdatetimes, dates]]");

    cluster.run(0, RETAIN.formatted("PT1H"));
    assertThat(cluster.run(1, LEFT)).isEqualTo("[new]");
  }

  @Test
  void theKindsThatWereKeptDoNotInheritItsCutoff() {
    retainAsBefore();
    cluster.run(0, RETAIN.formatted("P36500D"));
    assertThat(cluster.run(1, LEFT)).isEqualTo("[date][local][new][part]");
  }

  @Test
  void aCutoffKeepsEachKindUntilItIsGivenOneOfThatKind() {
    call(new TimeCommand.Expire(new Expiry(0, ts, 10, Expiry.NEVER)));
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 2000)");
    assertThat(cluster.run(1, LEFT)).isEqualTo("[date][local][new][part][whole]");
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 0.0)");
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 2001)");
    assertThat(cluster.run(1, LEFT)).isEqualTo("[date][local][new][part]");
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 2001.5)");
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', date('2001-01-01'))");
    assertThat(cluster.run(1, LEFT)).isEqualTo("[local][new]");
  }

  @Test
  void aStoppedRetentionExpiresNothingAndRefusesNothing() {
    Retention stopped = Retention.stopped(3600, Retention.Unit.SECONDS, Retention.Rules.DEFAULT);
    call(new TimeCommand.SetRetention(0, ts, stopped));
    cluster.run(0, "CREATE ()-[:T {name: 'z', ts: -5000}]->()");
    assertThat(cluster.run(1, LEFT)).isEqualTo("[date][integer][local][new][part][whole][z]");
    cluster.run(0, RETAIN.formatted("PT1H"));
    assertThat(cluster.run(1, LEFT)).isEqualTo("[new]");
  }

  @Test
  void aStoppedRetentionShowsTheRuleForLateEdgesThatIsInForce() {
    String shown = "CALL keystone.retentions() YIELD dropLateEdges RETURN dropLateEdges";
    call(new TimeCommand.Expire(new Expiry(0, ts, 10, Expiry.NEVER)));
    Retention stopped = Retention.stopped(3600, Retention.Unit.SECONDS, Retention.Rules.DEFAULT);
    call(new TimeCommand.SetRetention(0, ts, stopped));
    cluster.run(0, "CREATE ()-[:T {name: 'z', ts: 5}]->()");
    assertThat(cluster.run(1, LEFT)).doesNotContain("[z]");
    assertThat(cluster.run(1, shown)).isEqualTo("[true]");

    cluster.run(0, RETAIN.formatted("PT1H"));
    assertThat(cluster.run(1, shown)).isEqualTo("[false]");
  }

  private void retainAsBefore() {
    long nowSeconds = cluster.administer(administration -> administration.time().certainSeconds());
    Retention retention =
        Retention.declared(3600, Retention.Unit.SECONDS, nowSeconds)
            .with(Retention.Rules.ofEarlierReleases(true));
    call(new TimeCommand.SetRetention(0, ts, retention));
  }

  private void call(SessionCommand command) {
    cluster.administer(administration -> administration.call(command));
    cluster.simulation.runFor(Duration.ofSeconds(5));
  }
}
