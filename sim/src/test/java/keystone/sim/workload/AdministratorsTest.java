package keystone.sim.workload;

import static keystone.sim.workload.SecuredCluster.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class AdministratorsTest {
  private static final String REFUSED = "FORBIDDEN: This user may not change an administrator";

  private final SecuredCluster db = new SecuredCluster();

  @Test
  void theOnlyAdministratorChangesItsExpiredPassword() {
    for (String change :
        List.of(
            "ALTER CURRENT USER SET PASSWORD FROM 'handed-out' TO '%s'",
            "CALL keystone.setUser('root', {password: '%s'})")) {
      db.root("ALTER USER root SET PASSWORD 'handed-out' CHANGE REQUIRED");
      assertThat(db.as("root", "CREATE OR REPLACE ROLE r")).startsWith("PASSWORD_EXPIRED");
      assertThat(db.as("root", change.formatted("handed-out"))).contains("must differ");

      db.root(change.formatted("its own choice"), "CREATE OR REPLACE ROLE r");
    }
  }

  @Test
  void managersReachNoAdministratorWhateverItsRoleIsCalled() {
    db.user(
        "clerk",
        "GRANT ROLE MANAGEMENT ON DBMS",
        "GRANT USER MANAGEMENT ON DBMS",
        "GRANT REMOVE PRIVILEGE ON DBMS");
    db.user("full", "GRANT ALL ON DBMS");
    db.user("grantor", "GRANT ASSIGN PRIVILEGE ON DBMS");
    db.user("plain", "GRANT SHOW ROLE ON DBMS");

    assertThat(db.as("clerk", "CREATE ROLE mine AS COPY OF admin")).startsWith(REFUSED);
    for (String command :
        List.of(
            "CREATE ROLE mine AS COPY OF #",
            "GRANT ROLE # TO clerk",
            "REVOKE ROLE # FROM #",
            "REVOKE ALL ON DBMS FROM #",
            "ALTER USER # SET PASSWORD " + PASSWORD,
            "CREATE OR REPLACE ROLE #",
            "RENAME ROLE # TO other",
            "DROP ROLE # IF EXISTS",
            "RENAME USER # TO other",
            "DROP USER # IF EXISTS")) {
      for (String name : List.of("full", "grantor")) {
        assertThat(db.as("clerk", command.replace("#", name))).as(command).startsWith(REFUSED);
      }
      assertThat(db.as("clerk", command.replace("#", "plain"))).as(command).isEmpty();
    }
    assertThat(db.as("grantor", "GRANT ALL ON DBMS TO grantor")).isEmpty();
  }

  @Test
  void aRoleIsNotAssignedOnceItHasBecomeAnAdministrators() {
    db.user("clerk", "GRANT ROLE MANAGEMENT ON DBMS");
    db.root("CREATE ROLE ops");
    OpenTransaction open = db.begin("clerk");
    open.run("GRANT ROLE ops TO clerk");

    db.root("GRANT ALL ON DBMS TO ops");

    assertThat(open.commit()).startsWith("CONFLICT");
  }

  @Test
  void expiryTakesNoRightToWriteAndGivesNone() {
    db.root("CREATE (:A)-[:T {ts: 1}]->(:A)");
    db.user("full", "GRANT ALL ON DBMS", "GRANT MATCH {*} ON GRAPH *");
    String expire = "CALL keystone.expireBefore('T', 'ts', 2)";

    for (String write :
        List.of("CREATE ()", "MATCH (a) SET a.ts = 1", "MATCH (a) DETACH DELETE a")) {
      assertThat(db.as("full", write + " WITH 1 AS one " + expire)).startsWith("FORBIDDEN");
    }
    assertThat(db.as("full", expire)).isEmpty();
    assertThat(db.root("MATCH (a:A) RETURN count(a), sum(COUNT { (a)-->() })")).isEqualTo("[2, 0]");
  }

  @Test
  void allOnTheDbmsWidensAPrivilegeOnIndexesAndGivesNone() {
    db.user("full", "GRANT ALL ON DBMS");
    db.user("indexer", "GRANT INDEX MANAGEMENT ON DATABASE *");
    String create = "CREATE INDEX FOR (a:A) ON (a.x)";
    assertThat(db.as("full", create)).startsWith("FORBIDDEN");
    assertThat(db.as("indexer", create)).startsWith("FORBIDDEN");

    db.root("GRANT ROLE indexer TO full");

    assertThat(db.as("full", create)).isEmpty();
  }

  @Test
  void anAdministrativeCallLetsNoOtherIn() {
    db.root("CREATE USER expired SET PASSWORD " + PASSWORD);
    db.user("barred", "DENY ACCESS ON DATABASE *");
    String text =
        "CALL keystone.indexes() YIELD name WITH count(*) AS n"
            + " CALL () { UNWIND [] AS x CALL keystone.setUser('nobody', {}) } RETURN n";

    assertThat(db.as("expired", text)).startsWith("PASSWORD_EXPIRED");
    assertThat(db.as("barred", text)).startsWith("FORBIDDEN");
  }

  @Test
  void aCommandWithTooManyNamesIsRefusedBeforeItsWork() {
    db.user("ana");
    for (String call :
        List.of(
            "setPrivileges('GRANT', [], 'READ', ['NODE'], names[..200], names[..200])",
            "assignRoles([], names, true)",
            "userPrivileges([name IN names | 'ana']) YIELD role RETURN count(*)",
            "rolePrivileges(names) YIELD role RETURN count(*)")) {
      assertThat(
              db.as("ana", "WITH [i IN range(0, 20000) | 'n' + i] AS names CALL keystone." + call))
          .as(call)
          .startsWith("LIMIT_EXCEEDED");
    }
  }

  /** It took time cubic in their number, without a pause, so this test did not end. */
  @Test
  void aUserWithThousandsOfPrivilegesIsServed() {
    db.user("ana", "GRANT MATCH {*} ON GRAPH *");
    db.root(
        """
        UNWIND range(0, 7) AS r
        CALL keystone.createRole('r' + r, null, 'FAIL')
        CALL keystone.assignRoles(['r' + r], ['ana'], true)
        UNWIND range(1000 * r, 1000 * r + 999) AS i
        CALL keystone.setPrivileges('DENY', ['r' + r], 'SET PROPERTY', ['NODE'], ['L' + i], ['p' + i])
        """);

    assertThat(db.as("ana", "RETURN 1")).isEqualTo("[1]");
  }
}
