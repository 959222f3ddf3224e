package keystone.sim.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.CommonValue;
import keystone.model.catalog.Isolation;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.records.IdempotencyKey;
import keystone.proxy.system.Administration;
import keystone.proxy.transaction.Database;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.query.PreparedStatement;
import keystone.query.result.Counter;
import keystone.query.result.RowSink;
import keystone.runtime.Fiber;
import org.jspecify.annotations.Nullable;

/**
 * Runs transactions on a fiber of a proxy, and records them. Methods say whether they succeeded.
 */
public record Client(Database database, History history, RandomGenerator random) {
  private static final RowSink IGNORE = _ -> {};
  private static final int WRITES_PER_EXPIRY = 25;
  private static final long USUAL_PAUSE_NANOS = MILLISECONDS.toNanos(5);
  private static final long LONG_PAUSE_NANOS = MILLISECONDS.toNanos(1500);

  /** Declares the keys and opens the accounts. Call it before any fault. */
  public boolean setUp() {
    for (String statement :
        Stream.concat(Write.SCHEMA.stream(), Handles.SCHEMA.stream()).toList()) {
      try (Transaction transaction = database.begin(TransactionOptions.DEFAULT)) {
        transaction.runAndCommit(transaction.prepare(statement), Map.of(), IGNORE);
      }
    }
    return administer(Index.FLAG.create())
        && administer(Index.MEMOS.create())
        && write(history.openAccounts());
  }

  public boolean writeAnything() {
    if (random.nextInt(WRITES_PER_EXPIRY) == 0) {
      Write expiry = history.drawExpiry(random);
      return random.nextInt(4) == 0
          ? rollBack(expiry)
          : administer(expiry.statements().getFirst(), new HashMap<>(expiry.parameters()));
    }
    return write(history.drawWrite(random));
  }

  /**
   * Some writes of one account, to be started together. Some give up early, and some come twice
   * under an idempotency key.
   */
  public List<Runnable> drawRush() {
    List<Runnable> rush = new ArrayList<>();
    for (int left = random.nextInt(3, 9); left > 0; left--) {
      Write write = history.drawForRush(random);
      long timeoutMillis =
          random.nextInt(4) == 0 ? random.nextInt(1, 60) : TransactionOptions.DEFAULT_TIMEOUT;
      Map<String, String> metadata =
          write.kind() != Write.Kind.DEBIT && random.nextInt(3) == 0
              ? Map.of(IdempotencyKey.METADATA_NAME, "op " + write.number())
              : Map.of();
      TransactionOptions options = new TransactionOptions(false, timeoutMillis, metadata);
      rush.addAll(Collections.nCopies(1 + metadata.size(), () -> write(write, options, true)));
    }
    return rush;
  }

  /** Creates an index or, less often, drops one. */
  public boolean changeAnyIndex() {
    Index index = Index.values()[random.nextInt(Index.values().length)];
    return administer(
        random.nextInt(4) == 0 && index.mayBeDropped() ? index.drop() : index.create());
  }

  /**
   * Gives the index of flags a common value afresh, be it common or not. Eight accounts are too few
   * for a proxy to find one, and would soon all be in its filter.
   */
  public boolean declareCommonFlag() {
    CommonValue common = new CommonValue(random.nextInt(8) == 0 ? null : false);
    try (Administration administration = ((ProxyLoop) database).administer()) {
      for (var index : administration.catalog().indexes()) {
        if (index.name().equals(Index.FLAG.name())) {
          administration.setCommonValue(index.id(), null);
          administration.setCommonValue(index.id(), common);
        }
      }
      return true;
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.OUTCOME_UNKNOWN) {
        requireExcusable(e, common);
      }
      return false;
    }
  }

  /** Creates the indexes that are missing, and waits until all are ready. */
  public boolean buildAllIndexes() {
    return Arrays.stream(Index.values()).allMatch(index -> administer(index.create()))
        && administer(Index.AWAIT_ALL);
  }

  public boolean askAnything() {
    Question[] all = Question.values();
    return ask(random.ints(random.nextInt(1, 4), 0, all.length).mapToObj(i -> all[i]).toList());
  }

  /** Asks one question, which need not wait for a version (T7). */
  public boolean askOne() {
    return ask(List.of(Question.values()[random.nextInt(Question.values().length)]));
  }

  public boolean askEverything() {
    return ask(List.of(Question.values()));
  }

  boolean administer(String statement) {
    return administer(statement, Map.of());
  }

  private boolean administer(String statement, Map<String, @Nullable Object> parameters) {
    try (Transaction transaction = database.begin(TransactionOptions.DEFAULT)) {
      transaction.runAndCommit(transaction.prepare(statement), parameters, IGNORE);
      return true;
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.OUTCOME_UNKNOWN) {
        requireExcusable(e, statement);
      }
      return false;
    }
  }

  private boolean rollBack(Write write) {
    history.denied().put(write.number(), "that it was rolled back");
    try (Transaction transaction = database.begin(TransactionOptions.DEFAULT)) {
      transaction.run(
          transaction.prepare(write.statements().getFirst()),
          new HashMap<>(write.parameters()),
          IGNORE);
    } catch (KeystoneException e) {
      requireExcusable(e, write);
    }
    return false;
  }

  private boolean write(Write write) {
    return write(
        write, TransactionOptions.DEFAULT, write.statements().size() == 1 && random.nextInt(3) > 0);
  }

  private boolean write(Write write, TransactionOptions options, boolean autoCommit) {
    List<String> statements = write.statements();
    Map<String, @Nullable Object> parameters = new HashMap<>(write.parameters());
    parameters.put("run", null);
    long floor = history.newestVersionSeen();
    try (Transaction transaction = database.begin(withIsolationOf(write, options))) {
      long created = 0;
      RowSink sink = row -> parameters.put("saw", row[0]);
      if (autoCommit) {
        PreparedStatement statement =
            new NumberedStatement(transaction.prepare(statements.getFirst()), history::nextRun);
        created =
            transaction
                .runAndCommit(statement, new HashMap<>(parameters), sink)
                .counters()
                .getOrDefault(Counter.NODES_CREATED, 0L);
      } else {
        for (String statement : statements) {
          created +=
              transaction
                  .run(transaction.prepare(statement), new HashMap<>(parameters), sink)
                  .counters()
                  .getOrDefault(Counter.NODES_CREATED, 0L);
          pause();
        }
        if (random.nextInt(20) == 0 && write.kind() != Write.Kind.OPEN_ACCOUNTS) {
          history.denied().put(write.number(), "that it was rolled back");
          return false;
        }
        transaction.commit();
      }
      saw(transaction.version(), floor, write);
      String saw = String.valueOf(parameters.get("saw"));
      history
          .replies()
          .add(new History.Reply(write, floor, transaction.version(), created > 0, saw));
      if (created > 0) {
        history.acknowledged().put(write.number(), transaction.version());
      } else {
        history.denied().put(write.number(), "that it changed nothing");
      }
      return true;
    } catch (KeystoneException e) {
      if (e.code() == ErrorCode.CONSTRAINT_VIOLATED && history.mayBeRefusedAsLate(write)) {
        history.denied().put(write.number(), e.getMessage());
      } else if (e.code() == ErrorCode.CONSTRAINT_VIOLATED) {
        history.clashes().add(new History.Clash(write, floor, history.newestVersionSeen()));
        history.denied().put(write.number(), e.getMessage());
      } else if (e.code() == ErrorCode.ALREADY_APPLIED) {
        history.foundApplied().add(write.number());
      } else if (e.code() != ErrorCode.OUTCOME_UNKNOWN) {
        if (!isTooEarly(e)) {
          requireExcusable(e, write);
        }
        // Under a key, the other copy may commit.
        if (options.metadata().isEmpty()) {
          history.denied().put(write.number(), e.code() + ": " + e.getMessage());
        }
      }
      return false;
    }
  }

  private TransactionOptions withIsolationOf(Write write, TransactionOptions options) {
    Map<String, @Nullable Object> metadata = new HashMap<>(options.metadata());
    if (history.isSerializable(write)) {
      metadata.put(Isolation.SETTING, "serializable");
    }
    return new TransactionOptions(false, options.timeoutMillis(), metadata);
  }

  /** Whether a serializable write was refused, since the upgrade was not finished. */
  static boolean isTooEarly(KeystoneException failure) {
    return Objects.equals(failure.getMessage(), Isolation.needsUpgrade().getMessage());
  }

  private boolean ask(List<Question> questions) {
    long floor = history.newestVersionSeen();
    try (Transaction transaction = database.begin(TransactionOptions.DEFAULT)) {
      List<List<String>> results = new ArrayList<>();
      boolean autoCommit = questions.size() == 1 && random.nextBoolean();
      for (Question question : questions) {
        List<String> rows = new ArrayList<>();
        PreparedStatement statement = transaction.prepare(question.cypher);
        RowSink sink = row -> rows.add(Arrays.toString(row));
        if (autoCommit) {
          transaction.runAndCommit(statement, new HashMap<>(Question.PARAMETERS), sink);
        } else {
          transaction.run(statement, new HashMap<>(Question.PARAMETERS), sink);
          pause();
        }
        results.add(rows.stream().sorted().toList());
      }
      if (!autoCommit) {
        transaction.commit();
      }
      long version = transaction.version();
      if (questions.size() == 1 && version < floor) {
        // An older snapshot will do, if the answer was still the same when the question began.
        history.answers().add(new History.Answer(questions.getFirst(), floor, results.getFirst()));
      } else {
        saw(version, floor, questions);
      }
      for (int i = 0; i < questions.size(); i++) {
        history.answers().add(new History.Answer(questions.get(i), version, results.get(i)));
      }
      return true;
    } catch (KeystoneException e) {
      requireExcusable(e, questions);
      return false;
    }
  }

  private void saw(long version, long floor, Object what) {
    if (version < floor) {
      throw new AssertionError(
          what
              + " ran at version "
              + version
              + ", though "
              + floor
              + " had been seen before it began");
    }
    history.sawVersion(version);
  }

  /** Now and then a long one, so that snapshots outlive flushes, moves and failovers. */
  void pause() {
    Fiber.sleep(random.nextLong(random.nextInt(25) == 0 ? LONG_PAUSE_NANOS : USUAL_PAUSE_NANOS));
  }

  static void requireExcusable(KeystoneException failure, Object what) {
    if (!failure.code().isTransient() && failure.code() != ErrorCode.TIMED_OUT) {
      throw new AssertionError(what + " failed with an error that is not retryable", failure);
    }
  }
}
