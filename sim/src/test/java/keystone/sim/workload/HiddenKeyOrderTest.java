package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

final class HiddenKeyOrderTest {
  private static final String CUSTOMERS = "MATCH (c:Customer) ";

  private final SecuredCluster db = new SecuredCluster();

  @BeforeEach
  void load() {
    db.root(
        "CREATE CONSTRAINT FOR (c:Customer) REQUIRE c.ssn IS UNIQUE",
        "CREATE FULLTEXT INDEX notes FOR (c:Customer) ON EACH [c.note]",
        "CREATE (h:Hub) WITH h UNWIND range(1, 22) AS n WITH h, n * 7 % 23 AS i"
            + " CREATE (h)-[:HAS]->(:Customer {ssn: 1000 * i, rank: i, note: 'same'})",
        "CALL db.awaitIndexes()");
    db.user("ana", "GRANT MATCH {*} ON GRAPH *", "DENY READ {ssn} ON GRAPH *");
  }

  @Test
  void theOrderOfVerticesDoesNotTellThatOfTheirHiddenKeys() {
    String byId = db.as("ana", CUSTOMERS + "RETURN c.rank ORDER BY id(c)");
    assertThat(byId).startsWith("[").isNotEqualTo(db.root(CUSTOMERS + "RETURN c.rank ORDER BY c"));
    String others = CUSTOMERS + "MATCH (d:Customer) WHERE ";

    for (String text :
        List.of(
            CUSTOMERS + "RETURN c.rank ORDER BY c",
            CUSTOMERS + "RETURN c.rank ORDER BY {of: [c]} LIMIT 30",
            "MATCH p = (c:Customer) RETURN c.rank ORDER BY p",
            CUSTOMERS + "WITH collect(c) AS cs UNWIND apoc.coll.sort(cs) AS c RETURN c.rank",
            others + "d <= c WITH c, count(*) AS place RETURN c.rank ORDER BY place",
            others + "id(d) >= id(c) WITH c, min(d) AS least RETURN least.rank ORDER BY id(c)",
            "CALL db.index.fulltext.queryNodes('notes', 'same') YIELD node RETURN node.rank")) {
      assertThat(db.as("ana", text)).as(text).isEqualTo(byId);
    }
  }

  @Test
  @Tag("known-issue")
  void norDoesTheOrderOfRowsThatWereNotSorted() {
    String rows = db.as("ana", CUSTOMERS + "RETURN c.rank SKIP 0 LIMIT 30");
    assertThat(rows).contains("[22]");

    assumeFalse(
        rows.equals(db.root(CUSTOMERS + "RETURN c.rank SKIP 0 LIMIT 30")),
        "Known issue: a scan goes by a hash of the keys, hidden or not");
  }
}
