package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.proxy.access.Identity;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A team that has used up its names is the first to need creation stamps. */
final class StampQuotaTest {
  private final CalmCluster cluster = new CalmCluster(2);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (a:Account {id: 1}) DELETE a CREATE (:Account {id: 1, v: 2})",
        "MATCH (a:Account) CALL (a) { SET a.v = 2 } IN TRANSACTIONS RETURN a.v"
      })
  void theirNameCountsAgainstNoTeam(String statement) {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
    cluster.run(
        0, "CALL keystone.setUser('ana', {password: 'ana-secret', role: 'admin', team: 't'})");
    Identity ana = cluster.identityOf("ana");
    cluster.run(0, ana, "CALL keystone.setTeam('t', {names: 1})");
    cluster.run(0, ana, "CREATE (:Account {id: 1, v: 1})");
    assertThatThrownBy(() -> cluster.run(0, ana, "CREATE (:Account {id: 2, other: 1})"))
        .hasMessageContaining("at most 1 names");

    cluster.run(0, ana, statement);

    assertThat(cluster.run(0, ana, "MATCH (a:Account) RETURN a.v")).isEqualTo("[2]");
    assertThat(cluster.catalog().properties().token(LabelMarks.CREATION_STAMP))
        .isNotEqualTo(Catalog.UNKNOWN);
  }
}
