package keystone.sim.workload;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A transaction that counts a desk's tickets, writes to the desk, and adds a ticket that records
 * the count. Only the write to the desk keeps two claims apart, so a lost update shows as a wrong
 * count.
 *
 * @param serial its place among all claims in the order that they began, and its ticket's key
 */
record Claim(long serial, Count count, Lock lock, Order order) {
  static final String OPEN_DESKS = " CREATE (d:Desk {id: 0})-[:CHAIR]->(d)";

  /** A claim counts the tickets whose serials are within this distance of its own. */
  private static final int REACH = 12;

  /** The ways to count. In each, # stands for the name of the tickets that the lock guards. */
  enum Count {
    SCAN("MATCH (t:#) WHERE t.id >= $low AND t.id <= $high"),
    KEYS("UNWIND range($low, $high) AS key MATCH (t:# {id: key})"),
    PROPERTY("MATCH (t:#) WHERE t.serial >= $low AND t.serial <= $high"),
    HOP("MATCH (:Desk {id: 0})-[t:#]->() WHERE t.serial >= $low AND t.serial <= $high"),
    EDGE_SCAN("MATCH ()-[t:#]->() WHERE t.serial >= $low AND t.serial <= $high");

    private final String match;

    Count(String match) {
      this.match = match;
    }
  }

  /** The ways to write to the desk, or to its edge. Most change nothing. */
  enum Lock {
    SET("MATCH (x:Desk {id: 0}) SET x.owner = $op"),
    SET_TO_NULL("MATCH (x:Desk {id: 0}) SET x._lock = null"),
    REMOVE("MATCH (x:Desk {id: 0}) REMOVE x._lock"),
    ADD_NOTHING("MATCH (x:Desk {id: 0}) SET x += {}"),
    SET_KEY("MATCH (x:Desk {id: 0}) SET x.id = 0"),
    ON_MATCH("MERGE (x:Desk {id: 0}) ON MATCH SET x.owner = $op"),
    EDGE_SET("MATCH (:Desk {id: 0})-[x:CHAIR]->() SET x.owner = $op"),
    EDGE_REMOVE("MATCH (:Desk {id: 0})-[x:CHAIR]->() REMOVE x._lock");

    private final String cypher;

    Lock(String cypher) {
      this.cypher = cypher;
    }
  }

  /** How the steps are divided into statements. */
  enum Order {
    ONE_STATEMENT,
    COUNT_FIRST,
    LOCK_FIRST
  }

  /** What a committed claim leaves. */
  record Ticket(String label, long saw) {}

  static Claim draw(long serial, RandomGenerator random) {
    return new Claim(
        serial,
        any(Count.values(), random),
        any(Lock.values(), random),
        any(Order.values(), random));
  }

  long low() {
    return serial - REACH;
  }

  long high() {
    return serial + REACH;
  }

  /** The client passes the count that one statement returns to the next, as {@code $saw}. */
  List<String> statements(String ending) {
    String counting = count.match.replace("#", label());
    String issue =
        " MATCH (d:Desk {id: 0}) CREATE (d)-[:# {serial: $serial}]->(:# {id: $serial, serial: $serial, saw: saw})"
                .replace("#", label())
            + ending;
    String counted = counting + " RETURN count(t)";
    String issued = "WITH $saw AS saw" + issue;
    return switch (order) {
      case ONE_STATEMENT ->
          List.of(counting + " WITH count(t) AS saw " + lock.cypher + " WITH saw" + issue);
      case COUNT_FIRST -> List.of(counted, lock.cypher, issued);
      case LOCK_FIRST -> List.of(lock.cypher, counted, issued);
    };
  }

  void applyTo(Graph graph) {
    long saw =
        graph.tickets.subMap(low(), true, high(), true).values().stream()
            .filter(ticket -> ticket.label().equals(label()))
            .count();
    graph.tickets.put(serial, new Ticket(label(), saw));
  }

  /** The desk and its edge are held apart, so each guards tickets of its own. */
  private String label() {
    return lock == Lock.EDGE_SET || lock == Lock.EDGE_REMOVE ? "Stub" : "Ticket";
  }

  private static <T> T any(T[] values, RandomGenerator random) {
    return values[random.nextInt(values.length)];
  }
}
