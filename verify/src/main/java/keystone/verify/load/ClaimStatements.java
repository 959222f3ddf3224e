package keystone.verify.load;

import java.util.List;
import java.util.Map;
import keystone.verify.record.Claim;

/** The Cypher of a {@link Claim}, in the notation of {@link Statements}. */
final class ClaimStatements {
  static final List<String> SET_UP =
      List.of(
          "CREATE CONSTRAINT IF NOT EXISTS FOR (n:Desk#) REQUIRE n.id IS UNIQUE",
          "CREATE CONSTRAINT IF NOT EXISTS FOR (n:Ticket#) REQUIRE n.id IS UNIQUE",
          "UNWIND range(0, %d) AS key MERGE (d:Desk# {id: key}) MERGE (d)-[:CHAIR#]->(d)"
              .formatted(Claim.DESKS - 1));

  private static final String DESK = "(d:Desk# {id: $desk})";
  private static final String ISSUE =
      "MATCH "
          + DESK
          + " CREATE (d)-[:ISSUED# {book: $book}]->(:Ticket# {id: $serial, book: $book})";

  private ClaimStatements() {}

  /** One of them returns the count. A lone one is sent as an auto-commit statement. */
  static List<String> of(Claim claim) {
    String count = match(claim.count()) + " WITH count(t) AS saw ";
    String answer = " RETURN [saw] AS row";
    return switch (claim.order()) {
      case ONE_STATEMENT -> List.of(count + lock(claim) + " WITH saw " + ISSUE + answer);
      case COUNT_FIRST -> List.of(count + answer, lock(claim), ISSUE);
      case LOCK_FIRST -> List.of(lock(claim), count + answer, ISSUE);
    };
  }

  static Map<String, Object> parameters(Claim claim) {
    long first = claim.book() * Claim.PER_BOOK;
    return Map.of(
        "serial",
        claim.serial(),
        "book",
        claim.book(),
        "desk",
        claim.book() % Claim.DESKS,
        "first",
        first,
        "last",
        first + Claim.PER_BOOK - 1);
  }

  private static String match(Claim.Count count) {
    return switch (count) {
      case SCAN -> "MATCH (t:Ticket#) WHERE t.id >= $first AND t.id <= $last";
      case KEYS -> "UNWIND range($first, $last) AS key MATCH (t:Ticket# {id: key})";
      case PROPERTY -> "MATCH (t:Ticket# {book: $book})";
      case HOP -> "MATCH " + DESK + "-[t:ISSUED# {book: $book}]->()";
      case EDGE_SCAN -> "MATCH ()-[t:ISSUED# {book: $book}]->()";
    };
  }

  private static String lock(Claim claim) {
    String pattern = claim.locksEdge() ? "(d)-[x:CHAIR#]->(d)" : "(x:Desk# {id: $desk})";
    String desk = claim.locksEdge() ? "MATCH " + DESK + " " : "";
    String match = desk + "MATCH " + pattern;
    return switch (claim.lock()) {
      case SET -> match + " SET x.owner = $serial";
      case SET_TO_NULL -> match + " SET x._lock = null";
      case REMOVE -> match + " REMOVE x._lock";
      case ADD_NOTHING -> match + " SET x += {}";
      case ON_MATCH -> desk + "MERGE " + pattern + " ON MATCH SET x.owner = $serial";
      case IN_FOREACH -> match + " FOREACH (once IN [1] | REMOVE x._lock)";
    };
  }
}
