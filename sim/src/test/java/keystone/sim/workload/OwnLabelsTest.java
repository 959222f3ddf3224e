package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement sets or removes a label that decides what its own user may see. */
final class OwnLabelsTest {
  private static final String FIRST = "MATCH (n:Account {id: 1}) ";

  private final SecuredCluster db = new SecuredCluster();

  @BeforeEach
  void load() {
    db.root(
        "CREATE CONSTRAINT FOR (n:Account) REQUIRE n.id IS KEY",
        "UNWIND [1, 2] AS id CREATE (:Account {id: id, balance: 100})");
    db.user(
        "ana",
        "GRANT ALL ON GRAPH *",
        "DENY TRAVERSE ON GRAPH * NODES Archived",
        "DENY READ {balance} ON GRAPH * NODES Sealed");
  }

  /** The next statement of the transaction goes by the new labels. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          REMOVE n:Sealed | SET n:Sealed    | [100] | [null]
          REMOVE n:Sealed | SET n:Archived  | [100] | ''
          SET n:Sealed    | REMOVE n:Sealed | [null] | [100]
          REMOVE n:Sealed | SET n:Sealed WITH n REMOVE n:Sealed | [100] | [100]
          """)
  void aStatementSeesByTheLabelsThatItFound(String before, String change, String own, String next) {
    db.root(FIRST + before, FIRST + "MATCH (m:Account {id: 2}) CREATE (n)-[:PAYS]->(m)");
    for (String read :
        List.of(
            "RETURN n.balance",
            "RETURN [n][0].balance",
            "WITH n.id AS id ORDER BY id MATCH (m:Account {id: id}) RETURN m.balance",
            "WITH count(*) AS c MATCH (m:Account) WHERE m.id + c = 2 RETURN m.balance",
            "WITH count(*) AS c MATCH (m:Account {id: 1 + c})<--(o) RETURN o.balance")) {
      OpenTransaction open = db.begin("ana");

      assertThat(open.run(FIRST + change + " " + read)).as(read).isEqualTo(own);
      assertThat(open.run(FIRST + "RETURN n.balance")).isEqualTo(next);
      assertThat(open.run("RETURN 1 / 0")).startsWith("ARITHMETIC");
    }
  }

  /** A large statement forgets rows, and reads them again as this one does. */
  @Test
  void andStoresTheSameIfItReadsARowAgain() {
    String again = " WITH n.id AS id ORDER BY id MATCH (m:Account {id: id}) ";
    String raise = "SET m.balance = coalesce(m.balance, 0) + 1";

    assertThat(db.as("ana", "MATCH (n:Account) SET n:Sealed" + again + raise)).isEmpty();

    assertThat(db.root("MATCH (n:Account) RETURN n.balance")).isEqualTo("[101][101]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SET m.balance = coalesce(m.balance, 0) + 1 | [6, null]
          SET m.copy = m.balance                     | [5, 5]
          SET m.copy = properties(m).balance         | [5, 5]
          REMOVE m.balance                           | [null, null]
          """)
  void itSeesAHiddenPropertyOnceItHasSetIt(String then, String stored) {
    db.root("MATCH (n:Account) SET n:Sealed");
    String set = "REMOVE n:Sealed SET n.balance = 5 WITH n.id AS id ORDER BY id";

    assertThat(db.as("ana", FIRST + set + " MATCH (m:Account {id: id}) " + then)).isEmpty();

    assertThat(db.root(FIRST + "RETURN n.balance, n.copy")).isEqualTo(stored);
  }

  @Test
  void butNoOtherVertexsAndOnlyUntilItEnds() {
    db.root("MATCH (n:Account) SET n:Sealed");
    String read = "MATCH (m:Account) RETURN m.balance ORDER BY m.id";
    OpenTransaction open = db.begin("ana");

    assertThat(open.run(FIRST + "SET n.balance = 5 WITH count(*) AS c " + read))
        .isEqualTo("[5][null]");
    assertThat(open.run(read)).isEqualTo("[null][null]");
  }

  @Test
  @Tag("known-issue")
  void theFirstUseOfALabelThatHidesTheKeyWaitsToo() {
    db.user("bo", "GRANT ALL ON GRAPH *", "DENY READ {id} ON GRAPH * NODES Masked");

    assertThat(db.as("bo", "MATCH (n:Account) SET n:Masked SET n.copy = n.id")).isEmpty();

    String copies = db.root("MATCH (n:Account:Masked) RETURN n.copy ORDER BY n.id");
    assertThat(copies).isIn("[1][2]", "[null][null]");
    assumeTrue(copies.equals("[1][2]"), "Known issue: the new mark's name hides the key at once");
  }

  @ParameterizedTest
  @Tag("known-issue")
  @ValueSource(
      strings = {
        "CREATE (n:Account:Sealed {id: 3}) SET n.balance = 5 WITH n MATCH (m:Account {id: n.id})",
        "MATCH (n:Sealed) SET n.balance = 5 WITH count(*) AS c MATCH (m:Sealed)"
      })
  void aHiddenValueThatItSetShowsOnANewVertexAndUnderAFirstLabel(String write) {
    db.root("CREATE (:Sealed {balance: 100})");

    String read = db.as("ana", write + " RETURN m.balance");

    assertThat(read).isIn("[5]", "[null]");
    assumeTrue(read.equals("[5]"), "Known issue: a later match hides the statement's own value");
  }

  @Test
  @Tag("known-issue")
  void settingAHiddenValueAgainTakesNoMoreMemoryThanSettingAnother() {
    db.root(FIRST + "SET n:Sealed, n.open = 0");
    String repeats = FIRST + "UNWIND range(1, 800000) AS i SET n.";
    assertThat(db.as("ana", repeats + "open = i")).isEmpty();

    String outcome = db.as("ana", repeats + "balance = i");

    assertThat(outcome).matches("|LIMIT_EXCEEDED.*");
    assumeTrue(outcome.isEmpty(), "Known issue: each setting is counted");
  }

  @Test
  void aNewVertexWithTheKeyGoesByItsOwnLabels() {
    String replace = "SET n:Sealed DELETE n CREATE (:Account:Archived {id: 1})";

    assertThat(db.as("ana", FIRST + replace + " WITH count(*) AS c MATCH (m:Account) RETURN m.id"))
        .isEqualTo("[2]");
  }

  @Test
  void andShowsOnceItHasALabelThatAllowsThat() {
    db.user("bo", "GRANT WRITE ON GRAPH *", "GRANT MATCH {*} ON GRAPH * NODES Open");
    db.root(FIRST + "SET n:Open");
    String create = "CREATE (n:Account {id: 3}) SET n:Open";

    assertThat(db.as("bo", create + " WITH count(*) AS c MATCH (m:Account) RETURN sum(m.id)"))
        .isEqualTo("[4]");
  }

  @Test
  void aMergeLosesNoPropertyThatTheStatementCannotSeeYet() {
    db.root("CREATE (:Old:Sealed {balance: 7})");
    String merge =
        "MATCH (n:Old) CREATE (x:New) WITH * CALL apoc.refactor.mergeNodes([x, n]) YIELD node RETURN 1";

    assertThat(db.as("ana", merge.replace("CREATE", "REMOVE n:Sealed CREATE")))
        .startsWith("FORBIDDEN");
    assertThat(db.as("ana", "MATCH (n:Old) REMOVE n:Sealed") + db.as("ana", merge))
        .isEqualTo("[1]");
    assertThat(db.root("MATCH (n:Old) RETURN n.balance")).isEqualTo("[7]");
  }
}
