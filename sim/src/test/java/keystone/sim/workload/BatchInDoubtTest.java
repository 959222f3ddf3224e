package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.Tick;
import org.junit.jupiter.api.Test;

final class BatchInDoubtTest {
  private final CalmCluster cluster = new CalmCluster(4);
  private final Set<SessionWork.Commits> commits = new HashSet<>();

  @Test
  void aBatchWhoseAnswerIsLostIsNotCountedAsFailed() {
    cluster
        .simulation
        .network()
        .setTap((from, to, message) -> {
          if (message instanceof Tick tick) {
            commits.addAll(tick.work().commits());
          }
          return commits.size() < 3 || !(from.startsWith("directory") && to.equals("proxy-0"));
        });

    assertThirdIsInDoubtAndApplied();
  }

  @Test
  void norIsOneThatTheDirectoryTookAsItsLogStalled() {
    cluster
        .simulation
        .network()
        .setTap((_, _, message) -> {
          if (message instanceof Tick tick
              && commits.addAll(tick.work().commits())
              && commits.size() == 3) {
            cluster.cluster.consensus().stallAppends(Duration.ofSeconds(28).toNanos());
          }
          return true;
        });
    assertThirdIsInDoubtAndApplied();
  }

  private void assertThirdIsInDoubtAndApplied() {
    assertThatThrownBy(() ->
            cluster.run(
                0, "UNWIND range(1, 9) AS i CALL (i) { CREATE (:A) } IN TRANSACTIONS OF 1 ROW"))
        .hasMessageContaining("The first 2 transactions were committed")
        .hasMessageContaining("The next is in doubt");

    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.run(1, "MATCH (a:A) RETURN count(a)")).isEqualTo("[3]");
  }
}
