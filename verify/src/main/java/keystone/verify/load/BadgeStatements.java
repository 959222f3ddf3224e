package keystone.verify.load;

import java.util.List;
import java.util.stream.Stream;
import keystone.verify.record.Badge;

/**
 * The Cypher for {@link Badge}s. The constraint is on a second label. A {@code #} stands for the
 * run's suffix.
 */
final class BadgeStatements {
  /** The label has a vertex from the start, so that no constraint becomes its key. */
  static final List<String> SET_UP =
      List.of(
          "CREATE CONSTRAINT IF NOT EXISTS FOR (n:Holder#) REQUIRE n.id IS UNIQUE",
          "MERGE (h:Holder# {id: -1}) SET h:Badged#");

  static final List<String> ISSUES =
      List.of(
          "CREATE (h:Holder#:Badged# {id: $serial, badge: $badge}) RETURN [h.id]",
          "CREATE (h:Holder# {id: $serial}) SET h.badge = toFloat($badge), h:Badged# RETURN [h.id]",
          "MERGE (h:Holder#:Badged# {badge: $badge}) ON CREATE SET h.id = $serial RETURN [h.id]");

  static final List<String> RETIREMENTS =
      Stream.of("DELETE h", "REMOVE h:Badged#", "REMOVE h.badge", "SET h.badge = -1 - h.id")
          .map(change -> "MATCH (h:Badged# {badge: $badge}) " + change)
          .toList();

  static final String THIN =
      """
      MATCH (h:Badged#) WHERE h.badge >= 0 WITH h ORDER BY h.id
      WITH h.badge AS badge, collect(h) AS holders UNWIND tail(holders) AS h DELETE h\
      """;

  static final String SOUGHT =
      "UNWIND range($from, $to) AS badge MATCH (h:Badged# {badge: badge}) RETURN [badge, h.id]";

  static final String SCANNED =
      "MATCH (h:Badged#) WHERE $from <= h.badge + 0 <= $to RETURN [toInteger(h.badge), h.id]";

  static final String ENTRIES =
      """
      CALL keystone.indexes() YIELD name, state, labelsOrTypes WHERE labelsOrTypes = ['Badged#']
      CALL keystone.checkConstraint(name) YIELD missing, stray
      RETURN [CASE state WHEN 'ONLINE' THEN 1 ELSE 0 END, missing, stray]\
      """;

  private BadgeStatements() {}

  static String of(Badge.ConstrainBadges change) {
    String name = "badges" + change.generation() + "#";
    return change.create()
        ? "CREATE CONSTRAINT " + name + " IF NOT EXISTS FOR (h:Badged#) REQUIRE h.badge IS UNIQUE"
        : "DROP CONSTRAINT " + name + " IF EXISTS";
  }
}
