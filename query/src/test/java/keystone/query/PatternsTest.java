package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.query.RandomGraph.Arc;
import keystone.query.RandomGraph.Leg;
import keystone.query.RandomGraph.Walk;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Compares patterns with brute force. Each is asked in several ways, because what is done with the
 * rows decides whether hops list, count, merge or limit them.
 */
final class PatternsTest {
  @Property(tries = 200, seed = "1")
  void fixedPatternsMatchBruteForce(@ForAll long seed) {
    Random random = new Random(seed);
    RandomGraph graph = new RandomGraph(random, 2 + random.nextInt(12), random.nextInt(40));
    List<Leg> legs =
        Stream.generate(() -> Leg.random(random)).limit(1 + random.nextInt(3)).toList();
    boolean cycle = random.nextInt(3) == 0;
    // Without a label, a pattern may start from a scan of edges.
    StringBuilder pattern = new StringBuilder(random.nextBoolean() ? "(a:V)" : "(a)");
    List<String> terms = new ArrayList<>(List.of("true"));
    Predicate<Walk> passes = walk -> !cycle || walk.first() == walk.last();
    for (int i = 0; i < legs.size(); i++) {
      int at = i;
      pattern.append(legs.get(i).text("r" + i, ""));
      pattern.append(i < legs.size() - 1 ? "(m" + i + ")" : cycle ? "(a)" : "(z)");
      switch (random.nextInt(i == 0 ? 3 : 7)) {
        case 0 -> {
          terms.add("r%d.ts >= 2".formatted(i));
          passes = passes.and(walk -> ts(walk, at) >= 2);
        }
        case 3 -> {
          terms.add("r%d.ts < r%d.ts".formatted(i - 1, i));
          passes = passes.and(walk -> ts(walk, at - 1) < ts(walk, at));
        }
        case 4 -> {
          terms.add("r%d.ts <= r%d.ts + 0.5".formatted(i, i - 1));
          passes = passes.and(walk -> ts(walk, at) <= ts(walk, at - 1));
        }
        case 5 -> {
          terms.add("r%d.ts = m%d.p".formatted(i, i - 1));
          passes = passes.and(walk -> ts(walk, at) == walk.vertices().get(at) % 3);
        }
        default -> {}
      }
    }
    String match = pattern + " WHERE " + String.join(" AND ", terms);
    List<Walk> walks = graph.walks(legs).stream().filter(passes).toList();
    String end = cycle ? "a" : "z";
    String last = "r" + (legs.size() - 1);

    checkEnds(graph, match, end, walks);
    Comparator<Arc> newestFirst =
        Comparator.comparingLong(Arc::ts).reversed().thenComparingLong(Arc::number);
    check(
        graph,
        "MATCH " + match + " WITH " + last + " AS r ORDER BY r.ts DESC, r.n LIMIT 2 RETURN r.n",
        walks.stream()
            .map(walk -> walk.arcs().getLast())
            .sorted(newestFirst)
            .limit(2)
            .map(arc -> List.of(arc.number())));
    check(
        graph,
        "MATCH " + match + " RETURN r0.n AS first, " + last + ".n, startNode(" + last + ").id",
        walks.stream()
            .map(walk ->
                List.of(
                    walk.arcs().getFirst().number(),
                    walk.arcs().getLast().number(),
                    walk.arcs().getLast().start())));
    check(
        graph,
        "MATCH " + match + " RETURN sum(" + last + ".ts)",
        Stream.of(List.of(walks.stream().mapToLong(walk -> walk.arcs().getLast().ts()).sum())));
    check(
        graph,
        "MATCH " + match + " RETURN " + last + ".n AS n ORDER BY n DESC LIMIT 3",
        walks.stream()
            .map(walk -> walk.arcs().getLast().number())
            .sorted(Comparator.reverseOrder())
            .limit(3)
            .map(List::of));
  }

  @Property(tries = 100, seed = "1")
  void repeatedPatternsMatchBruteForce(@ForAll long seed) {
    Random random = new Random(seed);
    RandomGraph graph = new RandomGraph(random, 2 + random.nextInt(8), random.nextInt(12));
    Leg leg = Leg.random(random);
    int min = random.nextInt(3);
    int max = min + random.nextInt(4);
    List<Walk> walks = graph.walks(leg, min, max);
    String link = leg.text("rs", "*" + min + ".." + max);

    checkEnds(graph, "(a:V)" + link + "(z)", "z", walks);
    checkEnds(
        graph,
        "(a:V)" + link + "(a)",
        "a",
        walks.stream().filter(walk -> walk.first() == walk.last()).toList());
    checkEnds(
        graph,
        "p = (a:V)"
            + link
            + "(z) WHERE none(r IN rs WHERE r.ts = 0) AND all(v IN nodes(p) WHERE v.id <> 1)",
        "z",
        walks.stream()
            .filter(walk ->
                !walk.vertices().contains(1L)
                    && walk.arcs().stream().allMatch(arc -> arc.ts() != 0))
            .toList());
    check(
        graph,
        "MATCH p = (a)"
            + link
            + "(z:V {id: 0}) RETURN [v IN nodes(p) | v.id], [r IN rs | r.n], length(p)",
        walks.stream()
            .filter(walk -> walk.last() == 0)
            .map(walk -> List.of(walk.vertices(), walk.numbers(), (long) walk.arcs().size())));
    checkEnds(
        graph,
        "(a:V)"
            + leg.text("", "")
            + "()"
            + leg.text("", "*0..1")
            + "()"
            + leg.text("", "*1")
            + "(z)",
        "z",
        graph.walks(leg, 2, 3));
    List<Walk> inTimeOrder =
        walks.stream()
            .filter(walk ->
                IntStream.range(1, walk.arcs().size())
                    .allMatch(i -> ts(walk, i - 1) <= ts(walk, i)))
            .toList();
    checkEnds(
        graph,
        "(a:V)"
            + link
            + "(z) WHERE all(i IN range(1, size(rs) - 1) WHERE rs[i - 1].ts <= rs[i].ts)",
        "z",
        inTimeOrder);
    check(
        graph,
        "MATCH p = (a)"
            + link
            + "(:V {id: 0}) WHERE none(i IN range(0, length(p) - 2) WHERE rs[i].ts > rs[i + 1].ts) RETURN [r IN rs | r.n], size(rs)",
        inTimeOrder.stream()
            .filter(walk -> walk.last() == 0)
            .map(walk -> List.of(walk.numbers(), (long) walk.arcs().size())));
    Leg second = Leg.random(random);
    check(
        graph,
        "MATCH (a) ((x)"
            + leg.text("", "")
            + "()"
            + second.text("s", "")
            + "()){1,2} (:V {id: 0}) RETURN [v IN x | v.id], last(s).n",
        Stream.of(List.of(leg, second), List.of(leg, second, leg, second))
            .flatMap(legs -> graph.walks(legs).stream())
            .filter(walk -> walk.last() == 0)
            .map(walk ->
                List.of(
                    walk.arcs().size() == 2
                        ? List.of(walk.first())
                        : List.of(walk.first(), walk.vertices().get(2)),
                    walk.arcs().getLast().number())));
  }

  @Property(tries = 100, seed = "1")
  void shortestPathsMatchBruteForce(@ForAll long seed) {
    Random random = new Random(seed);
    RandomGraph graph = new RandomGraph(random, 2 + random.nextInt(9), random.nextInt(13));
    Leg leg = Leg.random(random);
    int max = 1 + random.nextInt(4);
    Map<String, Predicate<Walk>> conditions =
        Map.of(
            "true",
            _ -> true,
            "all(r IN relationships(p) WHERE r.ts > 0)",
            walk -> walk.arcs().stream().map(Arc::ts).allMatch(ts -> ts > 0),
            "all(i IN range(1, length(p) - 1) WHERE relationships(p)[i - 1].ts < relationships(p)[i].ts)",
            walk ->
                IntStream.range(1, walk.arcs().size()).allMatch(i -> ts(walk, i - 1) < ts(walk, i)),
            "length(p) > 1",
            walk -> walk.arcs().size() > 1);
    conditions.forEach((condition, passes) -> {
      Map<List<Long>, List<Walk>> shortest = new HashMap<>();
      for (Walk walk : graph.walks(leg, 1, max)) {
        if (walk.first() != walk.last() && passes.test(walk)) {
          List<Walk> best =
              shortest.computeIfAbsent(List.of(walk.first(), walk.last()), _ -> new ArrayList<>());
          if (best.isEmpty() || best.getFirst().arcs().size() == walk.arcs().size()) {
            best.add(walk);
          }
        }
      }
      String match =
          "MATCH p = %s((a:V)" + leg.text("", "*.." + max) + "(z:V)) WHERE a <> z AND " + condition;
      check(
          graph,
          match.formatted("allShortestPaths")
              + " RETURN [v IN nodes(p) | v.id], [r IN relationships(p) | r.n]",
          shortest.values().stream()
              .flatMap(List::stream)
              .map(walk -> List.of(walk.vertices(), walk.numbers())));
      check(
          graph,
          match.formatted("shortestPath") + " RETURN a.id, z.id, length(p)",
          shortest.values().stream()
              .map(List::getFirst)
              .map(walk -> List.of(walk.first(), walk.last(), (long) walk.arcs().size())));
    });
  }

  /** Asks about the ends of a pattern that starts at {@code a}. */
  private static void checkEnds(RandomGraph graph, String match, String end, List<Walk> walks) {
    Function<Long, Stream<Walk>> from = id -> walks.stream().filter(walk -> walk.first() == id);
    check(
        graph,
        "MATCH " + match + " RETURN a.id, " + end + ".id AS z",
        walks.stream().map(walk -> List.of(walk.first(), walk.last())));
    check(
        graph,
        "MATCH " + match + " RETURN DISTINCT a.id, " + end + ".id AS z",
        walks.stream().map(walk -> List.of(walk.first(), walk.last())).distinct());
    check(graph, "MATCH " + match + " RETURN count(*)", Stream.of(List.of((long) walks.size())));
    check(
        graph,
        "MATCH (a:V {id: 0}) MATCH " + match + " RETURN count(*)",
        Stream.of(List.of(from.apply(0L).count())));
    check(
        graph,
        "MATCH " + match + " RETURN count(DISTINCT " + end + ")",
        Stream.of(List.of(walks.stream().map(Walk::last).distinct().count())));
    check(
        graph,
        "MATCH (a:V) RETURN a.id, COUNT { MATCH " + match + " }, EXISTS { MATCH " + match + " }",
        graph
            .ids()
            .mapToObj(
                id -> List.of(id, from.apply(id).count(), from.apply(id).findAny().isPresent())));
    check(
        graph,
        "MATCH (a:V) OPTIONAL MATCH " + match + " RETURN a.id, count(*)",
        graph.ids().mapToObj(id -> List.of(id, Math.max(1, from.apply(id).count()))));
  }

  private static void check(RandomGraph graph, String query, Stream<? extends List<?>> expected) {
    assertThat(graph.database.run(query).rows().stream().map(Object::toString).sorted().toList())
        .as(query)
        .isEqualTo(expected.map(Object::toString).sorted().toList());
  }

  private static long ts(Walk walk, int index) {
    return walk.arcs().get(index).ts();
  }
}
