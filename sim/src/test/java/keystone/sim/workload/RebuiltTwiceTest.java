package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import keystone.blob.Priority;
import keystone.directory.client.AdminClient;
import keystone.model.VertexId;
import keystone.model.change.UsedKeys;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.sim.cluster.Machine;
import keystone.store.history.Replay;
import keystone.wire.Message;
import keystone.wire.directory.AdminCommand;
import keystone.wire.history.EpochLinks;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryRequest;
import keystone.wire.history.HistoryState;
import keystone.wire.history.ShardOrder;
import keystone.wire.storage.PinnedManifests;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After several losses, a key is used exactly if something of its transaction is left (Q9). */
final class RebuiltTwiceTest extends RebuildFixture {
  private static final int KEYS = 200;
  private static final String WITH_COMMAND =
      "CREATE (:B) WITH 1 AS one CALL keystone.setTimeProperty('T%d', 'ts')";

  @Test
  void twoRebuildsMayEachTakeBackAPart() {
    run("MATCH (a:A) SET a.keys = []");
    writeAndLose(KEYS, RebuiltTwiceTest::appendOf);

    List<Object> left = run("MATCH (a:A) UNWIND a.keys AS key RETURN DISTINCT key");
    assertThat(left).hasSizeBetween(1, KEYS - 1);
    assertThat(usedKeys(KEYS)).containsExactlyInAnyOrderElementsOf(left);
  }

  @Test
  void anEdgeThatIsMendedAtEachEndInTurnKeepsItsKey() {
    writeAndLose(KEYS, RebuiltTwiceTest::linkOf);

    List<Object> left = run("MATCH ()-[f:F]->() RETURN f.key");
    assertThat(left).hasSizeBetween(1, KEYS - 1);
    assertThat(usedKeys(KEYS)).containsExactlyInAnyOrderElementsOf(left);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void andThroughAnyNumberOfLosses(int seed) {
    Random random = new Random(seed);
    run("MATCH (a:A) SET a.keys = []");
    stallArchive();
    Set<Object> left = Set.of();
    for (int loss = 0; loss < 6; loss++) {
      // A free key is used again, perhaps for other work.
      for (int key = 0; key < KEYS; key++) {
        if (!left.contains((long) key) && (loss == 0 || random.nextBoolean())) {
          String statement = random.nextInt(4) == 0 ? appendOf(key) : linkOf(key);
          assertThat(runKeyed(key, statement)).isEqualTo("ok");
        }
      }
      List<Machine> nodes = new ArrayList<>(cluster.storage());
      nodes.remove(random.nextInt(nodes.size()));
      loseDisks(nodes);
      rebuild();
      simulation.runFor(Duration.ofSeconds(5));

      left =
          rows(
              "MATCH ()-[f:F]->() RETURN f.key AS key UNION MATCH (a:A) UNWIND a.keys AS key RETURN key");
      assertThat(left).hasSizeBetween(1, KEYS - 1);
      assertThat(usedKeys(KEYS)).as("after loss %d", loss + 1).hasSameElementsAs(left);
    }
  }

  @Test
  void aChangeOfTheCatalogKeepsItsKeyThroughBoth() {
    writeAndLose(100, WITH_COMMAND::formatted);

    assertThat(usedKeys(100)).hasSize(100);
  }

  @Test
  @Tag("second-level")
  void evenIfItWasSentBeforeTheUpgradeEnded() {
    Levels build = new Levels(Level.SECOND.number(), Level.THIRD.number());
    cluster.machines().forEach(machine -> machine.restartAs(build));
    simulation.runUntil(() -> cluster.isFullyReplicated() && proxies.size() == 4, LIMIT);
    proxies.subList(0, 2).clear();
    simulation.runFor(Duration.ofSeconds(30));
    int key = first(each -> VertexId.of(UsedKeys.LABEL, "0:k" + each).partition(PARTITIONS) == 3);
    int id = first(each -> !holdersOf(partitionOf(each)).equals(holdersOf(3)));

    // The call is held up while the level rises and an epoch begins, which its session outlasts.
    // Epochs begin a second apart, and the rise takes a second.
    writeAndAwaitEpoch();
    simulation.runFor(Duration.ofMillis(900));
    var _ =
        new AdminClient(operator, operator, cluster.directoryAddresses())
            .call(new AdminCommand.Finalize(build.newest()), LIMIT);
    simulation.runFor(Duration.ofMillis(950));
    String proxy = proxies.getFirst().process().name();
    List<Message> delayed = new ArrayList<>();
    isLost =
        (from, message) ->
            from.equals(proxy)
                && (!delayed.isEmpty() || message.toString().contains("ChangeCatalog"))
                && delayed.add(message);
    var call =
        startKeyed(
            key,
            "MATCH (a:A {id: %d}) SET a.u = -1 WITH a CALL keystone.setTimeProperty('T', 'ts')"
                .formatted(id));
    simulation.runUntil(() -> observer.image().level() == build.newest(), LIMIT);
    long raised = observer.image().version();
    writeAndAwaitEpoch();
    simulation.runFor(Duration.ofMillis(30));
    isLost = RebuiltTwiceTest::isOfArchive;
    assertThat(simulation.await(call, LIMIT)).isEqualTo("ok");
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(history().archive().frontier()).isGreaterThanOrEqualTo(raised);
    assertThat(history().unarchivedKeys()).as("it went without its key").isEmpty();

    loseDisks(holdersOf(3));
    rebuild();
    simulation.runFor(Duration.ofSeconds(5));
    loseDisks(holdersOf(partitionOf(id)));
    rebuild();

    assertThat(run("MATCH (a:A) WHERE a.u + 1 = 0 RETURN a.id")).isEmpty();
    assertThat(runKeyed(key, "CREATE (:Again)")).isEqualTo("ALREADY_APPLIED");
  }

  /** Its header is held back in the bucket, as a slow upload would be. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEpochThatArrivesAfterARebuildIsNotReplayed(boolean logged) {
    stallArchive();
    IntStream.range(0, KEYS).forEach(key -> runKeyed(key, linkOf(key)));
    HistoryCommand.Advance late = awaitUnloggedEpoch(0);
    loseAllBeforeItArrives(late);
    if (logged) {
      simulation.await(directory().apply(late), LIMIT);
    }
    simulation.runFor(Duration.ofSeconds(5));
    loseDisks(holdersOf(3));
    rebuild();

    assertThat(run("MATCH (a:A) WITH * MATCH (a)-[f:F]-() RETURN f.key")).isEmpty();
    assertThat(usedKeys(KEYS)).isEmpty();
  }

  /** Both attempts start at the frontier, and the rebuild goes on from the end of the first. */
  @Test
  void norIsOneThatOverlapsTheEpochAfterTheRebuild() {
    stallArchive();
    runKeyed(0, linkOf(0));
    HistoryCommand.Advance replayed = awaitUnloggedEpoch(0);
    IntStream.range(1, KEYS).forEach(key -> runKeyed(key, linkOf(key)));
    HistoryCommand.Advance late = awaitUnloggedEpoch(replayed.through());
    assertThat(late.after()).isEqualTo(replayed.after());
    loseAllBeforeItArrives(late);

    isLost = (_, message) -> message instanceof PinnedManifests.Request;
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(history().archive().frontier()).isGreaterThan(late.through());
    loseDisks(holdersOf(3));
    rebuild();

    assertThat(run("MATCH (a:A) WITH * MATCH (a)-[f:F]-() RETURN DISTINCT f.key"))
        .containsExactly(0L);
    assertThat(usedKeys(KEYS)).containsExactly(0L);
  }

  /**
   * Lets the archive write a header that ends beyond a version, and keeps it from the directory.
   */
  private HistoryCommand.Advance awaitUnloggedEpoch(long beyond) {
    List<HistoryCommand.Advance> held = new ArrayList<>();
    isLost =
        (from, message) -> {
          if (message instanceof HistoryRequest request
              && !from.equals("operator")
              && request.command() instanceof HistoryCommand.Advance advance) {
            return advance.through() <= beyond || held.add(advance);
          }
          return !held.isEmpty() && isOfArchive(from, message);
        };
    simulation.runUntil(() -> !held.isEmpty(), LIMIT);
    return held.getFirst();
  }

  private void loseAllBeforeItArrives(HistoryCommand.Advance epoch) {
    String header = epoch.header();
    int sizeBytes = new EpochLinks.Link(header, 0).sizeBytes();
    byte[] content = simulation.await(blobs().get(header, 0, sizeBytes, Replay.PATIENT), LIMIT);
    simulation.await(blobs().delete(header), LIMIT);
    loseDisks(cluster.storage());
    rebuild();
    simulation.await(blobs().put(header, ByteBuffer.wrap(content), Priority.DURABILITY), LIMIT);
  }

  private static int first(IntPredicate fits) {
    return IntStream.range(0, KEYS).filter(fits).findFirst().orElseThrow();
  }

  private static int partitionOf(long id) {
    return VertexId.of(1, id).partition(PARTITIONS);
  }

  /** Returns as that epoch begins. */
  private void writeAndAwaitEpoch() {
    BiPredicate<String, Message> before = isLost;
    AtomicBoolean begun = new AtomicBoolean();
    isLost =
        (from, message) -> {
          begun.compareAndSet(false, message instanceof ShardOrder);
          return before.test(from, message);
        };
    proxies.getLast().await(simulation, "CREATE (:B)", LIMIT);
    simulation.runUntil(begun::get, LIMIT);
  }

  private HistoryState history() {
    return simulation.await(directory().look(), LIMIT).state();
  }

  private static String appendOf(int key) {
    return ends(key) + "SET a.keys = a.keys + %d, b.keys = b.keys + %<d".formatted(key);
  }

  private static String linkOf(int key) {
    return ends(key) + "CREATE (a)-[:F {key: %d}]->(b)".formatted(key);
  }

  private static String ends(int key) {
    return "MATCH (a:A {id: %d}), (b:A {id: %d}) ".formatted(key % 20, 20 + key / 10);
  }

  private static boolean isOfArchive(String from, Message message) {
    return message instanceof PinnedManifests.Request
        || (message instanceof ShardOrder && !from.equals("operator"));
  }

  private void stallArchive() {
    simulation.runFor(Duration.ofSeconds(5));
    isLost = RebuiltTwiceTest::isOfArchive;
  }

  private void writeAndLose(int keys, IntFunction<String> statement) {
    stallArchive();
    for (int key = 0; key < keys; key++) {
      assertThat(runKeyed(key, statement.apply(key))).isEqualTo("ok");
    }
    loseTwice();
  }

  /** The second loss spares one node that has a rebuilt partition. */
  private void loseTwice() {
    loseDisks(holdersOf(3));
    rebuild();
    simulation.runFor(Duration.ofSeconds(5));
    Machine spared = holdersOf(3).getFirst();
    loseDisks(cluster.storage().stream().filter(node -> !node.equals(spared)).toList());
    rebuild();
  }

  private List<Object> usedKeys(int keys) {
    return IntStream.range(0, keys)
        .filter(this::isUsed)
        .<Object>mapToObj(key -> (long) key)
        .toList();
  }

  /** Its writes cancel out, so it leaves a free key free. */
  private boolean isUsed(int key) {
    String outcome = runKeyed(key, "CREATE (a:Again) DELETE a");
    assertThat(outcome).isIn("ok", "ALREADY_APPLIED");
    return !outcome.equals("ok");
  }
}
