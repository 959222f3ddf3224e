package keystone.verify.load;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import keystone.verify.record.Duty;
import keystone.verify.record.Operation;

/**
 * Draws the operations on {@link Duty duties}, and has their Cypher. A {@code #} stands for the
 * run's suffix. Any thread may call.
 */
final class Roster {
  static final List<String> SET_UP =
      List.of(
          "CREATE CONSTRAINT IF NOT EXISTS FOR (n:Rota#) REQUIRE n.id IS UNIQUE",
          "CREATE CONSTRAINT IF NOT EXISTS FOR (n:Duty#) REQUIRE n.id IS UNIQUE");

  static final String INSPECT =
      "UNWIND range($first, $last) AS id MATCH (d:Duty# {id: id}) RETURN [id, d.rota, d.listed] + d.saw";

  private final SplittableRandom random;
  private int serials;

  Roster(long seed) {
    random = new SplittableRandom(seed + 3);
  }

  synchronized Operation nextDuty() {
    int from = random.nextInt(Duty.ROTAS);
    Duty.Listing[] all = Duty.Listing.values();
    return new Duty.AddDuty(
        serials++,
        from,
        random.nextInt(Duty.ROTAS),
        all[random.nextInt(all.length - from % 2)],
        random.nextInt(3) == 0);
  }

  /** Of the latest shift, or of the one before while its last duties are under way. */
  synchronized Operation nextInspection() {
    return new Duty.InspectShift(Math.max(0, serials - random.nextInt(8)) / Duty.PER_SHIFT);
  }

  synchronized int shifts() {
    return Math.ceilDiv(serials, Duty.PER_SHIFT);
  }

  static Map<String, Object> parameters(Duty duty) {
    int first = duty.shift() * Duty.PER_SHIFT;
    int last = first + Duty.PER_SHIFT - 1;
    int rotas = duty.shift() * Duty.ROTAS;
    return duty instanceof Duty.AddDuty add
        ? Map.of(
            "first",
            first,
            "last",
            last,
            "id",
            add.serial(),
            "from",
            rotas + add.from(),
            "to",
            rotas + add.to())
        : Map.of("first", first, "last", last);
  }

  /** Binds {@code saw}. */
  static String listing(Duty.AddDuty add) {
    return switch (add.listing()) {
      case HOP ->
          "OPTIONAL MATCH (:Rota# {id: $from})-[e:ON_DUTY#]->() WITH collect(e.duty) AS saw";
      case VALUE -> "OPTIONAL MATCH (d:Duty# {rota: $from}) WITH collect(d.id) AS saw";
      case RANGE ->
          "OPTIONAL MATCH (d:Duty#) WHERE $from <= d.rota < $from + 1 WITH collect(d.id) AS saw";
      case EDGE_SCAN ->
          "OPTIONAL MATCH ()-[e:ON_DUTY# {rota: $from}]->() WITH collect(e.duty) AS saw";
      case KEYS ->
          "UNWIND range($first, $last) AS id OPTIONAL MATCH (d:Duty# {id: id}) WHERE d.rota = $from"
              + " WITH collect(d.id) AS saw";
      case ROW -> "OPTIONAL MATCH (o:Rota# {id: $from}) WITH coalesce(o.duties, []) AS saw";
    };
  }

  /** Uses {@code saw}. */
  static String adding(Duty.AddDuty add) {
    return " MERGE (r:Rota# {id: $to})"
        + (add.to() % 2 == 0 ? " SET r.duties = coalesce(r.duties, []) + $id" : "")
        + " CREATE (r)-[:ON_DUTY# {rota: $to, duty: $id}]->(:Duty# {id: $id, rota: $to, listed: $from, saw: saw})";
  }
}
