package keystone.sim.width;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import keystone.sim.cluster.Statements;

/**
 * A graph whose traversals fan out as those of the benchmark's {@code recent} do, and whose right
 * answers are known. Writes add edges of another type, so the answers stay the same.
 */
final class Payments {
  private static final int PAYEES = 7;
  private static final int LOADED_AT_ONCE = 1000;

  private final int[][] payees;

  Payments(int accounts, RandomGenerator random) {
    payees = new int[accounts][];
    for (int account = 0; account < accounts; account++) {
      payees[account] = random.ints(0, accounts).distinct().limit(PAYEES).toArray();
    }
  }

  /** Call it on a fiber of the proxy, as all that follow. */
  void load(Statements proxy) {
    proxy.run("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE", Map.of());
    for (int first = 0; first < payees.length; first += LOADED_AT_ONCE) {
      proxy.run(
          "UNWIND $ids AS id CREATE (:Account {id: id})",
          Map.of("ids", slice(first).mapToObj(id -> (long) id).toList()));
    }
    for (int first = 0; first < payees.length; first += LOADED_AT_ONCE) {
      List<List<Long>> pairs = new ArrayList<>();
      slice(first)
          .forEach(from ->
              IntStream.of(payees[from]).forEach(to -> pairs.add(List.of((long) from, (long) to))));
      proxy.run(
          "UNWIND $pairs AS pair MATCH (a:Account {id: pair[0]}), (b:Account {id: pair[1]})"
              + " CREATE (a)-[:TRANSFER]->(b)",
          Map.of("pairs", pairs));
    }
  }

  /** Follows one, two or three transfers, and fails if the answer is wrong. */
  void traverse(Statements proxy, RandomGenerator random) {
    int start = random.nextInt(payees.length);
    int draw = random.nextInt(100);
    int hops = draw < 30 ? 1 : draw < 80 ? 2 : 3;
    String text =
        "MATCH (:Account {id: $id})%s-[:TRANSFER]->(c) RETURN count(DISTINCT c)"
            .formatted("-[:TRANSFER]->()".repeat(hops - 1));
    Object found = proxy.run(text, Map.of("id", (long) start)).getFirst();
    long expected = ends(start, hops, List.of()).distinct().count();
    if (!found.equals(expected)) {
      throw new AssertionError(text + " found " + found + " from " + start + ", not " + expected);
    }
  }

  void pay(Statements proxy, RandomGenerator random) {
    proxy.run(
        "MATCH (a:Account {id: $a}), (b:Account {id: $b}) CREATE (a)-[:PAID]->(b)",
        Map.of("a", random.nextLong(payees.length), "b", random.nextLong(payees.length)));
  }

  /** A path uses no edge twice. */
  private IntStream ends(int from, int hops, List<List<Integer>> used) {
    if (hops == 0) {
      return IntStream.of(from);
    }
    return IntStream.of(payees[from])
        .filter(to -> !used.contains(List.of(from, to)))
        .flatMap(to -> {
          List<List<Integer>> longer = new ArrayList<>(used);
          longer.add(List.of(from, to));
          return ends(to, hops - 1, longer);
        });
  }

  private IntStream slice(int first) {
    return IntStream.range(first, Math.min(first + LOADED_AT_ONCE, payees.length));
  }
}
