package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.junit.jupiter.api.Test;

final class UnauditedSchemaChangeTest {
  private final CalmCluster cluster = new CalmCluster(2);

  @Test
  void aSchemaCommandWithAnUnknownOutcomeIsAudited() {
    // The directory's answers stop with the one that would tell of the second index.
    cluster
        .simulation
        .network()
        .setTap((from, to, _) ->
            !(from.contains("directory") && to.contains("proxy-1") && hasIndex("unanswered")));

    String audit =
        AuditLog.during(() -> {
          cluster.run(1, "CREATE INDEX confirmed FOR (a:A) ON (a.x)");
          cluster.run(1, "CREATE INDEX needless IF NOT EXISTS FOR (a:A) ON (a.x)");
          assertThatThrownBy(() -> cluster.run(1, "CREATE INDEX unanswered FOR (a:A) ON (a.y)"))
              .cause()
              .isInstanceOfSatisfying(
                  KeystoneException.class,
                  e -> assertThat(e.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
        });

    assertThat(hasIndex("unanswered")).isTrue();
    assertThat(audit)
        .contains("confirmed")
        .containsPattern("unanswered.*with an unknown outcome")
        .doesNotContain("needless");
  }

  private boolean hasIndex(String name) {
    return cluster.catalog().indexes().stream().anyMatch(index -> index.name().equals(name));
  }
}
