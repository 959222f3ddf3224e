package keystone.acceptance;

import static org.junit.jupiter.api.Assertions.assertAll;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import keystone.bench.system.Neo4jServer;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Result;
import org.neo4j.driver.Session;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.exceptions.Neo4jException;
import org.neo4j.driver.summary.SummaryCounters;

/** Keystone and Neo4j side by side, for tests that compare their answers. */
public final class Servers implements AutoCloseable {
  private static final int PARTITIONS = 16;
  private static final int ROWS_SHOWN = 4;
  private static final TransactionConfig PATIENCE =
      TransactionConfig.builder().withTimeout(Duration.ofMinutes(2)).build();

  private record Answer(
      List<String> columns, List<Integer> counters, List<List<@Nullable Object>> rows) {}

  private final Driver keystone;
  private final Driver neo4j;
  private final Consumer<List<String>> importer;
  private final List<AutoCloseable> resources;

  /** Wraps servers that are running. The importer runs {@code keystone import} with its flags. */
  public Servers(
      Driver keystone,
      Driver neo4j,
      Consumer<List<String>> importer,
      List<AutoCloseable> resources) {
    this.keystone = keystone;
    this.neo4j = neo4j;
    this.importer = importer;
    this.resources = resources;
  }

  /** Starts an empty Keystone cluster and an empty Neo4j. */
  public static Servers start() throws IOException {
    return start(Neo4jServer.Release.LATEST);
  }

  public static Servers start(Neo4jServer.Release release) throws IOException {
    List<AutoCloseable> resources = new ArrayList<>();
    try {
      Scratch folder = opened(resources, new Scratch());
      Neo4jServer peer = opened(resources, Neo4jServer.start(release, folder.path()));
      Driver neo4j = opened(resources, GraphDatabase.driver(peer.uri(), AuthTokens.none()));
      TestCluster cluster = opened(resources, TestCluster.start(PARTITIONS));
      return new Servers(
          cluster.driver(),
          neo4j,
          flags -> cluster.run("import", flags.toArray()).succeeded(),
          resources);
    } catch (IOException | RuntimeException | AssertionError e) {
      closeAll(resources);
      throw e;
    }
  }

  public Driver keystone() {
    return keystone;
  }

  public Driver neo4j() {
    return neo4j;
  }

  public void importIntoKeystone(List<String> flags) {
    importer.accept(flags);
  }

  public void onBoth(String statement) {
    answer(keystone, statement, Map.of(), true);
    onNeo4j(statement, Map.of());
  }

  /** Runs a statement on Neo4j alone, and returns its rows. */
  public List<List<@Nullable Object>> onNeo4j(
      String statement, Map<String, ? extends @Nullable Object> parameters) {
    return answer(neo4j, statement, parameters, true).rows();
  }

  /** Runs a statement on both, and describes any difference. A failure on either side is one. */
  public Optional<String> difference(
      String statement, Map<String, ? extends @Nullable Object> parameters, boolean ordered) {
    return askKeystone(statement, parameters, ordered).differenceFromNeo4j(statement);
  }

  /** As {@link #difference}, but both may refuse it for a constraint, with the same code. */
  public Optional<String> differenceInAnswerOrRefusal(String statement) {
    return answerOrRefusal(statement, ".Schema.Constraint").differenceFromNeo4j(statement);
  }

  /** As {@link #difference}, but both may refuse the statement's values, with any code. */
  public Optional<String> differenceInValue(
      String statement, Map<String, ? extends @Nullable Object> parameters) {
    return answerOrRefusal(statement, parameters, ".ClientError.Statement.", _ -> "refused")
        .differenceFromNeo4j(statement);
  }

  /** A refusal counts as an answer, if its code contains a text. */
  public Reply answerOrRefusal(String statement, String allowed) {
    return answerOrRefusal(statement, Map.of(), allowed, Neo4jException::code);
  }

  private Reply answerOrRefusal(
      String statement,
      Map<String, ? extends @Nullable Object> parameters,
      String allowed,
      Function<Neo4jException, String> compared) {
    return reply(
        statement,
        parameters,
        (driver, text) -> {
          try {
            return answer(driver, text, parameters, false);
          } catch (Neo4jException e) {
            if (!e.code().contains(allowed)) {
              throw e;
            }
            return new Answer(List.of(compared.apply(e)), List.of(), List.of());
          }
        });
  }

  /** Keystone's one answer to a statement. */
  public interface Reply {
    /** Runs the statement, or an equivalent one, on Neo4j, and describes any difference. */
    Optional<String> differenceFromNeo4j(String equivalent);

    /** The same on Keystone. */
    Optional<String> differenceFromKeystone(String equivalent);

    /** The same, for one in other words. The operator undoes them in its columns' names. */
    Optional<String> differenceFromRewording(String reworded, UnaryOperator<String> undo);
  }

  public Reply askKeystone(
      String statement, Map<String, ? extends @Nullable Object> parameters, boolean ordered) {
    return reply(
        statement, parameters, (driver, text) -> answer(driver, text, parameters, ordered));
  }

  /**
   * Runs a statement, then a query whose rows join its answer, and rolls their transaction back.
   */
  public Reply tryOnKeystone(
      String statement, Map<String, ? extends @Nullable Object> parameters, String query) {
    return reply(
        statement,
        parameters,
        (driver, text) -> {
          try (Session session = driver.session();
              Transaction transaction = session.beginTransaction(PATIENCE)) {
            Answer own =
                answer(transaction.run("CYPHER 25 " + text, new HashMap<>(parameters)), false);
            Answer after = answer(transaction.run(query), false);
            return new Answer(
                own.columns(),
                own.counters(),
                Stream.concat(own.rows().stream(), after.rows().stream()).toList());
          }
        });
  }

  private Reply reply(
      String statement,
      Map<String, ? extends @Nullable Object> parameters,
      BiFunction<Driver, String, Answer> ask) {
    Object actual = outcome(() -> ask.apply(keystone, statement));
    return new Reply() {
      @Override
      public Optional<String> differenceFromNeo4j(String equivalent) {
        return difference("Neo4j:   ", outcome(() -> ask.apply(neo4j, equivalent)));
      }

      @Override
      public Optional<String> differenceFromKeystone(String equivalent) {
        return difference(
            equivalent.replace(statement, "...:"), outcome(() -> ask.apply(keystone, equivalent)));
      }

      @Override
      public Optional<String> differenceFromRewording(String reworded, UnaryOperator<String> undo) {
        Object other = outcome(() -> ask.apply(keystone, reworded));
        return difference(
            reworded + ":",
            other instanceof Answer(var columns, var counters, var rows)
                ? new Answer(columns.stream().map(undo).toList(), counters, rows)
                : other);
      }

      private Optional<String> difference(String source, Object expected) {
        if (expected instanceof Answer && expected.equals(actual)) {
          return Optional.empty();
        }
        return Optional.of(
            "%s %s%n  %s %s%n  Keystone: %s"
                .formatted(
                    statement,
                    parameters,
                    source,
                    describe(expected, actual),
                    describe(actual, expected)));
      }
    };
  }

  private static Object outcome(Supplier<Answer> answer) {
    try {
      return answer.get();
    } catch (Neo4jException e) {
      return e.code() + ": " + e.getMessage();
    }
  }

  private static Answer answer(
      Driver driver,
      String statement,
      Map<String, ? extends @Nullable Object> parameters,
      boolean ordered) {
    try (Session session = driver.session()) {
      return answer(
          session.run("CYPHER 25 " + statement, new HashMap<>(parameters), PATIENCE), ordered);
    }
  }

  private static Answer answer(Result result, boolean ordered) {
    List<String> columns = result.keys();
    List<List<@Nullable Object>> rows = Answers.rows(result, Answers.Temporals.KEPT);
    SummaryCounters counted = result.consume().counters();
    return new Answer(
        columns,
        List.of(
            counted.nodesCreated(),
            counted.nodesDeleted(),
            counted.relationshipsCreated(),
            counted.relationshipsDeleted(),
            counted.labelsAdded(),
            counted.labelsRemoved()),
        ordered ? rows : Answers.sorted(rows));
  }

  /** An answer's size, and its rows from the first that the other answer lacks at that place. */
  private static String describe(Object outcome, Object other) {
    if (!(outcome instanceof Answer(var columns, var counters, var rows))) {
      return outcome.toString();
    }
    int same = 0;
    while (other instanceof Answer them
        && same < Math.min(rows.size(), them.rows().size())
        && rows.get(same).equals(them.rows().get(same))) {
      same++;
    }
    return "%s, counters %s, %d rows, from row %d: %s"
        .formatted(
            columns,
            counters,
            rows.size(),
            same,
            rows.stream().skip(same).limit(ROWS_SHOWN).toList());
  }

  private static <T extends AutoCloseable> T opened(List<AutoCloseable> resources, T resource) {
    resources.addFirst(resource);
    return resource;
  }

  private static void closeAll(List<AutoCloseable> resources) {
    assertAll(resources.stream().map(resource -> resource::close));
  }

  @Override
  public void close() {
    closeAll(resources);
  }
}
