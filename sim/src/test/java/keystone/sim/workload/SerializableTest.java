package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.TransactionOptions;
import keystone.sim.cluster.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a transaction comes to be serializable, and what then holds beside other features. */
final class SerializableTest {
  private static final Map<String, String> SERIALIZABLE = Map.of("isolation", "serializable");
  private static final String SPENT =
      "OPTIONAL MATCH (:Card {id: 1})-[p:PAID]->() RETURN sum(p.amount)";
  private static final String PAY =
      "MATCH (c:Card {id: 1}) CREATE (c)-[:PAID {amount: 60}]->(:Slip)";
  private static final String DEBIT =
      "MATCH (c:Card {id: 1}) OPTIONAL MATCH (c)-[p:PAID]->() WITH c, sum(p.amount) AS spent"
          + " WHERE spent + $amount <= c.cap CREATE (c)-[:PAID {amount: $amount}]->(:Slip) RETURN spent";

  private SecuredCluster secured = new SecuredCluster();
  private CalmCluster cluster = secured.cluster;

  @Test
  void sixteenDebitsKeepTheLimitAndNoneFails() {
    openCard();

    assertThat(debits("root", SERIALIZABLE, 10))
        .filteredOn(rows -> !rows.isEmpty())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 10).mapToObj(i -> "[" + 10 * i + "]").toList());
    assertThat(secured.root(SPENT)).isEqualTo("[100]");
  }

  @Test
  void aLimitThatIsLoweredMeanwhileCounts() {
    openCard();
    secured.root(PAY);
    OpenTransaction open = begin("root", SERIALIZABLE);
    open.run("MATCH (c:Card {id: 1}) RETURN c.cap");
    open.run(PAY);
    secured.with(SERIALIZABLE, "root", "MATCH (c:Card {id: 1}) SET c.cap = 0");

    assertThat(open.commit()).startsWith("CONFLICT");
  }

  @Test
  void aTransactionOverridesItsUserAndAUserItsTeam() {
    openCard();
    secured.root("CALL keystone.setUser('ana', {password: 'first-password', role: 'write'})");
    assertThat(losesARace("ana", Map.of())).isFalse();

    secured.root("CALL keystone.setTeam('ana', {isolation: 'serializable'})");
    assertThat(losesARace("ana", Map.of())).isTrue();
    assertThat(losesARace("ana", Map.of("isolation", "SNAPSHOT"))).isFalse();

    secured.root("CALL keystone.setUser('ana', {isolation: 'snapshot'})");
    assertThat(losesARace("ana", Map.of())).isFalse();
    assertThat(losesARace("ana", SERIALIZABLE)).isTrue();

    secured.root(
        "CALL keystone.setUser('ana', {isolation: 'serializable'})",
        "CALL keystone.setTeam('ana', {isolation: null})",
        "RENAME USER ana TO bea");
    assertThat(losesARace("bea", Map.of())).isTrue();
    assertThat(secured.as("bea", "CALL keystone.users() YIELD isolation"))
        .isEqualTo("[serializable]");
    assertThat(secured.as("bea", "CALL keystone.teams() YIELD isolation")).isEqualTo("[snapshot]");
    assertThat(secured.as("bea", "CALL keystone.setUser('bea', {isolation: null})"))
        .startsWith("FORBIDDEN");
    assertThat(secured.as("root", "CALL keystone.setTeam('ana', {isolation: 'strict'})"))
        .isEqualTo("ARGUMENT: isolation must be 'serializable' or 'snapshot'");
  }

  @Test
  void aSettingHoldsOnAProxyThatHasNotHeardOfIt() {
    openCard();
    secured.root(PAY);
    cluster.unheard(
        cluster.identityOf("root"),
        () -> secured.root("CALL keystone.setTeam('root', {isolation: 'serializable'})"));

    assertThat(losesARace("root", Map.of())).isTrue();
  }

  @Test
  void whatRightsHideCountsWhenItComesIntoSight() {
    openCard();
    secured.root(PAY, "CREATE (:Card:Secret {id: 2})");
    secured.user(
        "ana",
        "GRANT MATCH {*} ON GRAPH *",
        "DENY TRAVERSE ON GRAPH * NODES Secret",
        "GRANT WRITE ON GRAPH *");
    OpenTransaction open = begin("ana", SERIALIZABLE);
    assertThat(open.run("MATCH (c:Card {id: 2}) RETURN count(*)")).isEqualTo("[0]");
    assertThat(open.run("CREATE (:Slip)")).isEmpty();
    secured.with(SERIALIZABLE, "root", "MATCH (c:Card {id: 2}) REMOVE c:Secret");

    assertThat(open.commit()).startsWith("CONFLICT");
  }

  @Test
  void aNewLeaderKnowsNothingOfEarlierCommits() {
    openCard();
    secured.root(PAY);
    OpenTransaction stale = begin("root", SERIALIZABLE);
    OpenTransaction sound = begin("root", SERIALIZABLE);
    stale.run(SPENT);
    stale.run(PAY);
    sound.run("MATCH (c:Card {id: 1}) RETURN c.cap");
    sound.run("CREATE (:Slip)");
    secured.with(SERIALIZABLE, "root", PAY);
    Machine leader = cluster.cluster.membersFromLeader().getFirst();
    leader.kill();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    secured.root("CREATE (:Slip)");

    assertThat(stale.commit()).startsWith("CONFLICT");
    assertThat(sound.commit()).isEqualTo("ok");
  }

  @Test
  void aKeyThatIsDeclaredMeanwhileCounts() {
    openCard();
    // So that no name is made later.
    secured.root(
        "CREATE CONSTRAINT flags FOR (f:Flag) REQUIRE f.id IS KEY",
        "CREATE (:Flag {id: 0})",
        "MATCH (f:Flag) DELETE f",
        "DROP CONSTRAINT flags");
    OpenTransaction open = begin("root", SERIALIZABLE);
    assertThat(open.run("MATCH (f:Flag {id: 1}) RETURN count(*)")).isEqualTo("[0]");
    open.run("MATCH (c:Card {id: 1}) SET c.cap = 0");
    secured.root("CREATE CONSTRAINT FOR (f:Flag) REQUIRE f.id IS KEY");
    secured.with(SERIALIZABLE, "root", "CREATE (:Flag {id: 1})");

    assertThat(open.commit()).startsWith("CONFLICT");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnrelatedFenceIsPassedOnlyWithoutARival(boolean hasRival) {
    openCard();
    secured.root(PAY, "CALL keystone.setRetention('SEEN', 'at', duration({days: 10}))");
    OpenTransaction open = begin("root", SERIALIZABLE);
    open.run(SPENT);
    open.run(PAY);
    if (hasRival) {
      secured.with(SERIALIZABLE, "root", PAY);
    }
    long fence = cluster.catalog().fenceVersion();
    secured.root("CALL keystone.setRetention('SEEN', 'at', duration({days: 9}))");
    assertThat(cluster.catalog().fenceVersion()).isGreaterThan(fence);
    long replays = cluster.proxy(1).outcomes().replays();

    assertThat(open.commit()).startsWith(hasRival ? "CONFLICT" : "ok");
    assertThat(cluster.proxy(1).outcomes().replays() > replays).isEqualTo(hasRival);
  }

  @Test
  void aGroupsWritesCountAgainstOthersReads() {
    openCard();
    String raise = "MATCH (c:Card {id: 1}) SET c.cap = c.cap + 1";
    secured.root(raise, PAY);
    OpenTransaction holder = begin("root", Map.of());
    holder.run("MATCH (c:Card {id: 1}) SET c.id = 1");
    OpenTransaction reader = begin("root", SERIALIZABLE);
    reader.run("MATCH (c:Card {id: 1}) RETURN c.cap");
    reader.run("CREATE (:Slip)");
    var raises = IntStream.range(0, 4).mapToObj(_ -> start(0, "root", SERIALIZABLE, raise, 0));
    List<CompletableFuture<String>> calls = raises.toList();
    cluster.simulation.runFor(Duration.ofMillis(50));
    assertThat(calls).noneMatch(CompletableFuture::isDone);
    holder.commit();
    assertThat(calls.stream().map(cluster::await)).containsOnly("");

    assertThat(reader.commit()).startsWith("CONFLICT");
  }

  @Test
  void aKeyAppliesOnceThoughItsCertificatesAreRefused() {
    openCard();
    List<CompletableFuture<String>> calls =
        IntStream.range(0, 12)
            .mapToObj(i -> Map.of("isolation", "serializable", "idempotencyKey", "k" + i / 2))
            .map(metadata ->
                start(cluster.simulation.random().nextInt(2), "root", metadata, DEBIT, 1))
            .toList();

    assertThat(calls.stream().map(cluster::await))
        .filteredOn(outcome -> outcome.startsWith("ALREADY_APPLIED"))
        .hasSize(6);
    assertThat(secured.root(SPENT)).isEqualTo("[6]");
  }

  @Test
  void eachBatchIsSerializable() {
    openCard();
    String batches =
        "UNWIND range(1, 8) AS i CALL () { " + DEBIT + " } IN TRANSACTIONS OF 1 ROW RETURN 1";
    IntStream.range(0, 4)
        .mapToObj(i -> start(i % 2, "root", SERIALIZABLE, batches, 10))
        .toList()
        .forEach(cluster::await);

    assertThat(secured.root(SPENT)).isEqualTo("[100]");
  }

  @Test
  void whatCannotBeValidatedIsRefusedOnlyBesideAWrite() {
    openCard();
    String asking = "CALL keystone.teams() YIELD share ";
    assertThat(outcome(SERIALIZABLE, asking + "RETURN share")).isEqualTo("[100]");
    assertThat(outcome(SERIALIZABLE, "CALL keystone.setTeam('root', {share: 5})")).isEmpty();
    assertThat(outcome(SERIALIZABLE, asking + "CREATE (:Slip {share: share})"))
        .startsWith("UNSUPPORTED: A serializable transaction cannot both write data");
    assertThat(secured.root("MATCH (s:Slip) RETURN count(*)")).isEqualTo("[0]");
  }

  @Test
  void itIsRefusedUntilAnUpgradeIsFinalized() {
    cluster = CalmCluster.ofSecondLevel(2);
    secured = new SecuredCluster(cluster);
    openCard();
    assertThat(outcome(SERIALIZABLE, PAY)).contains("admin finalize");
    assertThat(outcome(Map.of(), "CALL keystone.setTeam('root', {isolation: 'serializable'})"))
        .contains("admin finalize");
    assertThat(outcome(Map.of(), "CALL keystone.setUser('root', {isolation: 'snapshot'})"))
        .contains("admin finalize");

    cluster.finalizeUpgrade();
    debits("root", SERIALIZABLE, 60);
    assertThat(secured.root(SPENT)).isEqualTo("[60]");
  }

  private void openCard() {
    secured.root(
        "CREATE CONSTRAINT FOR (c:Card) REQUIRE c.id IS KEY", "CREATE (:Card {id: 1, cap: 100})");
  }

  /** Whether one that has summed the payments fails, once a serializable rival has added one. */
  private boolean losesARace(String user, Map<String, String> metadata) {
    OpenTransaction open = begin(user, metadata);
    open.run(SPENT);
    assertThat(open.run(PAY)).isEmpty();
    secured.with(SERIALIZABLE, "root", PAY);
    String outcome = open.commit();
    assertThat(outcome).matches("ok|CONFLICT.*");
    return !outcome.equals("ok");
  }

  private List<String> debits(String user, Map<String, String> metadata, long amount) {
    var calls = IntStream.range(0, 16).mapToObj(i -> start(i % 2, user, metadata, DEBIT, amount));
    return calls.toList().stream().map(cluster::await).toList();
  }

  private String outcome(Map<String, String> metadata, String statement) {
    return cluster.await(start(0, "root", metadata, statement, 0));
  }

  private CompletableFuture<String> start(
      int proxy, String user, Map<String, String> metadata, String statement, long amount) {
    return cluster.start(
        proxy,
        cluster.identityOf(user),
        optionsOf(metadata),
        transaction -> {
          try {
            return CalmCluster.autoCommit(transaction, statement, Map.of("amount", amount));
          } catch (KeystoneException e) {
            return e.code() + ": " + e.getMessage();
          }
        });
  }

  private OpenTransaction begin(String user, Map<String, String> metadata) {
    var open = new OpenTransaction(cluster, 1, cluster.identityOf(user), optionsOf(metadata));
    // A first statement may start early, and would then be rechecked without any certificate (T7).
    open.run("RETURN 1");
    return open;
  }

  private static TransactionOptions optionsOf(Map<String, String> metadata) {
    return new TransactionOptions(false, TransactionOptions.DEFAULT_TIMEOUT, metadata);
  }
}
