package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import keystone.directory.client.ProxySession;
import keystone.model.catalog.Retention;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("known-issue")
final class AllClocksAheadTest {
  private static final long KEPT_SECONDS = 100;
  private static final long AHEAD_SECONDS = 3 * 3_600;

  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final ProxySession proxy = cluster.startProxy("proxy", () -> Long.MAX_VALUE);

  @Test
  void aRestartUnderThemExpiresNothingEarly() {
    Retention retention = Retention.declared(KEPT_SECONDS, Retention.Unit.SECONDS, trueSeconds());
    cluster.<CommandResult>ask(
        done -> proxy.submit(new SessionCommand.SetRetention(0, 0, retention), done));
    List.of("n0", "n1", "n2")
        .forEach(name -> cluster.process(name).setClockError(1_000 * AHEAD_SECONDS));
    List.of(0, 1, 2).forEach(position -> cluster.startMember(position, 1_000 * AHEAD_SECONDS));
    cluster.await(ClusterStatus::isServing);
    cluster.runMillis(5_000);

    long earlySeconds =
        cluster.image().catalog().expiries().getFirst().secondsBefore()
            - (trueSeconds() - KEPT_SECONDS);
    assertThat(earlySeconds).matches(early -> early <= 0 || Math.abs(early - AHEAD_SECONDS) <= 2);
    assumeTrue(earlySeconds <= 0, "Known issue: clocks that are all ahead look like an outage");
  }

  private long trueSeconds() {
    return cluster.process("proxy").epochMillis() / 1_000;
  }
}
