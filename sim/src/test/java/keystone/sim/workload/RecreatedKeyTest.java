package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The feed gives a vertex that one commit deletes and creates again as an update, so a copy of an
 * earlier checkpoint must hold it (K13).
 */
final class RecreatedKeyTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (f:File {n: 1}) SET f:Sealed DELETE f",
        "MATCH (f:File {n: 1}), (g:File {n: 2}) CALL apoc.refactor.mergeNodes([f, g], {properties: 'overwrite'}) YIELD node RETURN 1"
      })
  void aLabelThatItHadOnlyWithinThatCommitDoesNotHideIt(String ending) {
    SecuredCluster db = new SecuredCluster();
    db.root(
        "CREATE CONSTRAINT FOR (f:File) REQUIRE f.n IS KEY",
        "CREATE (:File {n: 1}), (:File:Sealed {n: 2})",
        "CALL keystone.checkpoint('before')");
    db.user("ana", "GRANT MATCH {*} ON GRAPH *", "DENY TRAVERSE ON GRAPH * NODES Sealed");

    OpenTransaction root = db.begin("root");
    root.run(ending);
    root.run("CREATE (:File {n: 1})");

    assertThat(root.commit()).isEqualTo("ok");
    assertThat(db.with(Map.of("asOf", "before"), "ana", "MATCH (f:File) RETURN f.n"))
        .isEqualTo("[1]");
  }
}
