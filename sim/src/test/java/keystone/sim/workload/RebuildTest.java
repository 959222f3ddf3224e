package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.blob.Priority;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Unique;
import keystone.model.change.Change;
import keystone.node.history.Rebuild;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.system.Administration;
import keystone.proxy.transaction.TransactionOptions;
import keystone.query.graph.WriteSet;
import keystone.runtime.Fiber;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.Statements;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.store.history.StoredHistory;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.ManifestEdit;
import keystone.store.partition.Partition;
import keystone.wire.directory.Tick;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryRequest;
import keystone.wire.history.ShardOrder;
import keystone.wire.storage.PinnedManifests;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three nodes lose their disks while the archive lags, and their partitions are rebuilt. */
final class RebuildTest extends RebuildFixture {
  private static final int LABEL = 1;

  @Test
  void onlyWhatLayWhollyInTheLostPartitionsGoesBack() {
    Set<Object> archivedRows = rows(ROWS);
    Set<Object> archivedEdges = edges();
    Object cursor = run("CALL db.cdc.current()").getFirst();
    isLost = (_, message) -> message instanceof ShardOrder;
    run("UNWIND range(40, 69) AS id CREATE (:A {id: id, u: id})");
    link(7);
    run("MATCH (a:A) WHERE a.id % 2 = 0 SET a.u = a.u + 1000");
    run("MATCH ()-[e:E {n: 1}]->() SET e.n = 3");
    run("MATCH (a:A) WHERE a.id % 9 = 0 DETACH DELETE a");
    importRing(100, 130);
    Set<Object> latestRows = rows(ROWS);
    Set<Object> latestEdges = edges();
    loseDisks(victims);
    isLost = (_, _) -> false;

    Rebuild rebuild = newRebuild();
    Rebuild.Plan plan = await(rebuild::plan).orElseThrow();
    apply(rebuild, plan);

    assertThat(plan.manifests()).containsKey(3).hasSizeLessThan(PARTITIONS);
    Predicate<Object> wasLost =
        id -> plan.manifests().containsKey(VertexId.of(LABEL, (Long) id).partition(PARTITIONS));
    Set<Object> expectedRows = mix(archivedRows, latestRows, row -> wasLost.test(row.getFirst()));
    assertThat(plan.bareVertices())
        .isNotEmpty()
        .allMatch(vertex -> expectedRows.add(Arrays.asList(vertex.key(), null)));
    assertThat(rows(ROWS)).isEqualTo(expectedRows);
    assertThat(edges())
        .isEqualTo(
            mix(archivedEdges, latestEdges, edge -> edge.stream().limit(2).allMatch(wasLost)));
    assertThatThrownBy(() -> run("CALL db.cdc.query('" + cursor + "')"))
        .hasMessageContaining("change identifier");

    simulation.runUntil(
        () -> observer.image().catalog().uniques().stream().allMatch(Unique::isReady), LIMIT);
    assertThat(run("SHOW CONSTRAINTS YIELD name")).contains("u", "typed");
    assertThat(
            run("CALL keystone.checkConstraint('u') YIELD missing, stray RETURN missing + stray"))
        .containsExactly(0L);
    simulation.runUntil(cluster::isFullyReplicated, LIMIT);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(countAt("early")).isEqualTo("[40]");
    Object later = run("CALL db.cdc.earliest()").getFirst();
    run("CREATE (:A {id: 999})");
    assertThat(run("CALL db.cdc.query('" + later + "')")).hasSize(1);
    assertThat(
            await(() -> new StoredHistory(blobs()).at(observer.image().clusterId(), Instant.MAX))
                .orElseThrow()
                .checkpoint()
                .version())
        .isGreaterThan(plan.point().version());
  }

  @Test
  void aWriteThatWasPreparedBeforeTheLossLeavesNoHalf() {
    Set<Object> before = edges();
    Statements slow = proxies.getLast();
    isLost =
        (from, message) ->
            from.equals(slow.process().name())
                && message instanceof Tick tick
                && !tick.work().commits().isEmpty();
    var write = Fiber.submit(slow.process(), () -> slow.run(linking(5), Map.of()));
    simulation.runFor(Duration.ofMillis(200));
    loseDisks(victims);
    Rebuild rebuild = newRebuild();
    Rebuild.Plan plan = await(rebuild::plan).orElseThrow();
    isLost = (_, _) -> false;
    simulation.runFor(Duration.ofSeconds(1));
    apply(rebuild, plan);
    simulation.await(write, LIMIT);

    assertThat(edges()).containsAll(before).hasSize(before.size() + 35);
  }

  @Test
  void aRebuildThatDiesBeforeItsLastStepCanBeRunAgain() {
    Set<Object> before = edges();
    loseDisks(victims);
    Rebuild first = newRebuild();
    Rebuild.Plan plan = await(first::plan).orElseThrow();
    isLost =
        (_, message) ->
            message instanceof HistoryRequest request
                && request.command() instanceof HistoryCommand.Pass;
    assertThatThrownBy(() -> apply(first, plan)).hasMessageContaining("does not answer");
    isLost = (_, _) -> false;
    victims.forEach(Machine::losePower);
    victims.forEach(Machine::start);
    simulation.runFor(Duration.ofSeconds(15));

    Rebuild second = newRebuild();
    apply(second, await(second::plan).orElseThrow());

    assertThat(edges()).isEqualTo(before);
    assertThat(await(second::plan)).isEmpty();
  }

  @Test
  void aPartitionIsNotGivenUpWhileOneOfItsNodesIsAway() {
    victims.getFirst().losePower();
    loseDisks(victims.subList(1, 3));

    assertThatThrownBy(() -> await(newRebuild()::plan)).hasMessageContaining("may not be lost");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void disksCanBeLostAgainBeforeTheNextCheckpoint(int shift, boolean archivesBetween) {
    isLost = (_, message) -> message instanceof ShardOrder;
    run("UNWIND range(40, 69) AS id CREATE (:A {id: id, u: id})");
    link(7);
    run("MATCH (a:A) WHERE a.id % 9 = 0 DETACH DELETE a");
    loseDisks(victims);
    isLost =
        (from, message) ->
            message instanceof PinnedManifests.Request
                || (!archivesBetween && message instanceof ShardOrder && !from.equals("operator"));
    rebuild();
    Set<Object> rebuilt = edges();
    simulation.runFor(Duration.ofSeconds(5));

    loseDisks(holdersOf(3 + shift));
    rebuild();

    assertThat(edges()).containsAnyElementsOf(rebuilt);
    if (archivesBetween || shift == 0) {
      assertThat(edges()).isEqualTo(rebuilt);
    }
  }

  @Test
  void verticesDoNotComeBackUnderAnotherKey() {
    run("CREATE CONSTRAINT k FOR (b:B) REQUIRE b.id IS KEY");
    run("MATCH (a:A) CREATE (b:B {id: a.id, number: 100 - a.id})-[:F]->(a), (b)-[:F]->(b)");
    run("MATCH (b:B) MATCH (c:B {id: b.id + 1}) CREATE (b)-[:F]->(c)");
    run("MATCH (a:A) SET a:Second");
    simulation.runFor(Duration.ofSeconds(5));
    isLost = (_, message) -> message instanceof ShardOrder;
    run("MATCH (b:B) DETACH DELETE b");
    run("MATCH (a:A) REMOVE a:Second");
    run("DROP CONSTRAINT k");
    run("CREATE CONSTRAINT k FOR (b:B) REQUIRE b.number IS KEY");
    run("CREATE CONSTRAINT FOR (s:Second) REQUIRE s.code IS KEY");
    loseDisks(victims);
    isLost = (_, _) -> false;

    rebuild();

    assertThat(run("MATCH (b:B) RETURN b.number")).isEmpty();
    assertThat(run("MATCH ()-[f:F]->() RETURN count(f)")).containsExactly(0L);
    assertThat(run("MATCH (a:A) RETURN sum(COUNT { (a)<-[:F]-() })")).containsExactly(0L);
    assertThat(rows("MATCH (a:A) RETURN labels(a)")).containsExactly(List.of("A"));
  }

  @Test
  void whatARestoreHasStagedStaysForTheHistory() {
    String staged =
        new BucketLayout(observer.image().clusterId(), 0).stagingPrefix(3, "a") + ".seg";
    simulation.await(blobs().put(staged, ByteBuffer.allocate(1), Priority.BACKGROUND), LIMIT);
    loseDisks(victims);

    rebuild();
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(cluster.bucket().names()).contains(staged);
  }

  @Test
  void noDuplicateGetsInWhileAConstraintIsBuiltAgain() {
    loseDisks(victims);
    rebuild();

    assertThatThrownBy(() -> run("CREATE (:A {id: 100, u: 7})"))
        .hasMessageContaining("already exists");
    assertThat(run("SHOW CONSTRAINTS YIELD name")).contains("u");
  }

  @Test
  void verticesComeBackWithAKeyThatHasBeenReleasedSince() {
    run("CREATE CONSTRAINT k FOR (b:B) REQUIRE b.id IS UNIQUE");
    run("UNWIND range(1, 40) AS i CREATE (:B {id: i, said: i})");
    simulation.runFor(Duration.ofSeconds(5));
    isLost = (_, message) -> message instanceof ShardOrder;
    run("CREATE (:B)");
    loseDisks(victims);
    isLost = (_, _) -> false;

    rebuild();

    assertThat(run("MATCH (b:B) WHERE b.id = b.said RETURN count(*)")).containsExactly(40L);
  }

  @Test
  void eventsKeepTheirKeysWhileAConstraintIsBuiltAgain() {
    run("CREATE CONSTRAINT pair FOR (a:A) REQUIRE (a.u, a.id) IS KEY");
    loseDisks(victims);
    rebuild();

    run("MATCH (a:A {id: 7}) SET a.seen = true");
    assertThat(observer.image().catalog().uniques())
        .anyMatch(each -> each.name().equals("pair") && each.isRestoring());

    assertThat(
            run(
                "CALL db.cdc.earliest() YIELD id AS start CALL db.cdc.query(start) YIELD event RETURN event.keys.A"))
        .containsExactly(List.of(Map.of("id", 7L), Map.of("u", 7L, "id", 7L)));
  }

  @Test
  void aWriteThatIsKeptKeepsItsIdempotencyKey() {
    isLost = (_, message) -> message instanceof ShardOrder;
    IntStream.range(0, 20).forEach(this::addOnce);
    loseDisks(victims);
    isLost = (_, _) -> false;
    rebuild();
    IntStream.range(0, 20).forEach(this::addOnce);

    assertThat(run("MATCH (a:A) RETURN max(a.sum)")).containsExactly(20L);
  }

  @Test
  void aWriteThatIsLostWithItsKeyCanBeRepeated() {
    String add = "MATCH (a:A {id: %d}) SET a.sum = coalesce(a.sum, 0) + 1";
    String count = "MATCH (a:A) RETURN count(a.sum)";
    isLost = (_, message) -> message instanceof ShardOrder;
    IntStream.range(0, 40).forEach(id -> runOnce(id, add.formatted(id)));
    loseDisks(victims);
    isLost = (_, _) -> false;
    rebuild();
    long kept = (Long) run(count).getFirst();
    IntStream.range(0, 40).forEach(id -> runOnce(id, add.formatted(id)));

    assertThat((Long) run(count).getFirst()).isGreaterThan(kept);
    assertThat(run("MATCH (a:A) RETURN max(a.sum)")).containsExactly(1L);
  }

  @Test
  void soCanOneWhoseKeyWasInAnotherPartition() {
    IntConsumer create = id -> runOnce(id, "CREATE (:A {id: %d})".formatted(id));
    isLost = (_, message) -> message instanceof ShardOrder;
    IntStream.range(100, 140).forEach(create);
    loseDisks(victims);
    isLost = (_, _) -> false;
    rebuild();
    IntStream.range(100, 140).forEach(create);

    assertThat(run("MATCH (a:A) WHERE a.id >= 100 RETURN a.id")).hasSize(40);

    // A second use of a key is not revoked with the first.
    IntStream.range(100, 140).forEach(key -> runOnce(key, "CREATE (:Again)"));
    assertThat(run("MATCH (a:Again) RETURN a")).isEmpty();
  }

  @Test
  void butNotOneThatAlsoChangedTheCatalog() {
    isLost = (_, message) -> message instanceof ShardOrder;
    for (int id = 100; id < 140; id++) {
      runOnce(
          id,
          "CREATE (:A {id: %d}) WITH 1 AS one CALL keystone.setTimeProperty('T%<d', 'ts')"
              .formatted(id));
    }
    loseDisks(victims);
    isLost = (_, _) -> false;
    rebuild();

    IntStream.range(100, 140).forEach(key -> runOnce(key, "CREATE (:Again)"));
    assertThat(run("MATCH (a:A) WHERE a.id >= 100 RETURN a.id")).hasSizeBetween(1, 39);
    assertThat(run("MATCH (a:Again) RETURN a")).isEmpty();
  }

  @Test
  void anEdgeThatOutlivesTheLossOfEachEndKeepsItsKey() {
    IntConsumer link =
        key ->
            runOnce(
                key,
                "MATCH (a:A {id: %d}), (b:A {id: %d}) CREATE (a)-[:F {key: %d}]->(b)"
                    .formatted(key % 20, 20 + key / 20, key));
    isLost =
        (from, message) ->
            message instanceof PinnedManifests.Request
                || (message instanceof ShardOrder && !from.equals("operator"));
    IntStream.range(0, 400).forEach(link);
    loseDisks(victims);
    rebuild();
    simulation.runFor(Duration.ofSeconds(5));
    loseDisks(holdersOf(4));
    rebuild();
    IntStream.range(0, 400).forEach(link);

    assertThat(run("MATCH ()-[f:F]->() RETURN f.key")).isNotEmpty().doesNotHaveDuplicates();
  }

  /** As release 0.3.0 commits under a key. */
  private void addOnce(int key) {
    runOnce(key, "MATCH (a:A) SET a.sum = coalesce(a.sum, 0) + 1");
  }

  private void runOnce(int key, String statement) {
    assertThat(runKeyed(key, statement)).isIn("ok", "ALREADY_APPLIED");
  }

  /** Among many nodes, some locators keep their arcs, and so have no other cause to gather. */
  @Test
  @Tag("wide")
  void lookupsFindTheValuesThatComeBack() {
    run("MATCH (a:A) SET a.code = a.id");
    simulation.runFor(Duration.ofSeconds(5));
    isLost = (_, message) -> message instanceof ShardOrder;
    // Until merges have dropped the old values.
    for (int round = 0; round < 10; round++) {
      run("MATCH (a:A) SET a.code = a.id + 1000");
      link(3);
      simulation.runFor(Duration.ofSeconds(2));
    }
    run("CREATE INDEX codes FOR (a:A) ON (a.code)");
    run("CALL db.awaitIndexes()");
    simulation.runFor(Duration.ofSeconds(5));
    loseDisks(victims);
    isLost = (_, _) -> false;
    Rebuild rebuild = newRebuild();
    apply(rebuild, await(rebuild::plan).orElseThrow());

    assertThat(run("MATCH (a:A) WHERE a.code + 0 < 1000 RETURN a.code"))
        .isNotEmpty()
        .allSatisfy(code ->
            assertThat(run("MATCH (a:A {code: " + code + "}) RETURN a.id")).containsExactly(code));
  }

  private static Set<Object> mix(
      Set<Object> archived, Set<Object> latest, Predicate<List<?>> goesBack) {
    return Stream.concat(
            archived.stream().filter(row -> goesBack.test((List<?>) row)),
            latest.stream().filter(row -> !goesBack.test((List<?>) row)))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void importRing(int from, int to) {
    WriteSet ring = new WriteSet();
    for (int id = from; id < to; id++) {
      ring.putVertex(VertexId.of(LABEL, id), PropertyMap.EMPTY);
      ring.addEdge(
          VertexId.of(LABEL, id),
          0,
          VertexId.of(LABEL, Math.max(from, id - 1)),
          1L << 40 | id,
          PropertyMap.EMPTY);
    }
    SortedMap<Integer, List<Change>> shares =
        ring.changes().stream()
            .collect(
                groupingBy(
                    change -> change.vertex().partition(PARTITIONS),
                    TreeMap::new,
                    Collectors.toList()));
    shares.replaceAll((partition, changes) -> await(() -> upload(partition, changes)));
    Statements proxy = proxies.getFirst();
    simulation.await(
        Fiber.submit(
            proxy.process(),
            () -> {
              try (Administration administration = ((ProxyLoop) proxy.database()).administer()) {
                return administration.commit(List.of(), shares);
              }
            }),
        LIMIT);
  }

  private List<Change> upload(int partition, List<Change> changes) {
    Store store = new Store(blobs(), StoreSettings.withMemory(1 << 20), operator);
    try (Partition data = store.newPartition(partition, PARTITIONS)) {
      data.commit(data.prepare(new TransactionId(1, 1), changes), 1);
      String prefix =
          new BucketLayout(
                  observer.image().clusterId(), observer.image().ownerRecord().ownerEpoch())
              .uploadPrefix(99, partition, 1);
      ManifestEdit edit = Fiber.await(store.flush(data, 1, prefix, observer.image().catalog()));
      return requireNonNull(edit.applyTo(Manifest.EMPTY)).segments().stream()
          .<Change>map(ref -> ref.attachment(changes.getFirst().vertex()))
          .toList();
    }
  }

  private String countAt(String checkpoint) {
    Statements proxy = proxies.getFirst();
    return simulation.await(
        Fiber.submit(
            proxy.process(),
            () -> {
              try (var transaction =
                  proxy
                      .database()
                      .begin(new TransactionOptions(true, 0, Map.of("asOf", checkpoint)))) {
                return CalmCluster.autoCommit(
                    transaction, "MATCH (a:A) RETURN count(a.u)", Map.of());
              }
            }),
        LIMIT);
  }
}
