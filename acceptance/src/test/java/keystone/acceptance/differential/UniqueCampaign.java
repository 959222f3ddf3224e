package keystone.acceptance.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import keystone.acceptance.Servers;

/**
 * Gives both servers the same writes, lookups, and creations and drops of unique constraints. Few
 * values are in play, so many statements must fail, and with the same code on both.
 */
final class UniqueCampaign {
  static final int STATEMENTS_PER_SEED = 300;

  /** P and K start with keys. Q has none, and is also a second label. */
  private static final List<String> CONSTRAINTS =
      List.of(
          "p_x IF NOT EXISTS FOR (v:P) REQUIRE v.x IS UNIQUE",
          "p_yz IF NOT EXISTS FOR (v:P) REQUIRE (v.y, v.z) IS UNIQUE",
          "p_id_z IF NOT EXISTS FOR (v:P) REQUIRE (v.id, v.z) IS UNIQUE",
          "q_y IF NOT EXISTS FOR (v:Q) REQUIRE v.y IS UNIQUE");

  /** Without -0.0, which a lookup of 0 by a constraint misses in Neo4j. */
  private static final List<String> VALUES =
      List.of(
          "1",
          "1.0",
          "2",
          "2.0",
          "2.5",
          "0",
          "0.0",
          "3",
          "4",
          "'1'",
          "'a'",
          "''",
          "true",
          "[1, 2]",
          "[1.0, 2.0]",
          "['a']",
          "date('2020-01-01')",
          "duration('P1D')");

  private static final List<String> WRITES =
      List.of(
          "CREATE (:P {id: #, u: #, x: ?, y: ?, z: ?})",
          "CREATE (:P:Q {id: #, u: #, x: ?, y: ?})",
          "CREATE (v:Q {u: #}) SET v.y = ?",
          "MERGE (v:P {x: ?}) ON CREATE SET v.id = #, v.u = # ON MATCH SET v.w = #",
          "MERGE (v:Q {y: ?}) ON CREATE SET v.u = # RETURN v.u",
          "MATCH (v:P {x: ?}) SET v.x = ? WITH count(*) AS n MATCH (w:P {x: ?}) RETURN n, w.u",
          "MATCH (v {u: @}) SET v += {y: ?, z: ?}",
          "MATCH (v:P {id: @}) SET v = {id: v.id, u: v.u, x: ?}",
          "MATCH (v:P {id: @}) SET v.x = ? WITH v MATCH (w:P {x: v.x}) RETURN w.u",
          "MATCH (v {u: @}) SET v:Q",
          "MATCH (v:Q {y: ?}) REMOVE v:Q",
          "MATCH (v:P {x: ?}) REMOVE v.x",
          "MATCH (v:P {x: ?}) DELETE v",
          "MATCH (v:Q) WHERE v.y IN [?, ?] DELETE v",
          "MATCH (v {u: @}) DELETE v",
          "UNWIND [?, ?] AS x MATCH (v:P {x: x}) CALL (v) { MATCH (v:P) DELETE v } IN TRANSACTIONS OF 1 ROW");

  /** Each of these releases a key, if that still stands. They begin halfway. */
  private static final List<String> AGAINST_KEYS =
      List.of(
          "MATCH (v:P {id: @}) SET v.id = @",
          "MATCH (v:P {id: @}) SET v.id = ?",
          "MATCH (v:P {id: @}) REMOVE v.id",
          "MATCH (v:P {id: @}) SET v = {u: v.u}",
          "CREATE (:P {u: #, x: ?})",
          "MERGE (v:P {id: ?}) ON CREATE SET v.u = # RETURN v.u",
          "CREATE (:K {id: @, u: #})",
          "CREATE (:K:P {id: @, u: #})",
          "MATCH (v {u: @}) SET v:K",
          "MATCH (v:P {id: @}) SET v:K REMOVE v:P");

  private static final List<String> READS =
      List.of(
          "MATCH (v:P {x: ?}) RETURN v.u",
          "MATCH (v:P|K) WHERE v.id IN [@, @, ?] RETURN v.u",
          "MATCH (v:P) WHERE v.id > @ RETURN v.id ORDER BY v.id LIMIT 3",
          "MATCH (v:P) WHERE v.x IN [?, ?, ?, null] RETURN v.u",
          "MATCH (v:P {y: ?}) WHERE v.z IN [?, ?, ?, ?] RETURN v.u",
          "MATCH (v:P:Q {y: ?}) RETURN v.u",
          "MATCH (v:P|Q {y: ?}) RETURN v.u",
          "MATCH (v:Q&!P {y: ?}) RETURN v.u",
          "UNWIND [?, ?, null, {a: 1}] AS y OPTIONAL MATCH (v:Q {y: y}) RETURN y, v.u",
          "MATCH (v:P), (w:Q {y: v.x}) RETURN v.u, w.u",
          "MATCH (v:P) RETURN v.u, COUNT { (:P {y: v.y, z: v.z}) }, EXISTS { (:Q {y: v.z}) }");

  private final Servers servers;
  private final Dice dice;
  private final List<String> differences = new ArrayList<>();
  private int serial;

  UniqueCampaign(Servers servers, long seed) {
    this.servers = servers;
    this.dice = new Dice(seed);
  }

  /** Returns the first difference, if any. */
  List<String> run() {
    CONSTRAINTS.forEach(constraint -> servers.onBoth(drop(constraint)));
    servers.onBoth("MATCH (v) DETACH DELETE v");
    for (String label : List.of("P", "K")) {
      servers.onBoth("DROP CONSTRAINT key_%s IF EXISTS".formatted(label));
      servers.onBoth(
          "CREATE CONSTRAINT key_%1$s FOR (v:%1$s) REQUIRE v.id IS UNIQUE".formatted(label));
    }
    // No statement touches this one, so no constraint becomes Q's key.
    servers.onBoth("CREATE (:Q {u: -1})");
    for (serial = 0; serial < STATEMENTS_PER_SEED && differences.isEmpty(); serial++) {
      if (serial % 10 == 0) {
        String constraint = dice.of(CONSTRAINTS);
        compare(dice.percent(85) ? "CREATE CONSTRAINT " + constraint : drop(constraint));
      } else if (dice.percent(40)) {
        compare(filled(dice.of(READS)));
      } else {
        boolean againstKeys = serial > STATEMENTS_PER_SEED / 2 && dice.percent(40);
        compare(filled(dice.of(againstKeys ? AGAINST_KEYS : WRITES)));
        compare("MATCH (v) RETURN v");
      }
    }
    return differences;
  }

  private void compare(String statement) {
    servers
        .differenceInAnswerOrRefusal(statement)
        .ifPresent(found ->
            differences.add(
                "statement "
                    + serial
                    + ": "
                    + found
                    + "\n  in "
                    + servers.onNeo4j("MATCH (v) RETURN v", Map.of())));
  }

  private String filled(String template) {
    return Pattern.compile("[?@#]")
        .matcher(template)
        .replaceAll(hole ->
            switch (hole.group()) {
              case "?" -> dice.of(VALUES);
              case "@" -> Integer.toString(dice.below(serial + 1));
              default -> Integer.toString(serial);
            });
  }

  private static String drop(String constraint) {
    return "DROP CONSTRAINT " + constraint.substring(0, constraint.indexOf(' ')) + " IF EXISTS";
  }
}
