package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keystone.cypher.ast.PathPattern;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A search from both ends finds the paths that a plain recursion over a list of edges does. */
final class TwoEndedSelectorsTest {
  private static final int VERTICES = 6;
  private static final int EDGES = Integer.getInteger("selectors.edges", 7);
  private static final int ANY = PathPattern.Repeat.UNBOUNDED;
  private static final List<List<Integer>> REPEATS =
      List.of(
          List.of(1, ANY),
          List.of(0, ANY),
          List.of(2, ANY),
          List.of(1, 8),
          List.of(0, 7),
          List.of(7, ANY),
          List.of(2, 3),
          List.of(1, 1));

  private record Edge(int id, int from, int to) {}

  /** Takes the arrows of one repetition, and whether the vertex after it must be even. */
  private record Link(List<String> arrows, int min, int max, boolean even) {
    String text(int position) {
      return " (()%s()){%d,%s} (n%d%s)"
          .formatted(
              String.join("()", arrows), min, max == ANY ? "" : max, position, even ? ":Even" : "");
    }
  }

  private record Condition(String text, Predicate<Match> test) {}

  private record Match(List<Long> edges, List<Long> nodes) {}

  private static final List<Condition> CONDITIONS =
      List.of(
          new Condition("true", _ -> true),
          new Condition("true", _ -> true),
          new Condition("length(p) % 3 = 1", match -> match.edges.size() % 3 == 1),
          new Condition("n0.id <> n1.id", match -> !match.nodes.get(0).equals(match.nodes.get(1))));

  private final List<Edge> edges = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("selectors.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void randomPatterns(int seed) {
    Random random = new Random(seed);
    MemoryDatabase database = graph(random, seed);
    int searched = 0;
    for (int i = 0; i < 30; i++) {
      StringBuilder pattern = new StringBuilder("(a)");
      links.clear();
      for (int position = 0, count = 2 + random.nextInt(2); position < count; position++) {
        links.add(link(random));
        pattern.append(links.getLast().text(position));
      }
      int start = random.nextInt(VERTICES);
      int groups = 1 + random.nextInt(3);
      Condition condition = any(CONDITIONS, random);
      String text =
          """
          MATCH (a:V {id: %d}), (n%d:V) MATCH SHORTEST %d GROUPS (p = %s WHERE %s)
          RETURN [e IN relationships(p) | e.id], [n0.id, n1.id%s]
          """
              .formatted(
                  start,
                  links.size() - 1,
                  groups,
                  pattern,
                  condition.text,
                  links.size() > 2 ? ", n2.id" : "");
      List<Match> all = new ArrayList<>();
      list(start, 0, new Match(List.of(), List.of()), all);
      all.removeIf(condition.test.negate());

      assertThat(database.run(text).rows().stream().map(String::valueOf).sorted().toList())
          .as(text)
          .isEqualTo(shortest(all, groups));
      String plan = String.valueOf(database.run("EXPLAIN " + text).summary().plan());
      searched += plan.contains("PatternByLength") ? 1 : 0;
    }
    assertThat(searched).isGreaterThan(10);
  }

  /** For each end, the matches of its least lengths. */
  private static List<String> shortest(List<Match> all, int groups) {
    List<String> kept = new ArrayList<>();
    for (long end = 0; end < VERTICES; end++) {
      Long last = end;
      List<Match> own = all.stream().filter(match -> match.nodes.getLast().equals(last)).toList();
      List<Integer> lengths =
          own.stream().map(match -> match.edges.size()).distinct().sorted().limit(groups).toList();
      own.stream()
          .filter(match -> lengths.contains(match.edges.size()))
          .forEach(match -> kept.add(List.of(match.edges, match.nodes).toString()));
    }
    Collections.sort(kept);
    return kept;
  }

  /** Takes how many edges the current link has crossed. */
  private void list(int at, int crossed, Match so, List<Match> all) {
    if (so.nodes.size() == links.size()) {
      all.add(so);
      return;
    }
    Link link = links.get(so.nodes.size());
    int count = crossed / link.arrows.size();
    int step = crossed % link.arrows.size();
    if (step == 0 && count >= link.min && (!link.even || at % 2 == 0)) {
      list(at, 0, new Match(so.edges, with(so.nodes, at)), all);
    }
    String arrow = link.arrows.get(step);
    for (Edge edge : edges) {
      boolean along = edge.from == at && !arrow.equals("<--");
      boolean against = edge.to == at && !arrow.equals("-->");
      if (count < link.max && (along || against) && !so.edges.contains((long) edge.id)) {
        Match longer = new Match(with(so.edges, edge.id), so.nodes);
        list(along ? edge.to : edge.from, crossed + 1, longer, all);
      }
    }
  }

  private static List<Long> with(List<Long> list, long more) {
    List<Long> longer = new ArrayList<>(list);
    longer.add(more);
    return longer;
  }

  private static Link link(Random random) {
    List<String> arrows =
        IntStream.range(0, any(List.of(1, 1, 1, 2, 3), random))
            .mapToObj(_ -> any(List.of("--", "--", "-->", "<--"), random))
            .toList();
    List<Integer> repeat = any(REPEATS, random);
    return new Link(arrows, repeat.getFirst(), repeat.getLast(), random.nextInt(4) == 0);
  }

  private MemoryDatabase graph(Random random, int seed) {
    MemoryDatabase database = new MemoryDatabase(seed);
    database.run("CREATE CONSTRAINT FOR (v:V) REQUIRE v.id IS UNIQUE");
    for (int id = 0; id < VERTICES; id++) {
      database.run("CREATE (:V%s {id: %d})".formatted(id % 2 == 0 ? ":Even" : "", id));
    }
    for (int id = 0; id < EDGES; id++) {
      Edge edge = new Edge(id, random.nextInt(VERTICES), random.nextInt(VERTICES));
      edges.add(edge);
      database.run(
          "MATCH (a:V {id: %d}), (b:V {id: %d}) CREATE (a)-[:R {id: %d}]->(b)"
              .formatted(edge.from, edge.to, id));
    }
    return database;
  }

  private static <T> T any(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
