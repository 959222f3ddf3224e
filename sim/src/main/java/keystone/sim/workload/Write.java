package keystone.sim.workload;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import keystone.sim.workload.Graph.Account;
import keystone.sim.workload.Graph.Edge;
import org.jspecify.annotations.Nullable;

/**
 * A write transaction, as Cypher and as its effect on the {@link Graph}. Between them, they meet
 * every row of the conflict table.
 *
 * <p>Each also creates an {@code Op} vertex keyed by its number, if and only if it changes
 * anything. That ties a commit in the directory's log to its operation, even when the client never
 * heard back.
 */
public record Write(
    Kind kind, long number, long a, long b, String guest, long amount, @Nullable Claim claim) {
  public static final List<String> SCHEMA =
      List.of("Account", "Guest", "Op", "Desk", "Ticket", "Stub").stream()
          .map(label ->
              "CREATE CONSTRAINT IF NOT EXISTS FOR (n:" + label + ") REQUIRE n.id IS UNIQUE")
          .toList();

  /** Operations are numbered from here, far above any account. */
  public static final long FIRST_NUMBER = 1_000_000;

  /** An edge's time is its operation's number, and an expiry spares this many before its own. */
  public static final int KEPT_OPERATIONS = 60;

  static final int ACCOUNTS = 8;
  static final int SEATS = 12;
  static final List<String> GUESTS = List.of("ash", "birch", "cedar");

  private static final String RECORDED = " CREATE (:Op {id: $op, run: $run})";
  private static final String BOTH = "MATCH (a:Account {id: $a}), (b:Account {id: $b}) ";
  private static final String WITH_GUEST = "MATCH (a:Account {id: $a}), (g:Guest {id: $guest}) ";
  private static final String SEAT_NUMBER = "$amount % " + SEATS + " * [1, 1.0][$op % 2]";
  private static final String ANY_CHANGED = " WITH count(*) AS changed WHERE changed > 0";

  /** What a write does. One with several statements is an explicit transaction. */
  public enum Kind {
    OPEN_ACCOUNTS(
        "CREATE (:Member) WITH 1 AS one UNWIND range(0, "
            + (ACCOUNTS - 1)
            + ") AS id CREATE (:Account {id: id, balance: 0, mark: 0, flag: false})"
            + ANY_CHANGED
            + Claim.OPEN_DESKS
            + RECORDED),
    TRANSFER(
        BOTH
            + "SET a.balance = a.balance - $amount, b.balance = b.balance + $amount CREATE (a)-[:PAID {op: $op, touches: 0}]->(b)"
            + RECORDED),
    TRANSFER_IN_STEPS(
        "MATCH (a:Account {id: $a}) SET a.balance = a.balance - $amount",
        "MATCH (b:Account {id: $b}) SET b.balance = b.balance + $amount",
        BOTH + "CREATE (a)-[:PAID {op: $op, touches: 0}]->(b)" + RECORDED),
    PAY(BOTH + "CREATE (a)-[:PAID {op: $op, touches: 0}]->(b)" + RECORDED),
    LOOK_AND_PAY(
        BOTH
            + "WITH a, b, [b.balance, COUNT { (a)-[:PAID]->(b) }] AS saw CREATE (a)-[:PAID {op: $op, touches: 0}]->(b)"
            + RECORDED
            + " RETURN saw"),
    /** Reads only the pair's edges, so that nothing else keeps it from being short (W11). */
    COUNT_AND_PAY(
        BOTH
            + "WITH a, b, COUNT { (a)-[:PAID]->(b) } AS saw CREATE (a)-[:PAID {op: $op, touches: 0}]->(b)"
            + RECORDED
            + " RETURN saw"),
    MARK(
        "MATCH (a:Account {id: $a}) SET a.mark = $op, a.memo = 'Mark ' + ['even', 'odd'][$op % 2], a.at = point({x: $op % 2, y: 0})"
            + RECORDED),
    FLAG(
        "MATCH (a:Account {id: $a}) SET a.flag = [false, false, true, null][$amount % 4]"
            + RECORDED),
    TOUCH(
        "MATCH (:Account {id: $a})-[e:PAID {op: $amount}]->() SET e.touches = e.touches + 1, e.at = point({x: e.op % 2, y: 0}), e.memo = 'touched'"
            + RECORDED),
    UNPAY("MATCH (:Account {id: $b})<-[e:PAID {op: $amount}]-() DELETE e" + RECORDED),
    ARRIVE(
        "MERGE (g:Guest {id: $guest}) ON CREATE SET g.op = $op WITH g WHERE g.op = $op" + RECORDED),
    TIP(WITH_GUEST + "CREATE (a)-[:TIPPED {op: $op, touches: 0}]->(g)" + RECORDED),
    LINK(
        WITH_GUEST
            + "MERGE (a)-[e:LINKED]->(g) ON CREATE SET e.op = $op, e.touches = 0 WITH e WHERE e.op = $op"
            + RECORDED),
    LEAVE("MATCH (g:Guest {id: $guest}) DETACH DELETE g" + RECORDED),
    // These contend for a few values, which a constraint on the second label may keep unique.
    SEAT("MATCH (g:Guest {id: $guest}) SET g.seat = " + SEAT_NUMBER + RECORDED),
    ENROL("MATCH (g:Guest {id: $guest}) SET g:Member" + RECORDED),
    SEAT_ACCOUNT("MATCH (a:Account {id: $a}) SET a:Member, a.seat = " + SEAT_NUMBER + RECORDED),
    EXPEL("MATCH (a:Account {id: $a}) REMOVE a:Member" + RECORDED),
    /** Its {@link Claim} gives the statements. */
    CLAIM,
    // These come in rushes on one account, and so run in groups (W40).
    DEBIT(
        BOTH
            + "WHERE a.balance >= $amount SET a.balance = a.balance - $amount, b.balance = b.balance + $amount"
            + RECORDED
            + " RETURN a.balance"),
    /** Reads a row that it does not write (W41). */
    FEE(
        BOTH
            + "WITH a, b, [a.balance, b.balance] AS saw SET a.balance = a.balance - $amount CREATE (a)-[:RUSHED {op: $op, touches: 0}]->(b)"
            + RECORDED
            + " RETURN saw"),
    /** A transfer, whose edge only the questions about all types read. */
    CREDIT(
        BOTH
            + "SET a.balance = a.balance - $amount, b.balance = b.balance + $amount CREATE (a)-[:RUSHED {op: $op, touches: 0}]->(b)"
            + RECORDED),
    // These are changes of the catalog, and no transactions.
    EXPIRE_TIPS("CALL keystone.expireBefore('TIPPED', 'op', $op - " + KEPT_OPERATIONS + ")"),
    EXPIRE_LINKS(
        "CALL keystone.expireBefore('LINKED', 'op', $op - "
            + KEPT_OPERATIONS
            + ", {dropLateEdges: true})");

    private final String script;

    Kind(String... statements) {
      this.script = String.join(";", statements);
    }
  }

  static Write openAccounts(long number) {
    return new Write(Kind.OPEN_ACCOUNTS, number, 0, 0, "", 0, null);
  }

  static Write expiry(long number, boolean ofTips) {
    return new Write(ofTips ? Kind.EXPIRE_TIPS : Kind.EXPIRE_LINKS, number, 0, 0, "", 0, null);
  }

  static Write claim(long number, Claim claim) {
    return new Write(Kind.CLAIM, number, 0, 0, "", 0, claim);
  }

  /**
   * Draws a write. One that changes or counts edges aims at a recent payment, whose number is its
   * amount.
   */
  static Write draw(long number, List<Write> payments, RandomGenerator random) {
    Kind kind = Kind.values()[random.nextInt(1, Kind.CLAIM.ordinal())];
    if ((kind == Kind.TOUCH || kind == Kind.UNPAY || kind == Kind.COUNT_AND_PAY)
        && !payments.isEmpty()) {
      Write payment =
          payments.get(random.nextInt(Math.max(0, payments.size() - 4), payments.size()));
      return new Write(kind, number, payment.a, payment.b, "", payment.number, null);
    }
    long a = random.nextInt(ACCOUNTS);
    long b = (a + random.nextInt(kind == Kind.TRANSFER ? 1 : 0, ACCOUNTS)) % ACCOUNTS;
    return new Write(
        kind,
        number,
        a,
        b,
        GUESTS.get(random.nextInt(GUESTS.size())),
        random.nextInt(1, 100),
        null);
  }

  /** Draws one that updates the first account, and keeps its balance near the limit of a debit. */
  static Write drawForRush(long number, RandomGenerator random) {
    long other = random.nextInt(1, ACCOUNTS);
    long amount = random.nextInt(1, 100);
    return switch (random.nextInt(5)) {
      case 0 -> new Write(Kind.FEE, number, 0, other, "", amount, null);
      case 1, 2 -> new Write(Kind.DEBIT, number, 0, other, "", amount, null);
      default -> new Write(Kind.CREDIT, number, other, 0, "", amount, null);
    };
  }

  boolean isPayment() {
    return kind == Kind.TRANSFER
        || kind == Kind.TRANSFER_IN_STEPS
        || kind == Kind.PAY
        || kind == Kind.LOOK_AND_PAY
        || kind == Kind.COUNT_AND_PAY;
  }

  List<String> statements() {
    return claim != null ? claim.statements(RECORDED) : List.of(kind.script.split(";", -1));
  }

  Map<String, Object> parameters() {
    if (claim != null) {
      return Map.of(
          "op", number, "serial", claim.serial(), "low", claim.low(), "high", claim.high());
    }
    return Map.of("op", number, "a", a, "b", b, "guest", guest, "amount", amount);
  }

  /** Applies the write at its place in the commit order, and fails if it had no right to commit. */
  public void applyTo(Graph graph) {
    switch (kind) {
      case OPEN_ACCOUNTS -> {
        for (long id = 0; id < ACCOUNTS; id++) {
          require(graph.accounts.put(id, new Account(0, 0)) == null, "the account existed");
        }
      }
      case TRANSFER, TRANSFER_IN_STEPS -> {
        credit(graph, a, -amount);
        credit(graph, b, amount);
        graph.add(new Edge("PAID", a, b, number, 0));
      }
      case DEBIT -> {
        require(graph.account(a).balance() >= amount, "the balance was too low");
        credit(graph, a, -amount);
        credit(graph, b, amount);
      }
      case FEE -> {
        credit(graph, a, -amount);
        graph.add(new Edge("RUSHED", a, b, number, 0));
      }
      case CREDIT -> {
        credit(graph, a, -amount);
        credit(graph, b, amount);
        graph.add(new Edge("RUSHED", a, b, number, 0));
      }
      case PAY, LOOK_AND_PAY, COUNT_AND_PAY -> graph.add(new Edge("PAID", a, b, number, 0));
      case MARK -> graph.accounts.put(a, new Account(graph.account(a).balance(), number));
      case FLAG -> graph.flags.put(a, amount % 4 == 3 ? null : amount % 4 == 2);
      case TOUCH -> {
        Edge edge =
            graph.edges.computeIfPresent(
                amount, (_, old) -> new Edge("PAID", a, b, amount, old.touches() + 1));
        require(edge != null, "its edge had been deleted");
      }
      case UNPAY -> require(graph.edges.remove(amount) != null, "its edge had been deleted");
      case ARRIVE -> require(graph.guestsBornBy.put(guest, number) == null, "the guest existed");
      case TIP -> graph.add(new Edge("TIPPED", a, guest, number, 0));
      case LINK -> {
        require(edges(graph, "LINKED", guest) == 0, "the link existed");
        graph.add(new Edge("LINKED", a, guest, number, 0));
      }
      case SEAT, ENROL -> {
        require(graph.guestsBornBy.containsKey(guest), "the guest had left");
        if (kind == Kind.SEAT) {
          graph.seats.put(guest, amount % SEATS);
        } else {
          graph.members.add(guest);
        }
      }
      case SEAT_ACCOUNT -> {
        graph.seats.put(a, amount % SEATS);
        graph.members.add(a);
      }
      case EXPEL -> graph.members.remove(a);
      case EXPIRE_TIPS -> graph.expire("TIPPED", number - KEPT_OPERATIONS);
      case EXPIRE_LINKS -> graph.expire("LINKED", number - KEPT_OPERATIONS);
      case CLAIM -> requireNonNull(claim).applyTo(graph);
      case LEAVE -> {
        require(graph.guestsBornBy.remove(guest) != null, "the guest had left");
        graph.edges.values().removeIf(edge -> edge.to().equals(guest));
        graph.seats.remove(guest);
        graph.members.remove(guest);
      }
    }
  }

  /** Whether, had it read that graph, it would have given a member the seat of another. */
  public boolean couldClash(Graph graph) {
    return switch (kind) {
      case SEAT -> graph.members.contains(guest) && graph.isTaken(amount % SEATS, guest);
      case ENROL -> graph.isTaken(graph.seats.getOrDefault(guest, -1L), guest);
      case SEAT_ACCOUNT -> graph.isTaken(amount % SEATS, a);
      default -> false;
    };
  }

  /** Whether its client could have been told this, had it read that graph. */
  public boolean couldReply(Graph graph, boolean changed, String saw) {
    boolean guestIsIn = graph.guestsBornBy.containsKey(guest);
    return switch (kind) {
      case LOOK_AND_PAY ->
          saw.equals(List.of(graph.account(b).balance(), edges(graph, "PAID", b)).toString());
      case COUNT_AND_PAY -> saw.equals(Integer.toString(edges(graph, "PAID", b)));
      case DEBIT -> {
        long left = graph.account(a).balance() - amount;
        yield changed ? left >= 0 && saw.equals(Long.toString(left)) : left < 0;
      }
      case FEE ->
          saw.equals(List.of(graph.account(a).balance(), graph.account(b).balance()).toString());
      case TOUCH, UNPAY -> changed == graph.edges.containsKey(amount);
      case ARRIVE -> changed != guestIsIn;
      case TIP, LEAVE, SEAT, ENROL -> changed == guestIsIn;
      case LINK -> changed == (guestIsIn && edges(graph, "LINKED", guest) == 0);
      default -> changed;
    };
  }

  private static void credit(Graph graph, long id, long amount) {
    graph.accounts.put(
        id, new Account(graph.account(id).balance() + amount, graph.account(id).mark()));
  }

  private int edges(Graph graph, String type, Object to) {
    return graph.edges(e -> e.type().equals(type) && e.from() == a && e.to().equals(to)).size();
  }

  private void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new AssertionError(this + " committed, but " + otherwise);
    }
  }
}
