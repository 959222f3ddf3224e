package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.autoCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Administrative calls and schema commands, in transactions that fail or are replayed. */
final class AdministrativeCallTest {
  private static final String COUNT = "MATCH (c:Counter {id: 1}) SET c.n = c.n + 1";
  private static final String COUNTED = "MATCH (c:Counter {id: 1}) RETURN c.n";
  private static final String ADD_ANA = "CALL keystone.setUser('ana', {password: 'ana-secret'})";
  private static final String USERS = "CALL keystone.users() YIELD user RETURN user";
  private static final String SHARE = "CALL keystone.teams() YIELD share RETURN share";
  private static final String DAYS =
      "CALL keystone.retentions() YIELD retention AS r RETURN r.days";

  private final CalmCluster cluster = new CalmCluster(4);
  private Identity root = Identity.ANONYMOUS;

  @BeforeEach
  void load() {
    run("CREATE CONSTRAINT FOR (c:Counter) REQUIRE c.id IS UNIQUE");
    run("CREATE (:Counter {id: 1, n: 0})");
    assertThat(
            run("CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'}) RETURN 1"))
        .isEqualTo("[1]");
    root = cluster.identityOf("root");
  }

  @Test
  void aStatementThatFailsChangesNoUser() {
    assertThatThrownBy(() -> run(ADD_ANA + " CALL keystone.setUser('bo', {password: 'short'})"))
        .hasMessageContaining("A password");
    assertThat(run(USERS)).isEqualTo("[root]");
  }

  @Test
  void onlyItsOwnTransactionSeesAChangeBeforeTheCommit() {
    OpenTransaction open = begin();
    open.run(ADD_ANA);
    assertThat(open.run("CALL keystone.setTeam('ana', {share: 7})")).isEmpty();
    assertThat(open.run(USERS)).isEqualTo("[ana][root]");
    assertThat(run(USERS)).isEqualTo("[root]");
    assertThat(open.commit()).isEqualTo("ok");
    assertThat(run(SHARE)).isEqualTo("[7][100]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CALL keystone.setUser(name, {password: 'a password'}) RETURN name LIMIT 0",
        "CALL keystone.setUser(name, {password: 'a password'}) WITH name WHERE name = 'a' RETURN 1",
        "CALL (name) { CALL keystone.setUser(name, {password: 'a password'}) }",
        "CALL (name) { CALL keystone.setUser(name, {password: 'a password'}) RETURN 1 AS x } RETURN x LIMIT 1",
        "CALL (name) { CALL keystone.setUser(name, {password: 'a password'}) } IN TRANSACTIONS OF 1 ROW",
        "CALL keystone.setUser(name, {password: 'a password'}) CALL () { CREATE (:Note) } IN TRANSACTIONS",
        "CALL () { CREATE (:Note) } IN TRANSACTIONS CALL keystone.setUser(name, {password: 'a password'})"
      })
  void aCallIsMadeForEveryRow(String rest) {
    run("UNWIND ['a', 'b'] AS name " + rest);
    assertThat(run(USERS)).isEqualTo("[a][b][root]");
  }

  @Test
  void aCallIsRefusedInAnExpressionAndInReadMode() {
    assertThatThrownBy(() -> run("RETURN EXISTS { " + ADD_ANA + " RETURN 1 }"))
        .hasMessageContaining("cannot contain any updates");
    TransactionOptions reading = new TransactionOptions(true, 0, Map.of());
    assertThatThrownBy(() ->
            cluster.await(cluster.start(0, root, reading, t -> autoCommit(t, ADD_ANA, Map.of()))))
        .hasMessageContaining("read access mode");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RETURN 1", COUNT, "CREATE (:Counter {id: 2})"})
  void aRivalsChangeOfATeamStopsTheWholeTransaction(String write) {
    OpenTransaction open = begin();
    open.run("CALL keystone.setTeam('root', {share: 5})");
    open.run(write);
    run("CALL keystone.setTeam('root', {share: 500})");
    assertThat(open.commit()).startsWith("CONFLICT");
    assertThat(run(SHARE)).isEqualTo("[500]");
    assertThat(run("MATCH (c:Counter) RETURN c.n")).isEqualTo("[0]");
  }

  @Test
  void aRivalsChangeCountsThoughItComesToTheSame() {
    String raise =
        "CALL keystone.teams() YIELD team, share CALL keystone.setTeam(team, {share: share + 1})";
    OpenTransaction open = begin();
    open.run(raise);
    run(raise);
    assertThat(open.commit()).startsWith("CONFLICT");
  }

  @Test
  void batchesAndTheCallsAroundThemSeeEachOther() {
    run(
        ADD_ANA
            + " CALL () { CALL keystone.setUser('ana', {team: 'new'}) } IN TRANSACTIONS"
            + " CALL keystone.setTeam('new', {share: 3})");
    assertThat(run(SHARE)).isEqualTo("[100][3][100]");

    String drop = "CALL keystone.dropUser('ana') CALL () { CREATE () } IN TRANSACTIONS RETURN 1";
    cluster.await(
        cluster.start(
            0,
            root,
            TransactionOptions.DEFAULT,
            transaction ->
                transaction.runAndCommit(
                    transaction.prepare(drop),
                    Map.of(),
                    _ -> assertThat(cluster.catalog().user("ana")).isNull())));
  }

  @Test
  void autoCommitChangesOfOneTeamAllSucceed() {
    CompletableFuture<String> one = start(0, "CALL keystone.setTeam('root', {share: 5}) " + COUNT);
    CompletableFuture<String> other = start(1, "CALL keystone.setTeam('root', {names: 9})");
    CompletableFuture<String> third = start(1, "CALL keystone.setTeam('root', {coldReads: 3})");
    cluster.await(CompletableFuture.allOf(one, other, third).thenApply(_ -> true));
    assertThat(
            run(
                "CALL keystone.teams() YIELD share, names, coldReads RETURN share, names, coldReads"))
        .isEqualTo("[5, 9, 3]");
    assertThat(run(COUNTED)).isEqualTo("[1]");
  }

  @Test
  void usersAndWritesAppearTogetherWheneverTheProxyDies() {
    OpenTransaction open = new OpenTransaction(cluster, 1, root);
    open.run(ADD_ANA);
    open.run(COUNT);
    run(COUNT);
    var _ = open.startCommit();
    cluster.runUntil(() -> cluster.catalog().user("ana") != null);
    cluster.killProxy(1);
    assertThat(run(COUNTED)).isEqualTo("[2]");
  }

  @Test
  void aReplayDoesNotPutBackARetentionThatWasCorrected() {
    OpenTransaction open = begin();
    open.run(retain("30"));
    open.run(COUNT);
    run(retain("365"));
    run(COUNT);
    assertThat(open.commit()).startsWith("CONFLICT");
    assertThat(run(DAYS) + run(COUNTED)).isEqualTo("[365][1]");
  }

  @Test
  void aReplayDoesNotBringBackAUserWhoWasDropped() {
    run(ADD_ANA);
    OpenTransaction open = begin();
    open.run("CALL keystone.setUser('ana', {role: 'admin'})");
    open.run(COUNT);
    run("CALL keystone.dropUser('ana')");
    run(COUNT);
    assertThat(open.commit()).startsWith("CONFLICT");
    assertThat(run(USERS) + run(COUNTED)).isEqualTo("[root][1]");
  }

  @Test
  void aReplayThatWouldCallOtherwiseAppliesNothing() {
    OpenTransaction open = begin();
    open.run("MATCH (c:Counter {id: 1}) " + retain("30 + c.n"));
    open.run(COUNT);
    run(COUNT);
    assertThat(open.commit()).startsWith("CONFLICT");
    assertThat(run(DAYS) + run(COUNTED)).isEqualTo("[1]");
  }

  @Test
  void aFailureAfterACallThatActedAtOnceSaysSo() {
    assertThatThrownBy(() ->
            run(ADD_ANA + " MATCH (c:Counter) CALL (c) { CREATE ({n: 1 / c.n}) } IN TRANSACTIONS"))
        .hasMessageContainingAll("has taken effect", "zero")
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.PARTLY_APPLIED);
    assertThat(run(USERS)).isEqualTo("[ana][root]");
  }

  @Test
  void aFailureAfterTheCommitSaysSoWhereverItArose() {
    KeystoneException overflow = new KeystoneException(ErrorCode.LIMIT_EXCEEDED, "too deep");
    CompletableFuture<KeystoneException> told =
        cluster.start(
            0,
            root,
            TransactionOptions.DEFAULT,
            transaction -> {
              assertThat(transaction.explain(overflow)).isSameAs(overflow);
              autoCommit(transaction, COUNT, Map.of());
              return transaction.explain(new KeystoneException(overflow.code(), "too deep"));
            });
    assertThat(cluster.await(told).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.await(told)).hasMessageContaining("was committed");
  }

  @Test
  void schemaCommandsMayFollowWhateverWasRead() {
    OpenTransaction open = begin();
    open.run("SHOW INDEXES");
    open.run(COUNTED);
    open.run("CREATE INDEX one FOR (c:Counter) ON (c.a)");
    assertThat(open.run("SHOW INDEXES YIELD name WHERE name = 'one'")).isEqualTo("[one]");
    assertThat(open.run(COUNTED)).isEqualTo("[0]");
    run(COUNT);
    assertThat(open.run("CREATE INDEX two FOR (c:Counter) ON (c.b)")).isEmpty();
    assertThat(open.run("CREATE INDEX three FOR (c:Counter) ON (c.c)")).isEmpty();
    assertThat(open.commit()).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void aSchemaCommandDoesNotLetATransactionReadTwoVersions(int rows) {
    OpenTransaction open = begin();
    open.run("UNWIND range(1, " + rows + ") AS i " + COUNTED);
    run(COUNT);
    cluster.simulation.runFor(Duration.ofMillis(10));
    open.run("CREATE INDEX one FOR (c:Counter) ON (c.a)");
    assertThat(open.run(COUNTED)).isEqualTo("[0]");
    assertThat(open.commit()).isEqualTo("ok");
  }

  private static String retain(String days) {
    return "CALL keystone.setRetention('PAID', 'ts', duration({days: " + days + "}))";
  }

  private OpenTransaction begin() {
    return new OpenTransaction(cluster, 1, root);
  }

  private CompletableFuture<String> start(int proxy, String statement) {
    return cluster.start(
        proxy, root, TransactionOptions.DEFAULT, t -> autoCommit(t, statement, Map.of()));
  }

  private String run(String statement) {
    return cluster.run(0, root, statement);
  }
}
