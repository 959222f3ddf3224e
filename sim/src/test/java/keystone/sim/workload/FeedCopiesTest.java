package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.change.Change;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.proxy.access.Identity;
import keystone.sim.workload.StrictCopy.Element;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Copies that follow the feed, by ids and by keys, equal the graph that their user may see after
 * each of many random transactions.
 */
final class FeedCopiesTest {
  private static final int PARTITIONS = 4;
  private static final int STEPS = 150;
  private static final Pattern BLANK = Pattern.compile("#[a-z]+");

  /** Each blank is filled at random. A vertex's `n` never changes, and finds it. */
  private static final List<String> WRITES =
      List.of(
          "WITH #n AS n MERGE (a:A {id: n}) SET a.n = n",
          "CREATE (:K {n: #n, bank: 1, number: #key})",
          "MATCH (v {n: #n}) SET v.x = #key",
          "MATCH (v:K {n: #n}) WITH v LIMIT 1 SET v.number = #key",
          "MATCH (v:K {n: #n}), (w:K) WITH v, w, v.number AS a, w.number AS b LIMIT 1 SET v.number = b, w.number = a",
          "MATCH (v:K {n: #n}) WITH v, v.number AS k DETACH DELETE v CREATE (:K {n: #n, bank: 1, number: k})",
          "MATCH (v {n: #n}) SET v:Sealed",
          "MATCH (v:Sealed) REMOVE v:Sealed",
          "MATCH (v {n: #n}), (w {n: #n}) WITH v, w LIMIT 3 CREATE (v)-[:E {at: #time, y: #key}]->(w)",
          "MATCH (v:K), (w {n: #n}) WITH v, w LIMIT 2 CREATE (w)-[:E {at: #time, y: #key}]->(v)",
          "MATCH ({n: #n})-[e:E]-() SET e.y = #key",
          "MATCH ({n: #n})-[e:E]-() SET e.at = #time",
          "MATCH ({n: #n})-[e:E]->() DELETE e",
          "MATCH (v {n: #n}) WITH v LIMIT 1 DETACH DELETE v",
          "MATCH (v:K) WHERE NOT (v)--() DELETE v",
          "MATCH (v:K {n: #n}) WITH collect(v) AS same WHERE size(same) > 1 CALL apoc.refactor.mergeNodes(same, {properties: 'overwrite'}) YIELD node RETURN 1",
          "CALL keystone.expireBefore('E', 'at', #cutoff)");

  /** One user's copies, and the graph as it saw that after each step. */
  private static final class Reader {
    final Identity user;
    final List<StrictCopy> copies = List.of(new StrictCopy(false), new StrictCopy(true));
    final TreeMap<Long, Map<Object, Element>> graphs = new TreeMap<>();
    Object cursor;

    Reader(Identity user, Object cursor) {
      this.user = user;
      this.cursor = cursor;
    }
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCopyEqualsTheGraph(int seed) {
    new Run(seed).check();
  }

  private static final class Run {
    private final Random random;
    private final CalmCluster cluster;
    private final boolean isDiff;
    private final Identity root;
    private final List<Reader> readers;
    private long step;
    private long cutoff = 100;

    Run(int seed) {
      random = new Random(seed);
      isDiff = seed % 2 == 0;
      cluster =
          new CalmCluster(
              seed,
              PARTITIONS,
              NodeSettings.withMemory(64 << 20)
                  .with(HistorySettings.within(Duration.ofDays(7), null)));
      cluster.run(0, "CALL keystone.setUser('root', {password: 'a long password', role: 'admin'})");
      root = cluster.identityOf("root");
      Stream.of(
              "CALL keystone.setUser('ann', {password: 'a long password', role: 'read'})",
              "CREATE ROLE limited",
              "DENY TRAVERSE ON GRAPH * NODES Sealed TO limited",
              "GRANT ROLE limited TO ann",
              "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS KEY",
              "CREATE CONSTRAINT FOR (k:K) REQUIRE (k.bank, k.number) IS KEY",
              "CALL keystone.expireBefore('E', 'at', 100)",
              "ALTER DATABASE neo4j SET OPTION txLogEnrichment " + (isDiff ? "'DIFF'" : "'FULL'"))
          .forEach(statement -> rows(root, statement));
      Object start = rows(root, "CALL db.cdc.current()").getFirst().getFirst();
      readers = List.of(new Reader(root, start), new Reader(cluster.identityOf("ann"), start));
    }

    void check() {
      while (step < STEPS) {
        cluster.cluster.setBlobErrorRate(random.nextInt(2));
        for (int left = random.nextInt(1, 50); left > 0; left--) {
          step++;
          if (random.nextInt(25) == 0) {
            load();
          } else {
            transact();
          }
          readers.forEach(
              reader -> reader.graphs.put(step, FollowedCopy.graphOf(cluster, reader.user)));
          cluster.simulation.runFor(Duration.ofMillis(random.nextInt(200)));
        }
        cluster.cluster.setBlobErrorRate(0);
        readers.forEach(this::follow);
      }
    }

    /** Some are refused. Each that commits leaves its step's number in a vertex. */
    private void transact() {
      OpenTransaction open = new OpenTransaction(cluster, 1, root);
      List<String> statements =
          new ArrayList<>(List.of("MERGE (a:A {id: -1}) SET a.step = " + step));
      random
          .ints(random.nextInt(1, 7), 0, WRITES.size())
          .forEach(at -> statements.add(filled(WRITES.get(at))));
      for (String statement : statements) {
        String outcome = open.run(statement);
        if (!outcome.isEmpty() && !outcome.startsWith("[")) {
          assertThat(outcome).as(statement).startsWith("CONSTRAINT_VIOLATED");
          return;
        }
      }
      if (random.nextInt(5) == 0) {
        rows(root, filled(WRITES.getLast()));
      }
      open.commit();
    }

    /** Commits behind a fence, as an import does. Copies are not given this row's own event. */
    private void load() {
      cluster.administer(administration -> {
        String mark = LabelMarks.name("A", "Loaded");
        Catalog catalog = administration.createTokens(List.of(), List.of(), List.of(mark, "step"));
        VertexId vertex = VertexId.of(catalog.labels().token("A"), 1_000 + step);
        PropertyMap row =
            new PropertyMap(new int[] {catalog.properties().token(mark)}, new Object[] {true})
                .patched(
                    new PropertyMap(
                        new int[] {catalog.properties().token("step")}, new Object[] {step}));
        Catalog.Fence fence = administration.closeNames(new int[] {vertex.label()}, new int[0]);
        administration.commit(
            List.of(fence),
            new TreeMap<>(
                Map.of(
                    vertex.partition(PARTITIONS),
                    List.<Change>of(new Change.PutVertex(vertex, row)))));
        administration.reopen(fence);
        return true;
      });
    }

    private String filled(String statement) {
      return BLANK
          .matcher(statement)
          .replaceAll(blank ->
              switch (blank.group()) {
                case "#n" -> Integer.toString(random.nextInt(4));
                case "#key" -> Integer.toString(random.nextInt(40));
                case "#time" -> cutoff + random.nextInt(-1, 8) + (random.nextBoolean() ? "" : ".5");
                default -> ++cutoff + (random.nextBoolean() ? "" : ".25");
              });
    }

    private void follow(Reader reader) {
      TreeMap<Long, List<Map<?, ?>>> transactions = new TreeMap<>();
      for (boolean more = true; more; ) {
        int limit = random.nextInt(1, 40);
        List<List<Object>> page =
            rows(
                reader.user,
                "CALL db.cdc.query('%s', [{select: 'e'}, {select: 'import'}, {select: 'expiry'}]) YIELD id, txId, event RETURN id, txId, event LIMIT %d"
                    .formatted(reader.cursor, limit));
        for (List<Object> row : page) {
          reader.cursor = row.get(0);
          transactions
              .computeIfAbsent((Long) row.get(1), _ -> new ArrayList<>())
              .add((Map<?, ?>) row.get(2));
          assertThat(row.get(1)).isEqualTo(transactions.lastKey());
        }
        more = page.size() == limit;
      }
      for (StrictCopy copy : reader.copies) {
        transactions.values().forEach(events -> apply(events, copy, reader));
        assertThat(copy.elements)
            .containsExactlyInAnyOrderEntriesOf(reader.graphs.lastEntry().getValue());
      }
    }

    private void apply(List<Map<?, ?>> events, StrictCopy copy, Reader reader) {
      Map<Object, Element> graph =
          events.stream()
              .flatMap(event ->
                  event.get("state") instanceof Map<?, ?> states
                          && states.get("after") instanceof Map<?, ?> after
                          && StrictCopy.map(after, "properties").get("step") instanceof Long number
                      ? Stream.of(requireNonNull(reader.graphs.get(number)))
                      : Stream.empty())
              .findAny()
              .orElse(Map.of());
      boolean isImport = "import".equals(events.getFirst().get("eventType"));
      for (Map<?, ?> event : isImport ? events.subList(0, 1) : events) {
        try {
          copy.apply(event, isDiff, graph);

        } catch (AssertionError e) {
          throw new AssertionError(
              "%s got %s among %s".formatted(reader.user.user(), event, events), e);
        }
      }
      copy.endTransaction();
      if (!graph.isEmpty()) {
        assertThat(copy.elements).as("after %s", events).containsExactlyInAnyOrderEntriesOf(graph);
      }
    }

    private List<List<Object>> rows(Identity user, String statement) {
      return FollowedCopy.rows(cluster, user, statement);
    }
  }
}
