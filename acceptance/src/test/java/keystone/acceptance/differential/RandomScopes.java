package keystone.acceptance.differential;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * One statement with only three names for all its variables, so that a name keeps coming back for
 * another kind of value. It ends in a write that reads what earlier rows wrote.
 */
final class RandomScopes {
  static final List<String> SETUP =
      List.of(
          "CREATE FULLTEXT INDEX names FOR (v:S) ON EACH [v.name]",
          "UNWIND range(0, 2) AS k CREATE (:S {k: k, n: k, name: 'n' + k})",
          "CALL db.awaitIndexes()");

  private static final List<String> NAMES = List.of("x", "y", "z");

  /** Each gives a number from 0 to 2. */
  private enum Holds {
    NUMBER,
    ROW,
    VERTEX
  }

  private final Dice dice;
  private final StringJoiner text = new StringJoiner(" ");
  private final Map<String, Holds> scope = new LinkedHashMap<>();

  private RandomScopes(Dice dice) {
    this.dice = dice;
  }

  static Probe generate(Dice dice) {
    String column = dice.of(NAMES);
    String before =
        dice.percent(20) ? new RandomScopes(dice).reading(2, column) + " UNION ALL " : "";
    RandomScopes statement = new RandomScopes(dice);
    statement.clauses(2 + dice.below(4));
    statement.write();
    return new Probe(before + statement.text + " RETURN count(*) AS " + column, false);
  }

  private String reading(int clauses, String column) {
    clauses(clauses);
    return text + " RETURN " + number() + " AS " + column;
  }

  private void clauses(int count) {
    for (int i = 0; i < count; i++) {
      switch (free().isEmpty() ? 0 : dice.below(7)) {
        case 0, 1 -> project();
        case 2, 3 -> bind("UNWIND [{k: ?}, {k: 1}, {k: 1}] AS @", Holds.ROW);
        case 4 -> call();
        default -> findVertex();
      }
    }
  }

  /** A new item may take the name of a variable that it is computed from. */
  private void project() {
    String value = number();
    String name = dice.of(NAMES);
    scope.keySet().removeIf(kept -> kept.equals(name) || dice.percent(70));
    List<String> items = new ArrayList<>(scope.keySet());
    items.add(value + " AS " + name);
    scope.put(name, Holds.NUMBER);
    text.add("WITH " + dice.maybe(15, "DISTINCT ") + String.join(", ", items));
  }

  private void call() {
    String column = dice.of(free());
    List<String> parts =
        Stream.generate(() -> new RandomScopes(dice).reading(1, column))
            .limit(1 + dice.below(2))
            .toList();
    text.add("CALL () { " + String.join(" UNION ALL ", parts) + " }");
    scope.put(column, Holds.NUMBER);
  }

  private String findVertex() {
    return bind(
        dice.of(
            "MATCH (@:S {k: ?})",
            "CALL db.index.fulltext.queryNodes('names', 'n' + ?) YIELD node AS @",
            "CALL db.index.fulltext.queryNodes('names', 'n' + ?) YIELD node AS @"),
        Holds.VERTEX);
  }

  private String bind(String form, Holds holds) {
    String name = dice.of(free());
    text.add(form.replace("?", number()).replace("@", name));
    scope.put(name, holds);
    return name;
  }

  /** Puts the vertex for #, and any name, in scope or not, for @. */
  private void write() {
    while (free().isEmpty()) {
      project();
    }
    String vertex = findVertex();
    text.add(
        dice.of(
                "SET #.n = #.n + 1",
                "SET #.n = [@ IN [#] | @.n][0] + 1",
                "SET #.n = reduce(total = 1, @ IN [#] | total + @.n)",
                "FOREACH (@ IN [#, #] | SET @.n = @.n + 1)",
                "CALL (#) { WITH # WHERE #.n < 3 SET #.n = #.n + 1 CREATE (:Payout) }",
                "CALL { WITH # WITH DISTINCT 1 AS one WHERE NOT EXISTS { (@:Once) } CREATE (:Once) }")
            .replace("#", vertex)
            .replace("@", dice.of(NAMES)));
  }

  private String number() {
    if (scope.isEmpty()) {
      return String.valueOf(dice.below(3));
    }
    String name = dice.of(List.copyOf(scope.keySet()));
    String key = scope.get(name) == Holds.NUMBER ? "" : ".k";
    return dice.percent(20)
        ? "[@ IN [%s] | @%s][0]".formatted(name, key).replace("@", dice.of(NAMES))
        : name + key;
  }

  private List<String> free() {
    return NAMES.stream().filter(name -> !scope.containsKey(name)).toList();
  }
}
