package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write that its user's rights allowed by a vertex's labels conflicts with a change of those. */
final class WriteBesideLabelTest {
  private static final String FIRST = "MATCH (a:Account {id: 1}) ";

  private final SecuredCluster db = new SecuredCluster();

  @BeforeEach
  void load() {
    db.root(
        "CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS KEY",
        "CREATE (:Account:Open {id: 1, payTo: 'old'}), (:Account:Used {id: 2})");
  }

  @ParameterizedTest
  @CsvSource({
    "GRANT ALL ON GRAPH *, DENY TRAVERSE ON GRAPH * NODES Used, SET a:Used",
    "GRANT ALL ON GRAPH *, DENY TRAVERSE ON GRAPH * NODES Unused, SET a:Unused",
    "GRANT ALL ON GRAPH *, DENY SET PROPERTY {*} ON GRAPH * NODES Used, SET a:Used",
    "GRANT ALL ON GRAPH *, DENY SET PROPERTY {*} ON GRAPH * NODES Unused, SET a:Unused",
    "GRANT WRITE ON GRAPH *, GRANT MATCH {*} ON GRAPH * NODES Open, REMOVE a:Open"
  })
  void itDoesNotOverwriteTheRivalThatTookItsRight(String one, String other, String relabelling) {
    db.user("clerk", one, other);
    OpenTransaction clerk = db.begin("clerk");
    assertThat(clerk.run(FIRST + "SET a.payTo = 'clerk'")).isEmpty();

    db.root(FIRST + relabelling + " SET a.payTo = 'nobody'");

    assertThat(clerk.commit()).isNotEqualTo("ok");
    assertThat(db.root(FIRST + "RETURN a.payTo")).isEqualTo("[nobody]");
  }

  @Test
  void itCommitsAfterARivalThatLeftItsRight() {
    db.user("clerk", "GRANT ALL ON GRAPH *", "DENY TRAVERSE ON GRAPH * NODES Used");
    OpenTransaction clerk = db.begin("clerk");
    clerk.run(FIRST + "SET a.payTo = 'clerk'");

    db.root(FIRST + "SET a.payTo = 'nobody'");

    assertThat(clerk.commit()).isEqualTo("ok");
    assertThat(db.root(FIRST + "RETURN a.payTo")).isEqualTo("[clerk]");
  }
}
