package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import keystone.proxy.transaction.Transaction;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Each way to learn of audited data, or to change it, leaves a line. */
final class AuditedAccessTest {
  private final SecuredCluster db = new SecuredCluster();

  @Test
  void statementsMeetTheRulesOnWhatTheyTellOf() {
    db.root(
        "CREATE CONSTRAINT FOR (p:Patient) REQUIRE p.ssn IS UNIQUE",
        "CREATE CONSTRAINT FOR (p:Patient) REQUIRE p.mail IS UNIQUE",
        "CREATE CONSTRAINT FOR ()-[t:TREATS]-() REQUIRE t.code IS UNIQUE",
        "CREATE (c:Clinic {name: 'c'}) WITH c UNWIND [1, 2] AS i"
            + " CREATE (c)-[:TREATS {code: i, at: 5}]->(:Patient {ssn: i, mail: i, age: 3})",
        "CREATE (:Vip)-[:MET {at: 5}]->(:Star)");
    db.user(
        "ana",
        "GRANT ALL ON GRAPH *",
        "GRANT ALL ON DATABASE *",
        "GRANT ALL ON DBMS",
        "DENY READ {name} ON GRAPH *");
    db.as("ana", "CALL gds.graph.project('g', '*', {TREATS: {properties: 'at'}})");
    String table =
        """
        label: 'Patient', property: 'ssn' | read | MATCH (c:Clinic) RETURN COUNT { (c)-[:TREATS]->(:Patient {ssn: 1}) }
        label: 'Patient' | read | MATCH (:Patient)<-[:TREATS]-() RETURN count(*)
        label: 'Vip' | read | MATCH (c:Clinic) RETURN EXISTS { (c)-->(:Vip) }
        label: 'Vip' | read | MATCH (c:Clinic) WITH c LIMIT 1 MATCH (c)-->(v:Vip|Star) RETURN v
        label: 'Vip' | | MATCH (:Clinic)-->(p) RETURN p.age
        label: 'Patient', property: 'ssn' | | MATCH ()-[t:TREATS]->() RETURN count(t)
        label: 'Patient', property: 'mail' | read | MATCH (p:Patient {mail: 9}) RETURN 1
        type: 'TREATS', property: 'code' | read | MATCH ()-[t:TREATS {code: 9}]->() RETURN 1
        label: 'Patient', property: 'ssn', writes: false | read | CREATE (:Patient {ssn: 1})
        label: 'Patient', property: 'mail', writes: false | read | CREATE (:Patient {ssn: 7, mail: 1})
        label: 'Patient', property: 'mail', writes: false | | CREATE (:Patient {ssn: 8, mail: 8})
        label: 'Nobody' | read | MATCH (n:Nobody) RETURN n
        label: 'Patient', property: 'unused' | read | MATCH (p:Patient) RETURN p.unused
        label: 'Patient', property: 'age' | read | CREATE CONSTRAINT FOR (p:Patient) REQUIRE p.age IS UNIQUE
        type: 'TREATS', property: 'at' | read | CALL gds.degree.stream('g', {relationshipWeightProperty: 'at'})
        label: 'Sealed', reads: false | write | MATCH (p:Patient) UNWIND ['Sealed'] AS l SET p:$(l)
        type: 'MET', reads: false | write | CALL keystone.expireBefore('MET', 'at', 1)
        """;

    SoftAssertions.assertSoftly(softly -> {
      for (String line : table.lines().toList()) {
        String[] cells = line.split(" \\|", -1);
        db.root("CALL keystone.setAudit({" + cells[0] + "})");
        softly
            .assertThat(AuditLog.during(() -> db.as("ana", cells[2])))
            .as(line)
            .containsPattern(cells[1].isEmpty() ? "^$" : "event=" + cells[1].strip());
        db.root(
            "WITH {%s} AS rule CALL keystone.setAudit(rule {.*, reads: false, writes: false})"
                .formatted(cells[0]));
      }
    });
  }

  @Test
  void anIdStillTellsOfAReleasedKey() {
    db.root(
        "CREATE CONSTRAINT ssns FOR (p:Patient) REQUIRE p.ssn IS UNIQUE",
        "CREATE (:Patient {ssn: 1})",
        "CALL keystone.releaseKey('ssns')",
        "CALL keystone.setAudit({label: 'Patient', property: 'ssn'})");
    db.user("ana", "GRANT MATCH {*} ON GRAPH *");

    for (String read : List.of("elementId(p)", "p.ssn")) {
      assertThat(AuditLog.during(() -> db.as("ana", "MATCH (p:Patient) RETURN " + read)))
          .contains("event=read");
    }
  }

  @Test
  void aDeleteInStagesIsAWriteOfEdges() {
    db.root(
        "CREATE (h:Hub) CREATE (h)-[:PAID]->(:Other)",
        "CALL keystone.setAudit({type: 'PAID', reads: false})");

    Function<Transaction, String> delete =
        open ->
            open.runAndCommit(
                    AlteredStatement.staged(open.prepare("MATCH (h:Hub) DETACH DELETE h")),
                    Map.of(),
                    _ -> {})
                .toString();

    assertThat(AuditLog.during(() -> db.cluster.await(db.begin("root").start(delete))))
        .contains("wrote [:PAID]", "committed");
  }

  @Test
  void aRefusalLogsNoValue() {
    db.root("CREATE (:Patient {diagnosis: \"Crohn's disease\"})");
    db.user("ana", "GRANT MATCH {*} ON GRAPH *", "GRANT SET PROPERTY {seen} ON GRAPH *");

    for (String write :
        List.of(
            "SET p:$(p.diagnosis)",
            "SET p[p.diagnosis] = 1",
            "CREATE (p)-[:$(p.diagnosis)]->(p)")) {
      assertThat(AuditLog.during(() -> db.as("ana", "MATCH (p:Patient) " + write)))
          .contains("was refused")
          .doesNotContain("Crohn", "disease");
    }
  }
}
