package keystone.verify.load;

import java.util.List;
import keystone.verify.record.Parcel;

/** The Cypher for {@link Parcel}s. A {@code #} stands for the run's suffix. */
final class ParcelStatements {
  static final List<String> SET_UP =
      List.of(
          "CREATE CONSTRAINT IF NOT EXISTS FOR (n:Depot#) REQUIRE n.id IS UNIQUE",
          "UNWIND range(0, 15) AS id MERGE (:Depot# {id: id})");

  static final String SOUGHT =
      "UNWIND range($from, $to) AS serial MATCH ()-[p:PARCEL# {serial: serial}]->() RETURN [serial]";
  static final String SCANNED =
      "MATCH ()-[p:PARCEL#]->() WHERE $from <= p.serial + 0 <= $to RETURN [p.serial]";

  private static final String ADD =
      "MATCH (d:Depot# {id: $serial % 16}) CREATE (d)-[:PARCEL# {serial: $serial}]->(d)";
  private static final String REMOVE =
      "MATCH (:Depot# {id: $serial % 16})-[p:PARCEL#]->() WHERE p.serial + 0 = $serial DELETE p";

  static final String RETAIN =
      "CALL keystone.setRetention('WRAPPED#', 'at', duration({days: $days}))";

  private static final List<String> REFORMS =
      List.of(
          "CREATE INDEX parcels# IF NOT EXISTS FOR ()-[p:PARCEL#]-() ON (p.serial)",
          "CALL keystone.setTimeProperty('PARCEL#', 'serial', $turn)",
          "CREATE CONSTRAINT spare# IF NOT EXISTS FOR (n:Spare#) REQUIRE n.id IS UNIQUE",
          "DROP INDEX parcels# IF EXISTS",
          "CREATE CONSTRAINT serials# IF NOT EXISTS FOR ()-[p:PARCEL#]-() REQUIRE p.serial IS UNIQUE",
          "DROP CONSTRAINT spare# IF EXISTS",
          "DROP CONSTRAINT serials# IF EXISTS");

  private ParcelStatements() {}

  static String of(Parcel.Reform reform) {
    return REFORMS.get(reform.turn() % REFORMS.size());
  }

  static List<String> of(Parcel.SendParcel send) {
    String expire =
        "CALL keystone.expireBefore('STALE%d#', 'at', $serial)".formatted(send.sender());
    String role = "CREATE OR REPLACE ROLE sender%d#".formatted(send.sender());
    return switch (send.way()) {
      case ALONE -> List.of(ADD);
      case HELD -> List.of("RETURN []", ADD);
      case MIXED -> List.of(ADD, expire, role);
      case TAKEN_BACK -> List.of(ADD, REMOVE, expire, role);
    };
  }
}
