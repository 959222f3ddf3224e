package keystone.sim.workload;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.access.Privilege.Target;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The commands about users, roles and privileges. Proxy 0 makes the changes, and users run on proxy
 * 1.
 */
final class RolesTest {
  private final CalmCluster cluster = new CalmCluster(2);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (c:Customer) REQUIRE c.mail IS UNIQUE");
    cluster.run(
        0,
        "CREATE (:Customer {mail: 'a@x', name: 'Ann', ssn: '123'})-[:PAID {sum: 5, card: '4111'}]->(:Payment)");
    cluster.run(0, "CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'})");
    root(
        "CREATE USER ana SET PASSWORD 'ana-secret' CHANGE NOT REQUIRED",
        "CREATE ROLE team",
        "GRANT ROLE team TO ana",
        "GRANT MATCH {*} ON GRAPH * TO team");
  }

  @Test
  void aTeamWritesAndIndexesOnlyItsOwnLabels() {
    root(
        "GRANT MERGE {*} ON GRAPH neo4j NODES Coupon TO team",
        "GRANT DELETE ON HOME GRAPH NODES Coupon TO team",
        "GRANT INDEX MANAGEMENT ON DATABASE * TO team",
        "CREATE INDEX names FOR (c:Customer) ON (c.name)");
    for (String own :
        List.of(
            "CREATE (:Coupon {code: 1})",
            "CREATE INDEX codes FOR (c:Coupon) ON (c.code, c.fresh)",
            "DROP INDEX codes",
            "MATCH (c:Coupon) DETACH DELETE c")) {
      assertThat(ana(own)).as(own).isEmpty();
    }
    assertRefused(
        "MATCH (c:Customer) SET c.ssn = '0'",
        "MATCH (c:Customer) SET c = {mail: c.mail}",
        "MATCH (p:Payment) DETACH DELETE p",
        "MATCH (c:Customer) SET c:Coupon",
        "CREATE (:Coupon:Payment)",
        "DROP INDEX names",
        "CREATE INDEX FOR (c:Customer) ON (c.ssn)",
        "CREATE CONSTRAINT FOR (c:Coupon) REQUIRE c.code IS UNIQUE",
        "GRANT WRITE ON GRAPH * TO team",
        "GRANT ROLE admin TO ana",
        "CREATE ROLE mine",
        "SHOW ROLES",
        "SHOW PRIVILEGES",
        "SHOW USER root PRIVILEGES",
        "DROP USER nobody IF EXISTS",
        "ALTER USER root SET PASSWORD 'mine at last'");
  }

  /** The rule G1. */
  @Test
  void aChangeHoldsOnAProxyThatHasNotHeardOfIt() {
    String read = "MATCH (c:Customer {mail: 'a@x'}) RETURN c.ssn";
    String write = "MATCH (c:Customer {mail: 'a@x'}) SET c.name = 'Anne'";
    cluster.unheard(
        cluster.identityOf("ana"), () -> root("DENY READ {ssn} ON GRAPH * NODES Customer TO team"));
    assertThat(ana(read)).isEqualTo("[null]");
    cluster.unheard(
        cluster.identityOf("ana"),
        () -> root("REVOKE READ {ssn} ON GRAPH * NODES Customer FROM team"));
    assertThat(ana(read)).isEqualTo("[123]");
    cluster.unheard(cluster.identityOf("ana"), () -> root("GRANT WRITE ON GRAPH * TO team"));
    assertThat(ana(write)).isEmpty();
    cluster.unheard(
        cluster.identityOf("ana"), () -> root("DENY SET PROPERTY {name} ON GRAPH * TO PUBLIC"));
    assertRefused(write);
  }

  @Test
  void aHiddenKeyIsInNoId() {
    String plain = root("MATCH (c:Customer) RETURN elementId(c)").replaceAll("[\\[\\]]", "");
    root("DENY READ {mail} ON GRAPH * NODES Customer TO team");
    assertThat(
            ana(
                "MATCH p = (c:Customer)-[e]->() RETURN c, e, p, elementId(c), apoc.convert.toJson(c)"))
        .contains("Ann")
        .doesNotContain("a@x");
    assertThat(
            ana(
                "MATCH (c) WHERE elementId(c) IN ['"
                    + plain
                    + "', 'o:', 'o:AAAA', 'o:?'] RETURN count(c)"))
        .isEqualTo("[0]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Customer", "Vip"})
  void aProfileDoesNotTellWhatAnIndexHolds(String label) {
    root(
        "CREATE CONSTRAINT FOR (c:Customer) REQUIRE c.ssn IS UNIQUE",
        "MATCH (c:Customer) SET c:Vip",
        "UNWIND range(1, 400) AS i CREATE (:Customer {mail: i, ssn: 'x-' + i % 10 + '-' + i / 10})",
        "DENY READ {ssn} ON GRAPH * NODES " + label + " TO team",
        "DENY READ {card} ON GRAPH * TO team",
        "CREATE TEXT INDEX FOR (c:Customer) ON (c.ssn)",
        "CREATE FULLTEXT INDEX words FOR (c:Customer) ON EACH [c.name, c.ssn]",
        "MATCH ()-[e:PAID]->() SET e.card = '123'",
        "CREATE CONSTRAINT FOR ()-[e:PAID]-() REQUIRE e.card IS UNIQUE",
        "CALL db.awaitIndexes()");
    assertThat(
            List.of(
                "MATCH (c:Customer) WHERE c.ssn CONTAINS '%s' RETURN c.name",
                "MATCH (c:Customer {ssn: '%s'}) RETURN c.name",
                "MATCH ()-[e:PAID {card: '%s'}]->() RETURN e.sum",
                "CALL db.index.fulltext.queryNodes('words', '%s')"))
        .allSatisfy(text ->
            assertThat(profiledCounts(text.formatted("123")))
                .isNotEmpty()
                .isEqualTo(profiledCounts(text.formatted("987"))));
  }

  @Test
  void aWriteKeepsWhatIsHidden() {
    root(
        "GRANT WRITE ON GRAPH * TO team",
        "DENY READ {card, ssn} ON GRAPH * TO team",
        "CREATE (:Customer {mail: 'b@x', name: 'Bo', ssn: '123'})",
        "CREATE CONSTRAINT FOR (c:Customer) REQUIRE (c.name, c.ssn) IS UNIQUE");
    assertThat(
            ana(
                "MATCH (c)-[e:PAID]->() SET e = {sum: 6}, c = {mail: c.mail, name: 'Al'} RETURN keys(e)"))
        .isEqualTo("[[sum]]");
    assertThat(ana("MATCH ()-[e:PAID]->() CALL (e) { SET e.sum = e.sum + 1 } IN TRANSACTIONS"))
        .isEmpty();
    assertThat(root("MATCH (c)-[e:PAID]->() RETURN e.sum, e.card, c.ssn"))
        .isEqualTo("[7, 4111, 123]");
    assertThat(ana("MATCH (c {name: 'Al'}) SET c.name = 'Bo'"))
        .startsWith("CONSTRAINT_VIOLATED")
        .doesNotContain("123");

    root("MATCH (c {name: 'Al'}) SET c:Secret", "DENY TRAVERSE ON GRAPH * NODES Secret TO team");
    assertThat(ana("MERGE (c:Customer {mail: 'a@x'})")).startsWith("CONSTRAINT_VIOLATED");
    assertRefused("MATCH (p:Payment) DETACH DELETE p", "MATCH (p:Payment) DELETE p");
  }

  @Test
  void everyPrivilegeIsShownAsTheCommandThatGivesIt() {
    List<String> commands = new ArrayList<>();
    for (Action action : Action.values()) {
      Target target =
          action == Action.IMPERSONATE || Action.TRANSACTION_MANAGEMENT.includes(action)
              ? Target.USER
              : action.scope() == Action.Scope.GRAPH && !action.includes(Action.WRITE)
                  ? Target.NODE
                  : Target.EVERYTHING;
      Privilege privilege =
          new Privilege(
              action,
              target,
              target == Target.EVERYTHING ? null : "a `b\\u",
              action.takesProperties() ? "p" : null);
      commands.add(privilege.command(action.ordinal() % 2 == 0, true, "`copy`"));
    }
    root("CREATE ROLE copy");
    commands.forEach(this::root);
    assertThat(root("SHOW ROLE copy PRIVILEGES AS COMMANDS").split("^\\[|]\\[|]$", 0))
        .containsAll(commands)
        .hasSize(commands.size() + 1);
    Stream.of(root("SHOW ROLE copy PRIVILEGES AS REVOKE COMMANDS").split("^\\[|]\\[|]$", 0))
        .skip(1)
        .forEach(this::root);
    assertThat(root("SHOW ROLE copy PRIVILEGES")).isEmpty();
  }

  @Test
  void usersFollowTheirRoles() {
    root("RENAME ROLE team TO crew", "RENAME USER ana TO anna", "CREATE ROLE crew IF NOT EXISTS");
    assertThat(root("SHOW POPULATED ROLES WITH USERS WHERE member = 'anna'"))
        .isEqualTo("[PUBLIC, anna][crew, anna]");
    assertThat(
            outcome("anna", "SHOW USER PRIVILEGES YIELD access, action, resource, segment, role"))
        .isEqualTo(
            "[GRANTED, match, all_properties, NODE(*), crew][GRANTED, match, all_properties, RELATIONSHIP(*), crew]");
    root("CREATE OR REPLACE ROLE crew AS COPY OF reader");
    assertThat(root("SHOW USERS YIELD user, roles"))
        .isEqualTo("[anna, [PUBLIC]][root, [admin, PUBLIC]]");
    assertThat(outcome("anna", "MATCH (n) RETURN count(n)") + outcome("anna", "CALL db.labels()"))
        .isEqualTo("[0]");
    for (String wrong :
        List.of(
            "DROP ROLE admin",
            "DROP ROLE PUBLIC",
            "DENY WRITE ON GRAPH * TO write",
            "REVOKE ROLE admin FROM root",
            "ALTER USER root SET STATUS SUSPENDED",
            "GRANT ROLE nothing TO anna",
            "GRANT ROLE crew TO nobody",
            "CREATE ROLE crew",
            "CREATE USER anna SET PASSWORD 'a password'",
            "RENAME USER anna TO root",
            "GRANT WRITE ON GRAPH * TO nothing")) {
      assertThat(outcome("root", wrong)).as(wrong).startsWith("ARGUMENT");
    }
  }

  @Test
  void aRoleHasRoomForAThousandPrivileges() {
    String names = IntStream.range(0, 40).mapToObj(i -> "n" + i).collect(joining(", "));
    assertThat(outcome("root", "GRANT READ {%1$s} ON GRAPH * NODES %1$s TO team".formatted(names)))
        .startsWith("LIMIT_EXCEEDED");
  }

  @Test
  void aNewUserMustFirstChangeItsPassword() {
    root("CREATE USER bo SET PASSWORD 'first secret'", "GRANT ROLE reader TO bo");
    assertThat(outcome("bo", "RETURN 1")).startsWith("PASSWORD_EXPIRED");
    assertThat(outcome("bo", "ALTER CURRENT USER SET PASSWORD FROM 'a guess' TO 'second secret'"))
        .contains("wrong");
    assertThat(
            outcome("bo", "ALTER CURRENT USER SET PASSWORD FROM 'first secret' TO 'second secret'"))
        .isEmpty();
    assertThat(outcome("bo", "MATCH (n) RETURN count(n)")).isEqualTo("[2]");
    root("ALTER USER bo SET STATUS SUSPENDED");
    assertThat(outcome("bo", "RETURN 1")).startsWith("SIGN_IN_EXPIRED");
  }

  @Test
  void whoeverManagesUsersCannotTakeOverAnAdministrator() {
    root(
        "GRANT USER MANAGEMENT ON DBMS TO team",
        "DENY ROLE MANAGEMENT ON DBMS TO PUBLIC",
        "CREATE ROLE still");
    assertThat(ana("CREATE USER bo SET PASSWORD 'first secret'")).isEmpty();
    assertRefused(
        "ALTER USER root SET PASSWORD 'mine at last'",
        "CALL keystone.setUser('bo', {role: 'write'})",
        "CALL keystone.setUser('cy', {password: 'a password'})");
  }

  private List<String> profiledCounts(String statement) {
    String text = "PROFILE " + statement;
    String profile =
        cluster.await(
            cluster.start(
                1,
                cluster.identityOf("ana"),
                TransactionOptions.DEFAULT,
                open ->
                    String.valueOf(
                        open.runAndCommit(open.prepare(text), Map.of(), _ -> {}).profile())));
    return Pattern.compile("(rows|Reads|RowsRead|Asked)=\\d+")
        .matcher(profile)
        .results()
        .map(MatchResult::group)
        .toList();
  }

  private void assertRefused(String... statements) {
    for (String statement : statements) {
      assertThat(ana(statement)).as(statement).startsWith("FORBIDDEN");
    }
  }

  private String ana(String statement) {
    return outcome("ana", statement);
  }

  private String outcome(String user, String statement) {
    return cluster.outcome(1, cluster.identityOf(user), statement);
  }

  private String root(String... statements) {
    return Stream.of(statements)
        .map(each -> cluster.run(0, cluster.identityOf("root"), each))
        .collect(joining());
  }
}
