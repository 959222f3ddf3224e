package keystone.verify.load;

import java.net.ConnectException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import keystone.verify.record.Badge;
import keystone.verify.record.Claim;
import keystone.verify.record.Duty;
import keystone.verify.record.Event;
import keystone.verify.record.Event.Outcome;
import keystone.verify.record.Event.Step;
import keystone.verify.record.Gauges;
import keystone.verify.record.Layout;
import keystone.verify.record.Operation;
import keystone.verify.record.Parcel;
import keystone.verify.record.Write;
import org.neo4j.driver.AccessMode;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Result;
import org.neo4j.driver.Session;
import org.neo4j.driver.SessionConfig;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.Value;
import org.neo4j.driver.exceptions.Neo4jException;
import org.neo4j.driver.summary.Plan;

/** Carries out one operation through the official driver, once, and says what became of it. */
final class Exchange {
  /** Receipts are padded, so that memory fills and flushes come every few seconds. */
  private static final int PAD_BYTES = 120;

  private final String suffix;
  private final CountDownLatch hurry;
  private final Map<Step, List<List<Long>>> results = new EnumMap<>(Step.class);
  private final Map<String, Object> parameters = new HashMap<>();
  private TransactionConfig config = TransactionConfig.empty();
  private boolean askedToCommit;

  /** A long read stops waiting when the latch opens. */
  Exchange(String suffix, CountDownLatch hurry) {
    this.hurry = hurry;
    this.suffix = suffix;
  }

  Event.Reply run(long id, Driver driver, Operation operation) {
    AccessMode mode = operation instanceof Operation.Audit ? AccessMode.READ : AccessMode.WRITE;
    SessionConfig.Builder settings = SessionConfig.builder().withDatabase("keystone");
    try (Session session = driver.session(settings.withDefaultAccessMode(mode).build())) {
      switch (operation) {
        case Write write -> write(session, write);
        case Claim claim -> claim(session, claim);
        case Badge badge -> onBadges(session, badge);
        case Parcel parcel -> onParcels(session, parcel);
        case Duty duty -> onDuties(session, duty);
        case Operation.Repeat repeat -> write(session, repeat.write());
        case Operation.Read read -> read(session, read);
        case Operation.Turn turn -> {
          parameters.put("gauges", Gauges.keys(List.of(turn.bank())));
          results.put(Step.GAUGES, autoCommit(session, Statements.TURN));
        }
        case Operation.Audit audit -> audit(session, audit);
        case Operation.Census _ -> compare(session, Statements.MEMBERS, Statements.MEMBERS_BY_SCAN);
        case Operation.Lookup lookup -> lookup(session, lookup);
        case Operation.Schema schema -> autoCommit(session, Statements.schema(schema));
        case Operation.OpenLot open -> onLot(session, open.lot(), Statements.OPEN_LOT);
        case Operation.DropLot drop -> onLot(session, drop.lot(), Statements.DROP_LOT);
        case Operation.Stock stock -> {
          parameters.put("lots", stock.lots());
          results.put(Step.STOCK, autoCommit(session, Statements.STOCK));
        }
        case Operation.Lease lease -> {
          parameters.put("serial", lease.serial());
          autoCommit(session, LeaseStatements.LEASE);
        }
        case Operation.Expire expire -> {
          parameters.put("before", expire.before());
          autoCommit(session, LeaseStatements.EXPIRE);
        }
        case Operation.ListLeases _ ->
            results.put(Step.LEASES, autoCommit(session, LeaseStatements.LIST));
        case Operation.Import _ -> throw new AssertionError("an import is no transaction");
      }
      return new Event.Reply(id, askedToCommit ? Outcome.DONE : Outcome.NOT_APPLIED, "", results);
    } catch (RuntimeException e) {
      String code =
          e instanceof Neo4jException failure && failure.code().startsWith("Neo.")
              ? failure.code()
              : e.getClass().getSimpleName();
      boolean refused =
          !askedToCommit
              || code.startsWith("Neo.TransientError.")
              || code.equals(Badge.VIOLATED)
              || neverConnected(e);
      return new Event.Reply(
          id,
          refused ? Outcome.NOT_APPLIED : Outcome.UNKNOWN,
          code + ": " + e.getMessage(),
          results);
    }
  }

  private static boolean neverConnected(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof ConnectException || (cause != null && neverConnected(cause));
  }

  private void write(Session session, Write write) {
    bind(write);
    if (write.mode() == Write.Mode.KEYED) {
      String key = write.group() + "." + write.number() + suffix;
      config = TransactionConfig.builder().withMetadata(Map.of("idempotencyKey", key)).build();
    }
    String statement = Statements.write(write);
    switch (write.mode()) {
      case AUTO_COMMIT, KEYED -> results.put(Step.SAW, autoCommit(session, statement));
      case EXPLICIT ->
          explicit(
              session,
              tx -> {
                boolean computed = write.kind() == Write.Kind.APPEND && computeLists(tx, write);
                results.put(Step.SAW, rows(tx, computed ? Statements.PUT_LISTS : statement));
              });
      case OBSERVED ->
          explicit(
              session,
              tx -> {
                results.put(Step.VIEW, rows(tx, Statements.VIEW));
                results.put(Step.SAW, rows(tx, statement));
                results.put(Step.VIEW_AFTER, rows(tx, Statements.VIEW));
              });
      case ROLLED_BACK -> {
        try (Transaction tx = session.beginTransaction()) {
          results.put(Step.SAW, rows(tx, statement));
          tx.rollback();
        }
      }
    }
  }

  private void claim(Session session, Claim claim) {
    parameters.putAll(ClaimStatements.parameters(claim));
    List<String> statements = ClaimStatements.of(claim);
    if (statements.size() == 1) {
      results.put(Step.SAW, autoCommit(session, statements.getFirst()));
      return;
    }
    explicit(
        session,
        tx -> {
          List<List<Long>> saw = new ArrayList<>();
          statements.forEach(statement -> saw.addAll(rows(tx, statement)));
          results.put(Step.SAW, saw);
        });
  }

  private void onBadges(Session session, Badge operation) {
    switch (operation) {
      case Badge.IssueBadge issue -> {
        parameters.putAll(Map.of("serial", issue.serial(), "badge", issue.badge()));
        results.put(Step.SAW, autoCommit(session, BadgeStatements.ISSUES.get(issue.way())));
      }
      case Badge.RetireBadge retire -> {
        parameters.put("badge", retire.badge());
        autoCommit(session, BadgeStatements.RETIREMENTS.get(retire.way()));
      }
      case Badge.ThinBadges _ -> autoCommit(session, BadgeStatements.THIN);
      case Badge.ConstrainBadges change -> autoCommit(session, BadgeStatements.of(change));
      case Badge.InspectBadges inspect -> {
        parameters.putAll(Map.of("from", inspect.from(), "to", inspect.to()));
        explicit(
            session,
            tx -> {
              results.put(Step.SOUGHT, rows(tx, BadgeStatements.SOUGHT));
              results.put(Step.SCANNED, rows(tx, BadgeStatements.SCANNED));
              results.put(Step.ENTRIES, rows(tx, BadgeStatements.ENTRIES));
            });
      }
    }
  }

  private void onParcels(Session session, Parcel operation) {
    switch (operation) {
      case Parcel.SendParcel send -> {
        parameters.put("serial", send.serial());
        explicit(
            session,
            tx -> {
              ParcelStatements.of(send).forEach(statement -> rows(tx, statement));
              hold(send.heldSeconds());
            });
      }
      case Parcel.Reform reform -> {
        parameters.put("turn", reform.turn());
        autoCommit(session, ParcelStatements.of(reform));
      }
      case Parcel.Retain retain -> {
        parameters.put("days", retain.days());
        autoCommit(session, ParcelStatements.RETAIN);
      }
      case Parcel.TraceParcels trace -> {
        parameters.putAll(Map.of("from", trace.from(), "to", trace.to()));
        compare(session, ParcelStatements.SOUGHT, ParcelStatements.SCANNED);
      }
    }
  }

  private void onDuties(Session session, Duty operation) {
    parameters.putAll(Roster.parameters(operation));
    config = TransactionConfig.builder().withMetadata(Map.of("isolation", "serializable")).build();
    switch (operation) {
      case Duty.InspectShift _ -> results.put(Step.SAW, autoCommit(session, Roster.INSPECT));
      case Duty.AddDuty add when add.inSteps() ->
          explicit(
              session,
              tx -> {
                parameters.put("saw", rows(tx, Roster.listing(add) + " RETURN saw").getFirst());
                rows(tx, "WITH $saw AS saw" + Roster.adding(add));
              });
      case Duty.AddDuty add -> autoCommit(session, Roster.listing(add) + Roster.adding(add));
    }
  }

  private void onLot(Session session, int lot, String statement) {
    parameters.put("lot", lot);
    autoCommit(session, statement);
  }

  private boolean computeLists(Transaction tx, Write write) {
    List<List<Long>> lists = rows(tx, Statements.GET_LISTS);
    if (lists.size() != 2) {
      return false;
    }
    lists.forEach(list -> list.add((long) write.number()));
    parameters.put("listA", lists.getFirst());
    parameters.put("listB", lists.getLast());
    return true;
  }

  private void read(Session session, Operation.Read read) {
    bindKeys(read.groups());
    if (read.form() == Operation.Read.Form.AUTO_COMMIT) {
      results.put(Step.VIEW, autoCommit(session, Statements.VIEW));
      return;
    }
    List<String> parts =
        read.form() == Operation.Read.Form.ALONE ? List.of(Statements.VIEW) : Statements.VIEW_PARTS;
    explicit(
        session,
        tx -> {
          List<List<Long>> view = new ArrayList<>();
          parts.forEach(part -> view.addAll(rows(tx, part)));
          results.put(Step.VIEW, view);
        });
  }

  private void audit(Session session, Operation.Audit audit) {
    bindKeys(audit.groups());
    parameters.put("gauges", Gauges.keys(audit.banks()));
    if (audit.groups().isEmpty()) {
      results.put(Step.GAUGES, autoCommit(session, Statements.READINGS));
      return;
    }
    explicit(
        session,
        tx -> {
          results.put(Step.GAUGES, rows(tx, Statements.READINGS));
          results.put(Step.VIEW, rows(tx, Statements.VIEW));
          if (audit.way() == Operation.Audit.Way.HELD) {
            hold(audit.seconds());
            results.put(Step.GAUGES_AFTER, rows(tx, Statements.READINGS));
            results.put(Step.VIEW_AFTER, rows(tx, Statements.VIEW));
          }
        });
  }

  private void hold(int seconds) {
    try {
      var _ = hurry.await(seconds, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void lookup(Session session, Operation.Lookup lookup) {
    parameters.put("tag", lookup.tag());
    String sought = Statements.lookup(lookup, false);
    String explain = "EXPLAIN " + sought.replace("#", suffix);
    if (usesIndex(session.run(explain, parameters).consume().plan())) {
      results.put(Step.INDEX_PLANNED, List.of(List.of(1L)));
    }
    compare(session, sought, Statements.lookup(lookup, true));
  }

  private static boolean usesIndex(Plan plan) {
    return plan.operatorType().contains("Index")
        || plan.children().stream().anyMatch(Exchange::usesIndex);
  }

  private void compare(Session session, String sought, String scanned) {
    explicit(
        session,
        tx -> {
          results.put(Step.SOUGHT, rows(tx, sought));
          results.put(Step.SCANNED, rows(tx, scanned));
        });
  }

  private List<List<Long>> autoCommit(Session session, String statement) {
    askedToCommit = true;
    return rows(session.run(statement.replace("#", suffix), parameters, config));
  }

  private void explicit(Session session, Consumer<Transaction> work) {
    try (Transaction tx = session.beginTransaction(config)) {
      work.accept(tx);
      askedToCommit = true;
      tx.commit();
    }
  }

  private List<List<Long>> rows(Transaction tx, String statement) {
    return rows(tx.run(statement.replace("#", suffix), parameters));
  }

  /** Returns only once the server has marked the result complete. */
  private static List<List<Long>> rows(Result result) {
    return result.list(row -> numbers(row.get(0)));
  }

  /** Whatever is not a list of integers becomes -1, which no check accepts. */
  private static List<Long> numbers(Value row) {
    List<Long> numbers = new ArrayList<>();
    for (Object field : row.asObject() instanceof List<?> list ? list : List.of(-1L)) {
      numbers.add(field instanceof Long number ? number : -1L);
    }
    return numbers;
  }

  private void bind(Write write) {
    int group = write.group();
    byte[] pad = new byte[PAD_BYTES];
    new SplittableRandom(Layout.key(group, 0) << 6 | write.number()).nextBytes(pad);
    parameters.put("pad", Base64.getEncoder().encodeToString(pad));
    parameters.put("home", Layout.key(group, write.a() % Layout.PERMANENT));
    parameters.put("a", Layout.key(group, write.a()));
    parameters.put("b", Layout.key(group, write.b()));
    parameters.put("op", write.number());
    parameters.put("target", write.target());
    parameters.put("tag", Layout.tag(group, write.number()));
    bindKeys(List.of(group));
  }

  private void bindKeys(List<Integer> groups) {
    List<Long> keys = new ArrayList<>();
    for (int group : groups) {
      for (int slot = 0; slot < Layout.SLOTS; slot++) {
        keys.add(Layout.key(group, slot));
      }
    }
    parameters.put("keys", keys);
  }
}
