package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that wait for one row share a commit, and nothing else (W40 to W42, D20). */
final class CombinedUpdateTest {
  private static final String TILL = "MATCH (t:Till {id: 0}) ";
  private static final String ADD = TILL + "SET t.n = t.n + 1 RETURN t.n";
  private static final Duration HOP = Duration.ofMillis(1);

  private SecuredCluster secured = new SecuredCluster();
  private CalmCluster cluster = secured.cluster;

  @Test
  void guardedDebitsNeverOverdrawAndTakeFewCommits() {
    open(100);

    List<String> outcomes =
        all(40, i -> start(i % 2, TILL + "WHERE t.n >= 3 SET t.n = t.n - 3 RETURN t.n"));

    assertThat(outcomes)
        .filteredOn(rows -> !rows.isEmpty())
        .containsExactlyInAnyOrderElementsOf(
            rowsOf(IntStream.rangeClosed(1, 33).map(i -> 100 - 3 * i)));
    assertThat(secured.root(TILL + "RETURN t.n")).isEqualTo("[1]");
    assertThat(commits()).isLessThanOrEqualTo(5);
  }

  @Test
  void oneThatFailsOnAnothersWriteMeetsOnlyWhatHasCommitted() {
    open(0);
    // It fails at a balance from 1 to 7, which only a statement in the group sees.
    String failing = TILL + "SET t.n = t.n + 1 + 0 * (1 / ((t.n + 6) / 7 - 1)) RETURN t.n";

    var calls = inOneGroup(10, i -> start(1, i == 3 || i == 5 ? failing : ADD), () -> {});

    assertThat(calls.stream().map(cluster::await))
        .containsExactlyInAnyOrderElementsOf(rowsOf(IntStream.rangeClosed(1, 10)));
  }

  @Test
  void thoseThatReadMoreThanTheirOwnRowsTakeTheirOwnTurns() {
    open(0);
    String counting =
        TILL
            + "WITH t, COUNT { (t)-->() } AS had SET t.n = t.n + 1 CREATE (t)-[:GAVE]->(:Slip) RETURN t.n - had";
    String looking = TILL + "MATCH (p:Till {id: 1}) SET t.n = t.n + 1 + p.n RETURN p.n";
    secured.root(counting);

    assertThat(all(10, _ -> start(0, counting))).containsOnly("[1]");
    assertThat(all(10, _ -> start(0, looking))).containsOnly("[0]");
  }

  @Test
  void aRowThatWasOnlyReadIsHeld() {
    open(0);
    String paying =
        TILL + "MATCH (p:Till {id: 1}) SET t.n = t.n + 1 + p.n CREATE (p)-[:GAVE]->(t) RETURN t.n";
    secured.root(paying);
    cluster.messages.clear();

    all(6, _ -> start(0, paying));

    assertThat(prepares().flatMap(prepare -> prepare.changes().stream()))
        .anyMatch(change ->
            change instanceof Change.PatchVertex patch
                && patch.vertex().key() == 1
                && !patch.shared());
  }

  @Test
  void anUnknownOutcomeIsToldToAllAndNoneRunsAgain() {
    open(0);
    var calls = inOneGroup(6, _ -> start(1, ADD), cluster.messages::clear);
    stallCommit();

    List<String> outcomes = calls.stream().map(cluster::await).toList();
    cluster.losesTicks = false;

    assertThat(outcomes).containsOnly("OUTCOME_UNKNOWN");
    assertThat(secured.root(TILL + "RETURN t.n")).isIn("[0]", "[6]");
  }

  @Test
  void noneCanBeTerminatedWhileTheDirectoryDecides() {
    open(0);
    List<Transaction> begun = new ArrayList<>();
    var calls =
        inOneGroup(6, _ -> start(1, "root", Map.of(), ADD, begun::add), cluster.messages::clear);
    stallCommit();

    terminate(1, begun.get(2));
    cluster.losesTicks = false;

    assertThat(calls.stream().map(cluster::await))
        .containsExactlyInAnyOrderElementsOf(rowsOf(IntStream.rangeClosed(1, 6)));
  }

  @Test
  void oneThatIsTerminatedDuringThePrepareLeavesNoTrace() {
    open(0);
    List<Transaction> begun = new ArrayList<>();
    var calls =
        inOneGroup(6, _ -> start(1, "root", Map.of(), ADD, begun::add), this::stallPrepares);

    terminate(1, begun.get(2));
    cluster.losesPrepares = _ -> false;

    assertThat(calls.stream().map(cluster::await))
        .containsExactlyInAnyOrder("[1]", "[2]", "[3]", "[4]", "[5]", "TERMINATED");
    assertThat(secured.root(TILL + "RETURN t.n")).isEqualTo("[5]");
  }

  @Test
  void aStreamOfThoseThatGiveUpDoesNotStarveTheOthers() {
    open(0);
    Random random = new Random(1);
    List<Transaction> impatient = new ArrayList<>();
    List<CompletableFuture<String>> patient = new ArrayList<>();

    for (int i = 0; i < 600; i++) {
      var _ = start(1, "root", Map.of(), ADD, impatient::add);
      if (i % 10 == 0 && i < 300) {
        patient.add(start(1, ADD));
      }
      cluster.simulation.runFor(HOP);
      // At any age, so that some go during each prepare.
      terminate(1, impatient.get(Math.max(0, impatient.size() - 1 - random.nextInt(40))));
    }

    assertThat(patient).allMatch(call -> call.getNow("").startsWith("["));
  }

  @Test
  void oneThatLosesItsRightDuringThePrepareLeavesNoTrace() {
    open(0);
    clerk("ann");
    var calls =
        inOneGroup(
            6, i -> start(1, i == 3 ? "ann" : "root", Map.of(), ADD, _ -> {}), this::stallPrepares);

    secured.root("REVOKE GRANT WRITE ON GRAPH * FROM ann");
    cluster.run(1, cluster.identityOf("root"), "RETURN 1");
    cluster.losesPrepares = _ -> false;

    assertThat(calls.stream().map(cluster::await))
        .containsExactlyInAnyOrder("[1]", "[2]", "[3]", "[4]", "[5]", "FORBIDDEN");
    assertThat(secured.root(TILL + "RETURN t.n")).isEqualTo("[5]");
  }

  @Test
  void nothingIsCombinedBeforeAnUpgradeIsFinalized() {
    cluster = CalmCluster.ofSecondLevel(2);
    secured = new SecuredCluster(cluster);
    open(0);

    all(6, _ -> start(0, ADD));

    assertThat(commits()).isEqualTo(6);
  }

  /**
   * Each success is one event, with its own user and metadata, and the balances that it saw and
   * left. Meanwhile keys are repeated, statements are terminated, and rights come and go.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void theFeedTellsExactlyWhatTheClientsWereTold(long seed) {
    Random random = new Random(seed);
    cluster = new CalmCluster(seed, 4, SecuredCluster.SETTINGS);
    secured = new SecuredCluster(cluster);
    open(20);
    clerk("ann");
    clerk("bob");
    secured.root(
        "DENY READ {secret} ON GRAPH * TO bob", TILL + "SET t.secret = 1 CREATE (t)-[:GAVE]->(t)");
    secured.root("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
    String from = secured.root("CALL db.cdc.current()").replaceAll("[\\[\\]]", "");
    cluster.messages.clear();

    record Call(String user, String key, int amount, CompletableFuture<String> outcome) {}
    List<Call> calls = new ArrayList<>();
    List<Transaction> open = new ArrayList<>();
    CompletableFuture<String> change = CompletableFuture.completedFuture("");
    boolean annWrites = true;
    for (int i = 0; i < 150; i++) {
      String user = List.of("root", "ann", "bob").get(random.nextInt(3));
      String key = "key " + (i - random.nextInt(2));
      int amount = random.nextInt(1, 10) * (random.nextInt(5) < 3 ? -1 : 1);
      String text =
          TILL
              + "MATCH (p:Till {id: %d}) WHERE t.n >= %d SET t.n = t.n + %d CREATE (p)-[:GAVE]->(t) RETURN t.n, t.secret"
                  .formatted(random.nextInt(1, 5), -amount, amount);
      int proxy = random.nextInt(2);
      calls.add(
          new Call(
              user,
              key,
              amount,
              start(
                  proxy,
                  user,
                  Map.of("idempotencyKey", key),
                  text,
                  proxy == 0 ? open::add : _ -> {})));
      if (random.nextInt(12) == 0 && !open.isEmpty()) {
        Transaction victim = open.get(random.nextInt(Math.max(0, open.size() - 12), open.size()));
        terminate(0, victim);
      }
      if (change.isDone() && random.nextInt(20) == 0) {
        change =
            start(
                1,
                annWrites
                    ? "REVOKE GRANT WRITE ON GRAPH * FROM ann"
                    : "GRANT WRITE ON GRAPH * TO ann");
        annWrites = !annWrites;
      }
      cluster.simulation.runFor(HOP.multipliedBy(random.nextInt(4)));
    }

    List<String> told = new ArrayList<>();
    Set<String> usedKeys = new HashSet<>();
    for (Call call : calls) {
      String outcome = cluster.await(call.outcome);
      if (outcome.startsWith("[")) {
        assertThat(outcome).endsWith(call.user.equals("bob") ? ", null]" : ", 1]");
        long left = Long.parseLong(outcome.substring(1, outcome.indexOf(',')));
        assertThat(left).isNotNegative();
        assertThat(usedKeys.add(call.key)).isTrue();
        told.add(List.of(call.user, call.key, left - call.amount, left).toString());
      } else {
        assertThat(outcome).isIn("", "ALREADY_APPLIED", "TERMINATED", "FORBIDDEN");
      }
    }
    String events = "CALL db.cdc.query('" + from + "') YIELD txId, metadata, event ";
    String updates =
        secured.root(
            events
                + "WHERE event.eventType = 'n' RETURN metadata.executingUser, metadata.txMetadata.idempotencyKey, event.state.before.properties.n, event.state.after.properties.n");
    List<String> inOrder = Pattern.compile("(?<=])").splitAsStream(updates).toList();
    assertThat(inOrder).containsExactlyInAnyOrderElementsOf(told);
    assertThat(secured.root(events + "WITH txId, count(*) AS events RETURN events, count(*)"))
        .isEqualTo("[2, " + told.size() + "]");
    String balance = "20";
    for (String update : inOrder) {
      String[] fields = update.replace("]", "").split(", ", -1);
      assertThat(fields[2]).isEqualTo(balance);
      balance = fields[3];
    }
    assertThat(secured.root(TILL + "RETURN t.n")).isEqualTo("[" + balance + "]");
    assertThat(prepares().flatMap(CombinedUpdateTest::spareIds))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(prepares().map(Prepare::id).toList());
  }

  /** In a group the proxy answers the fetches, and alone a storage node does. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aGroupGivesWhatItsStatementsGiveOneByOne(long seed) {
    List<String> values =
        List.of(
            "null",
            "1",
            "1.0",
            "2.5",
            "0.0 / 0.0",
            "'a'",
            "'ab'",
            "true",
            "[1, 2]",
            "date('2020-01-01')",
            "point({x: 1, y: 2})");
    List<String> tests =
        List.of(
            "p.v = %s",
            "p.v <> %s",
            "p.v < %s",
            "p.v >= %s",
            "p.v IN [%s, 1]",
            "p.v STARTS WITH 'a'",
            "p.v IS NULL",
            "p.v IS NOT NULL",
            "p.id <= %s",
            "p:Open",
            "NOT p:Open");
    List<String> writes =
        List.of(
            "SET t.v = %s",
            "SET t.v = %s",
            "SET t += {v: %s, w: t.v}",
            "SET t = {id: 0, n: t.n, w: %s}",
            "REMOVE t.w",
            "SET t:Open",
            "REMOVE t:Open");
    List<String> results = List.of("p.v", "p.id, p.w", "labels(p)", "size(keys(p))", "p IS NULL");
    // The test comes after the statement's own writes, or before them, or is only counted.
    List<String> forms =
        List.of(
            "SET t.n = t.n + 1 WRITE WITH t OPTIONAL MATCH (p:Till {id: 0}) WHERE TEST RETURN t.n, RESULT",
            "OPTIONAL MATCH (p:Till {id: 0}) WHERE TEST WITH t, [RESULT] AS saw SET t.n = t.n + 1 WRITE RETURN t.n, saw",
            "WITH t, COUNT { MATCH (p:Till {id: 0}) WHERE TEST } AS saw SET t.n = t.n + 1 WRITE RETURN t.n, saw");
    Random random = new Random(seed);
    Function<List<String>, String> any = list -> list.get(random.nextInt(list.size()));
    List<String> statements =
        Stream.generate(() ->
                TILL
                    + any.apply(forms)
                        .replace("WRITE", any.apply(writes).replace("%s", any.apply(values)))
                        .replace("TEST", any.apply(tests).replace("%s", any.apply(values)))
                        .replace("RESULT", any.apply(results)))
            .limit(200)
            .toList();
    // What bob may read depends on a label that the statements set and remove.
    List<String> users =
        statements.stream()
            .map(text -> text.contains("SET t = ") || random.nextBoolean() ? "root" : "bob")
            .toList();
    clerk("bob");
    secured.root("DENY READ {w} ON GRAPH * NODES Open TO bob");
    open(0);
    secured.root("MATCH (t:Till {id: 1}) SET t:Open, t.v = 1, t.w = 1");
    cluster.messages.clear();

    List<String> together =
        all(statements.size(), i -> start(0, users.get(i), Map.of(), statements.get(i), _ -> {}));
    assertThat(commits()).isLessThan(statements.size() / 4);

    secured.root(TILL + "SET t = {id: 0, n: 0} REMOVE t:Open");
    for (int n = 1; n <= statements.size(); n++) {
      String start = "[" + n + ",";
      int at =
          IntStream.range(0, together.size())
              .filter(i -> together.get(i).startsWith(start))
              .findFirst()
              .orElseThrow();
      assertThat(together.get(at))
          .as(statements.get(at))
          .isEqualTo(secured.as(users.get(at), statements.get(at)));
    }
  }

  private void open(int balance) {
    secured.root(
        "CREATE CONSTRAINT FOR (t:Till) REQUIRE t.id IS UNIQUE",
        "UNWIND range(0, 4) AS id CREATE (:Till {id: id, n: CASE id WHEN 0 THEN "
            + balance
            + " ELSE 0 END})");
    cluster.run(1, cluster.identityOf("root"), "RETURN 1");
    cluster.delayMessages(HOP);
    cluster.simulation.runFor(Duration.ofMillis(100));
    cluster.messages.clear();
  }

  private void clerk(String name) {
    secured.user(
        name, "GRANT ACCESS ON DATABASE *", "GRANT MATCH {*} ON GRAPH *", "GRANT WRITE ON GRAPH *");
    secured.root("CALL keystone.setUser('" + name + "', {team: 'root'})");
  }

  private List<String> all(int count, IntFunction<CompletableFuture<String>> start) {
    return IntStream.range(0, count).mapToObj(start).toList().stream().map(cluster::await).toList();
  }

  private CompletableFuture<String> start(int proxy, String statement) {
    return start(proxy, "root", Map.of(), statement, _ -> {});
  }

  /** Gives the rows, or the failure's code. */
  private CompletableFuture<String> start(
      int proxy,
      String user,
      Map<String, String> metadata,
      String statement,
      Consumer<Transaction> onBegin) {
    return cluster.start(
        proxy,
        cluster.identityOf(user),
        new TransactionOptions(false, TransactionOptions.DEFAULT_TIMEOUT, metadata),
        transaction -> {
          onBegin.accept(transaction);
          try {
            return CalmCluster.autoCommit(transaction, statement, Map.of());
          } catch (KeystoneException e) {
            return e.code().name();
          }
        });
  }

  /** Locks the till until all of them wait for it, and runs something just before it lets go. */
  private List<CompletableFuture<String>> inOneGroup(
      int count, IntFunction<CompletableFuture<String>> start, Runnable last) {
    CompletableFuture<Void> unlock = new CompletableFuture<>();
    CompletableFuture<Void> locked = new CompletableFuture<>();
    var _ =
        cluster.start(
            0,
            cluster.identityOf("root"),
            TransactionOptions.DEFAULT,
            transaction -> {
              CalmCluster.step(transaction, TILL + "SET t.id = 0", Map.of());
              locked.complete(null);
              Fiber.await(unlock);
              return true;
            });
    cluster.runUntil(locked::isDone);
    List<CompletableFuture<String>> calls = IntStream.range(0, count).mapToObj(start).toList();
    cluster.simulation.runFor(Duration.ofMillis(50));
    assertThat(calls).noneMatch(CompletableFuture::isDone);
    last.run();
    unlock.complete(null);
    return calls;
  }

  private void stallCommit() {
    cluster.runUntil(() ->
        cluster.messages.stream()
            .anyMatch(message ->
                message instanceof PrepareReply reply
                    && reply.status() == PrepareReply.Status.PREPARED));
    cluster.losesTicks = true;
    cluster.simulation.runFor(Duration.ofMillis(20));
  }

  private void stallPrepares() {
    cluster.losesPrepares = _ -> true;
    cluster.simulation.runFor(Duration.ofMillis(30));
  }

  private void terminate(int proxy, Transaction victim) {
    cluster
        .proxy(proxy)
        .loop()
        .execute(() -> victim.terminate(new KeystoneException(ErrorCode.TERMINATED, "Ended")));
  }

  private Stream<Prepare> prepares() {
    return cluster.messages.stream().filter(Prepare.class::isInstance).map(Prepare.class::cast);
  }

  private static Stream<TransactionId> spareIds(Prepare prepare) {
    return prepare.changes().stream()
        .flatMap(change ->
            Stream.ofNullable(
                change instanceof Change.Capture capture ? capture.statement() : null))
        .filter(statement -> statement.number() > 0)
        .map(statement -> statement.idIn(prepare.id()));
  }

  private long commits() {
    cluster.simulation.runFor(Duration.ofMillis(100));
    return cluster.messages.stream()
        .flatMap(message ->
            message instanceof Outcome outcome && outcome.version() != Outcome.ABORTED
                ? Stream.of(outcome.id())
                : Stream.empty())
        .distinct()
        .count();
  }

  private static List<String> rowsOf(IntStream values) {
    return values.mapToObj(value -> "[" + value + "]").toList();
  }
}
