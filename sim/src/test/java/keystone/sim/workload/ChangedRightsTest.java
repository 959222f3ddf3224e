package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.Transaction;
import keystone.query.PreparedStatement;
import keystone.runtime.Fiber;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Proxy 0 changes a user, who has a transaction open on proxy 1, which is otherwise idle. */
final class ChangedRightsTest {
  private static final Duration PROMISE = Duration.ofMillis(200);
  private static final String SECRETS = "MATCH (s:Secret) RETURN s.v";

  private final CalmCluster cluster = new CalmCluster(4);
  private Identity root = Identity.ANONYMOUS;

  @BeforeEach
  void load() {
    run("CREATE (:Secret {v: 1})-[:KNOWS]->(:Secret {v: 2}), (:Note)");
    run("CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'})");
    root = cluster.identityOf("root");
    run("CALL keystone.setUser('ana', {password: 'ana-secret', role: 'write'})");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "dropUser('ana') | SIGN_IN_EXPIRED",
        "setUser('ana', {role: 'read'}) | FORBIDDEN",
        "setUser('ana', {labels: ['Secret']}) | FORBIDDEN",
        "setUser('ana', {labels: ['Note']}) | ok"
      })
  void aCommitNeedsTheRightsOfItsTime(String change, String outcome) {
    OpenTransaction open = begin();
    open.run("CREATE (:Note)");
    change(change);
    assertThat(open.commit()).startsWith(outcome);
    assertThat(run("MATCH (n:Note) RETURN count(n)"))
        .isEqualTo(outcome.equals("ok") ? "[2]" : "[1]");
  }

  @Test
  void aProxyThatWasCutOffAsksBeforeItCommits() {
    OpenTransaction open = begin();
    open.run("CREATE (:Note)");
    cluster.losesTicks = true;
    change("dropUser('ana')");
    CompletableFuture<String> commit = open.startCommit();
    cluster.simulation.runFor(PROMISE);
    cluster.losesTicks = false;
    assertThat(cluster.await(commit)).startsWith("SIGN_IN_EXPIRED");
  }

  @Test
  void aRightThatIsLostDuringThePrepareStopsTheCommit() {
    OpenTransaction open = begin();
    open.run("CREATE (:Note)");
    cluster.messages.clear();
    cluster.losesPrepares = _ -> true;
    CompletableFuture<String> commit = open.startCommit();
    cluster.runUntil(() -> cluster.messages.stream().anyMatch(Prepare.class::isInstance));
    change("setUser('ana', {role: 'read'})");
    cluster.losesPrepares = _ -> false;

    assertThat(cluster.await(commit)).startsWith("FORBIDDEN");
    assertThat(run("MATCH (n:Note) RETURN count(n)")).isEqualTo("[1]");
  }

  @Test
  void aRightThatIsLostDuringAnotherBuildStopsADeclaration() {
    run("CREATE CONSTRAINT FOR (p:Person) REQUIRE p.id IS UNIQUE");
    run("CREATE (:Person {id: 1, mail: 'm', phone: 'p'})");
    run("GRANT ROLE admin TO ana");
    String mail = "CREATE CONSTRAINT mail IF NOT EXISTS FOR (p:Person) REQUIRE p.mail IS UNIQUE";
    cluster.simulation.network().setTap((_, _, message) -> !(message instanceof Read));
    var build =
        new OpenTransaction(cluster, 0, root)
            .start(it -> CalmCluster.autoCommit(it, mail, Map.of()));
    cluster.runUntil(() -> !cluster.catalog().uniques().isEmpty());
    OpenTransaction open = begin();
    open.run(mail);
    open.run("CREATE CONSTRAINT phone FOR (p:Person) REQUIRE p.phone IS UNIQUE");
    CompletableFuture<String> commit = open.startCommit();
    cluster.simulation.runFor(PROMISE);
    change("assignRoles(['admin'], ['ana'], false)");
    assertThat(commit).isNotDone();
    cluster.simulation.network().setTap((_, _, _) -> true);

    cluster.await(build);
    assertThat(cluster.await(commit)).startsWith("FORBIDDEN");
    assertThat(cluster.catalog().uniques()).hasSize(1);
  }

  /** The wait goes round the lifeline, and no checkpoint follows it. */
  @Test
  void noWaitLeavesAStatementWithItsOldRights() {
    CompletableFuture<Boolean> changed = new CompletableFuture<>();
    List<Boolean> hides = new ArrayList<>();
    CompletableFuture<String> outcome =
        begin()
            .start(transaction -> {
              PreparedStatement waiting =
                  new AlteredStatement(
                      transaction.prepare("RETURN 1"),
                      graph -> {
                        hides.add(graph.visibility().hidesAnything());
                        Fiber.await(changed);
                        hides.add(graph.visibility().hidesAnything());
                        return graph;
                      });
              transaction.run(waiting, Map.of(), _ -> {});
              return "ok";
            });
    cluster.runUntil(() -> !hides.isEmpty());
    change("setUser('ana', {labels: ['Note']})");
    changed.complete(true);

    assertThat(cluster.await(outcome)).isEqualTo("ok");
    assertThat(hides).containsExactly(false, true);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "dropUser('ana') | SIGN_IN_EXPIRED",
        "setUser('ana', {labels: ['Note']}) | FORBIDDEN",
        "setUser('ana', {types: []}) | FORBIDDEN",
        "setUser('ana', {labels: ['Secret'], types: ['KNOWS'], role: 'read'}) | ok"
      })
  void rowsThatWereReadAlreadyNeedTheRightsToo(String change, String outcome) {
    OpenTransaction open = begin();
    open.run("MATCH (:Secret)-[:KNOWS]->(s:Secret) RETURN s.v");
    change(change);
    assertThat(cluster.await(open.start(ChangedRightsTest::pull))).startsWith(outcome);
  }

  @Test
  void aNewPasswordOfItsOwnExcusesNoOtherChange() {
    CompletableFuture<Boolean> dropped = new CompletableFuture<>();
    int[] rows = {0};
    String text = "CALL keystone.setUser('ana', {password: 'another secret'}) " + SECRETS;
    CompletableFuture<String> outcome =
        begin()
            .start(transaction -> {
              transaction.runAndCommit(
                  transaction.prepare(text),
                  Map.of(),
                  _ -> {
                    transaction.checkRights();
                    rows[0]++;
                    Fiber.await(dropped);
                  });
              return "ok";
            });
    cluster.runUntil(() -> rows[0] == 1);
    change("dropUser('ana')");
    dropped.complete(true);
    assertThat(cluster.await(outcome)).startsWith("OUTCOME_UNKNOWN: The statement was committed");
    assertThat(rows[0]).isOne();
  }

  @Test
  void batchesThatLoseTheirSignInHalfwayAreNotRetryable() {
    String text = "UNWIND range(1, 5000) AS i CALL (i) { CREATE (:Note) } IN TRANSACTIONS OF 1 ROW";
    CompletableFuture<String> outcome =
        begin().start(transaction -> CalmCluster.autoCommit(transaction, text, Map.of()));
    cluster.runUntil(
        () -> cluster.messages.stream().filter(Prepare.class::isInstance).count() > 20);
    change("setUser('ana', {team: 'other'})");
    assertThat(cluster.await(outcome)).startsWith("PARTLY_APPLIED: Transactions committed");
  }

  @ParameterizedTest
  @CsvSource({
    "READ {net} ON GRAPH * NODES Bill, true",
    "TRAVERSE ON GRAPH * NODES Bill, true",
    "TRAVERSE ON GRAPH * NODES Secret, true",
    "DELETE ON GRAPH * NODES Secret, false"
  })
  void batchesEndWithARightThatTheyMayNeed(String denied, boolean ends) {
    denyBetweenBatches(denied, ends, PROMISE);
  }

  /** The statement's own check still passes, so only the batch can notice. */
  @Test
  void alsoIfTheNextBatchIsTheFirstToHearOfIt() {
    denyBetweenBatches("READ {net} ON GRAPH * NODES Bill", true, Duration.ZERO);
  }

  private void denyBetweenBatches(String denied, boolean ends, Duration pause) {
    run("UNWIND range(1, 40) AS i CREATE (:Bill {id: i, net: 1, total: 5})");
    String text =
        "UNWIND range(1, 40) AS i CALL (i) { MATCH (b:Bill {id: i}) SET b.total = b.net * 2 }"
            + " IN TRANSACTIONS OF 1 ROW ON ERROR CONTINUE";
    // The third batch has passed its last check of rights, and the fourth has not begun.
    CompletableFuture<Boolean> changed = new CompletableFuture<>();
    int[] batches = {0};
    CompletableFuture<String> outcome =
        begin()
            .start(transaction -> {
              PreparedStatement pausing =
                  AlteredStatement.afterEachBatch(
                      transaction.prepare(text),
                      () -> {
                        if (++batches[0] == 3) {
                          Fiber.await(changed);
                        }
                      });
              transaction.runAndCommit(pausing, Map.of(), _ -> {});
              return "ok";
            });
    cluster.runUntil(() -> batches[0] == 3);
    run("DENY " + denied + " TO PUBLIC");
    cluster.simulation.runFor(pause);
    changed.complete(true);

    assertThat(cluster.await(outcome))
        .startsWith(ends ? "FORBIDDEN: Transactions committed: 3." : "ok");
    run("REVOKE DENY " + denied + " FROM PUBLIC");
    assertThat(run("MATCH (b:Bill) RETURN count(b.total), sum(b.total)"))
        .isEqualTo(ends ? "[40, 191]" : "[40, 80]");
  }

  @Test
  void aReplayKeepsWhatAnsweredStatementsNeeded() {
    run("GRANT USER MANAGEMENT ON DBMS TO PUBLIC");
    run("GRANT ROLE admin TO ana");
    OpenTransaction open = begin();
    open.run("ALTER USER root SET PASSWORD 'chosen by ana'");
    run("MATCH (n:Note) SET n.v = 1");
    open.run("MATCH (n:Note) SET n.lock = null");

    change("assignRoles(['admin'], ['ana'], false)");

    assertThat(open.commit()).startsWith("FORBIDDEN");
  }

  private static String pull(Transaction transaction) {
    transaction.checkRights();
    return "ok";
  }

  private void change(String call) {
    run("CALL keystone." + call);
    cluster.simulation.runFor(PROMISE);
  }

  private OpenTransaction begin() {
    return new OpenTransaction(cluster, 1, cluster.identityOf("ana"));
  }

  private String run(String statement) {
    return cluster.run(0, root, statement);
  }
}
