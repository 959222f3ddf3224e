package keystone.sim.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Random privileges on the database and the DBMS for {@link LimitedUserTest}'s user, and a model of
 * them that shares no code with the server.
 */
final class RandomAdministration {
  static final List<String> SET_UP =
      List.of(
          "CALL keystone.setUser('ana', {password: 'ana-secret', role: 'write'})",
          "CREATE USER bo SET PASSWORD 'bo-secret'",
          "CREATE ROLE spare",
          "GRANT ROLE spare TO bo",
          "CREATE (:A {x: 1, y: 1})",
          "CREATE INDEX xs FOR (a:A) ON (a.x)",
          "CREATE CONSTRAINT ys FOR (a:A) REQUIRE a.y IS NOT NULL");

  /** A statement, and each privilege that covers it. A plus marks what needs no grant. */
  private static final String ON_DATABASE =
      """
      CREATE INDEX FOR (a:A) ON (a.y) | CREATE INDEX | INDEX MANAGEMENT | ALL
      DROP INDEX xs | DROP INDEX | INDEX MANAGEMENT | ALL
      +SHOW INDEXES | SHOW INDEX | INDEX MANAGEMENT | ALL
      CREATE CONSTRAINT FOR (a:A) REQUIRE a.x IS NOT NULL | CREATE CONSTRAINT | CONSTRAINT MANAGEMENT | ALL
      DROP CONSTRAINT ys | DROP CONSTRAINT | CONSTRAINT MANAGEMENT | ALL
      +SHOW CONSTRAINTS | SHOW CONSTRAINT | CONSTRAINT MANAGEMENT | ALL
      +CREATE (:New#) | CREATE NEW LABEL | NAME MANAGEMENT | ALL
      +MATCH (a:A) CREATE (a)-[:NEW#]->(a) | CREATE NEW TYPE | NAME MANAGEMENT | ALL
      +MATCH (a:A) SET a.new# = 1 | CREATE NEW NAME | NAME MANAGEMENT | ALL
      +MATCH (a:A) RETURN a.x | ACCESS | ALL
      """;

  private static final String ON_DBMS =
      """
      CREATE USER cy SET PASSWORD 'cy-secret' | CREATE USER | USER MANAGEMENT | ALL
      ALTER USER bo SET PASSWORD 'another one' | SET PASSWORD | ALTER USER | USER MANAGEMENT | ALL
      ALTER USER bo SET STATUS SUSPENDED | SET USER STATUS | ALTER USER | USER MANAGEMENT | ALL
      RENAME USER bo TO cy | RENAME USER | USER MANAGEMENT | ALL
      DROP USER bo | DROP USER | USER MANAGEMENT | ALL
      SHOW USERS | SHOW USER | USER MANAGEMENT | ALL
      CREATE ROLE more | CREATE ROLE | ROLE MANAGEMENT | ALL
      RENAME ROLE spare TO more | RENAME ROLE | ROLE MANAGEMENT | ALL
      DROP ROLE spare | DROP ROLE | ROLE MANAGEMENT | ALL
      GRANT ROLE reader TO bo | ASSIGN ROLE | ROLE MANAGEMENT | ALL
      REVOKE ROLE spare FROM bo | REMOVE ROLE | ROLE MANAGEMENT | ALL
      SHOW ROLES | SHOW ROLE | ROLE MANAGEMENT | ALL
      GRANT TRAVERSE ON GRAPH * TO spare | ASSIGN PRIVILEGE | PRIVILEGE MANAGEMENT | ALL
      REVOKE TRAVERSE ON GRAPH * FROM spare | REMOVE PRIVILEGE | PRIVILEGE MANAGEMENT | ALL
      SHOW PRIVILEGES | SHOW PRIVILEGE | PRIVILEGE MANAGEMENT | ALL
      CALL keystone.setAudit({label: 'A'}) | ALL
      """;

  private record Need(String statement, boolean needsGrant, List<String> privileges) {}

  private static final List<Need> NEEDS =
      Stream.concat(needs(ON_DATABASE, " ON DATABASE *"), needs(ON_DBMS, " ON DBMS")).toList();

  final List<String> commands =
      new ArrayList<>(List.of("CREATE OR REPLACE ROLE one", "GRANT ROLE one TO ana"));
  private final Set<String> granted = new HashSet<>();
  private final Set<String> denied = new HashSet<>();

  RandomAdministration(Random random) {
    for (String privilege :
        NEEDS.stream().flatMap(need -> need.privileges.stream()).distinct().toList()) {
      if (random.nextInt(4) == 0) {
        granted.add(privilege);
        commands.add("GRANT " + privilege + " TO one");
      }
      if (random.nextInt(10) == 0) {
        denied.add(privilege);
        commands.add("DENY " + privilege + " TO one");
      }
    }
  }

  /**
   * Whether the user may run each statement. Names outlast a rollback, so each round has its own.
   */
  Map<String, Boolean> allowed(int round) {
    Map<String, Boolean> allowed = new LinkedHashMap<>();
    NEEDS.forEach(
        need -> allowed.put(need.statement.replace("#", String.valueOf(round)), meets(need)));
    allowed.remove("SHOW USERS");
    return allowed;
  }

  /** Without the privilege, the user is shown only itself. */
  boolean showsOtherUsers() {
    return NEEDS.stream().anyMatch(need -> need.statement.equals("SHOW USERS") && meets(need));
  }

  private boolean meets(Need need) {
    boolean needsAccess =
        !need.privileges.contains("ALL ON DBMS") || need.statement.startsWith("SHOW");
    return (!needsAccess
            || Collections.disjoint(denied, List.of("ACCESS ON DATABASE *", "ALL ON DATABASE *")))
        && Collections.disjoint(denied, need.privileges)
        && !(need.needsGrant && Collections.disjoint(granted, need.privileges));
  }

  private static Stream<Need> needs(String table, String scope) {
    return table
        .lines()
        .map(line -> List.of(line.split(" \\| ")))
        .map(cells ->
            new Need(
                cells.getFirst().replace("+", ""),
                !cells.getFirst().startsWith("+"),
                cells.stream().skip(1).map(name -> name + scope).toList()));
  }
}
