package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.model.catalog.Expiry;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** JavaScript's driver sends plain numbers as floats. */
final class FloatExpiryTest {
  private static final String RETAIN = "CALL keystone.setRetention('T', 'ts', duration('PT1H'))";
  private static final String LEFT = "MATCH ()-[e:T]->() RETURN e.name ORDER BY e.name";

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(
        0,
        "UNWIND [['old', 1000.0], ['part', 1000.5], ['new', toFloat(timestamp() / 1000)]] AS each"
            + " CREATE ()-[:T {name: each[0], ts: each[1]}]->()");
  }

  @Test
  void aNewRetentionExpiresWholeFloats() {
    cluster.run(0, RETAIN);
    assertThat(cluster.run(1, LEFT)).isEqualTo("[new][part]");
  }

  @Test
  void aTypeThatKeptThemGoesOnDoingSoUntilAsked() {
    int ts = cluster.catalog().properties().token("ts");
    cluster.administer(administration ->
        administration.call(new SessionCommand.Expire(new Expiry(0, ts, 10, Expiry.NEVER))));
    cluster.run(0, RETAIN);
    cluster.run(0, RETAIN);
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 2000)");
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.run(1, LEFT)).isEqualTo("[new][old][part]");

    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 0.0)");
    assertThat(cluster.run(1, LEFT)).isEqualTo("[new][part]");
  }
}
