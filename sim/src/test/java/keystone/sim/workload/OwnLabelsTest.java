package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (n:Account) SET n:Masked SET n.copy = n.id",
        "UNWIND [1, 2] AS id MATCH (n:Account {id: id}) SET n:Masked, n.copy = properties(n).id",
        "MATCH (n:Account) SET n:$('Masked') WITH count(*) AS c MATCH (m:Account) SET m.copy = m.id",
        "CREATE (:Account:Masked {id: 3}) WITH count(*) AS c MATCH (m:Account) SET m.copy = m.id",
        "MATCH (n:Account) CALL (n) { SET n:Masked SET n.copy = n.id } IN TRANSACTIONS OF 1 ROW"
      })
  void theFirstUseOfALabelThatHidesTheKeyWaitsToo(String statement) {
    denyMaskedKeys();

    assertThat(db.as("bo", statement)).isEmpty();

    assertThat(copies()).isEqualTo("[1][2]");
    assertThat(db.as("bo", "MATCH (n:Account) RETURN DISTINCT n.id")).isEqualTo("[null]");
  }

  /** The name of the label's mark outlives the attempt that made it. */
  @Test
  void alsoWhenItsTransactionIsReplayed() {
    denyMaskedKeys();
    OpenTransaction open = db.begin("bo");
    open.run("MATCH (n:Account) WHERE n.balance = 100 SET n.copy = n.id");
    open.run("MATCH (n:Account) WHERE n.id = 1 SET n:Masked SET n.copy = n.id");
    db.root("MATCH (n:Account) SET n.copy = -1");

    assertThat(open.commit()).isEqualTo("ok");

    assertThat(copies()).isEqualTo("[1][2]");
  }

  @Test
  void butItIsRefusedAVertexThatARivalHasGivenTheLabelSince() {
    denyMaskedKeys();
    OpenTransaction open = db.begin("bo");
    open.run("MATCH (m:Account) WITH max(m.id) AS top " + FIRST + "SET n:Masked, n.copy = top");
    db.root("CREATE (:Account:Masked {id: 77, balance: 100})", "MATCH (n:Account) SET n.copy = -1");

    assertThat(open.commit()).startsWith("CONFLICT");

    assertThat(copies()).isEqualTo("[-1][-1]");
  }

  @Test
  void andSoIsALaterBatch() {
    denyMaskedKeys();
    String batch = "MATCH (m:Account) WITH n, max(m.id) AS top SET n:Masked, n.copy = top";

    assertThat(db.as("bo", "MATCH (n:Account) CALL (n) { " + batch + " } IN TRANSACTIONS OF 1 ROW"))
        .startsWith("FORBIDDEN: Transactions committed: 1");

    assertThat(copies()).isIn("[2][42]", "[42][2]");
  }

  private void denyMaskedKeys() {
    db.user("bo", "GRANT ALL ON GRAPH *", "DENY READ {id} ON GRAPH * NODES Masked");
    db.root("MATCH (n:Account) SET n.copy = 42");
  }

  private String copies() {
    return db.root("MATCH (n:Account) WHERE n.id <= 2 RETURN n.copy ORDER BY n.id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (n:Account:Sealed {id: 3}) SET n.balance = 5 WITH n MATCH (m:Account {id: n.id})",
        "CREATE (n:Account {id: 3, balance: 5}) SET n:Sealed WITH n MATCH (m:Account {id: n.id})",
        "MATCH (n:Sealed) SET n.balance = 5 WITH count(*) AS c MATCH (m:Sealed)",
        "MATCH (n:Sealed) SET n.balance = 5 WITH count(*) AS c MATCH (m:Sealed {balance: 5})",
        "CREATE (:Sealed {balance: 5}) WITH count(*) AS c MATCH (m:Sealed) WHERE m.balance > 0",
        "MATCH ()-[e]->() SET e.balance = 5 WITH count(*) AS c MATCH ()-[m:OWES]->()",
        "MATCH (a)-[e]->() SET e.balance = 5 WITH a MATCH (a)-[m {balance: 5}]->()",
        "MATCH (a)-->(b) CREATE (a)-[:OWES {balance: 5}]->(b) WITH a MATCH (a)-[m]->() WHERE m.balance > 0"
      })
  void aHiddenValueThatItWroteShowsWhateverHidesIt(String write) {
    db.root(
        "CREATE (:Sealed {balance: 100})-[:OWES {balance: 100}]->()",
        "DENY READ {balance} ON GRAPH * RELATIONSHIPS OWES TO ana");

    assertThat(db.as("ana", write + " RETURN m.balance, properties(m).balance"))
        .isEqualTo("[5, 5]");
  }

  @Test
  void settingAHiddenValueAgainTakesNoMoreMemoryThanSettingAnother() {
    db.root(FIRST + "SET n:Sealed");

    assertThat(db.as("ana", FIRST + "UNWIND range(1, 800000) AS i SET n.balance = i")).isEmpty();

    assertThat(db.root(FIRST + "RETURN n.balance")).isEqualTo("[800000]");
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
