package keystone.acceptance.differential;

/** Queries in the shapes where an optimisation is easily applied outside its bounds. */
final class RandomCorners {
  private final Dice dice;
  private final Variables scope = new Variables();
  private final RandomPatterns patterns;
  private final RandomExpressions expressions;

  private RandomCorners(Dice dice) {
    this.dice = dice;
    this.patterns = new RandomPatterns(dice, scope);
    this.expressions = new RandomExpressions(dice, scope);
  }

  static Probe generate(Dice dice) {
    RandomCorners corners = new RandomCorners(dice);
    corners.scope.add("a", Kind.VERTEX);
    corners.scope.add("b", Kind.VERTEX);
    return new Probe(
        switch (dice.below(8)) {
          case 0 -> corners.nullVertex();
          case 1 -> corners.absentKey();
          case 2 -> corners.hiddenKey();
          case 3 -> corners.shortestWithConditions();
          case 4, 5 -> corners.selector();
          case 6 -> corners.boundList();
          default -> corners.values();
        },
        false);
  }

  private String nullVertex() {
    String test =
        dice.percent(60)
            ? "b."
                + Constants.property(dice.of(Kind.VALUES))
                + dice.of(" IS NULL", " IS NULL", " IS NOT NULL", " <> 1")
            : expressions.predicate();
    return "MATCH (a:A) "
        + dice.of(
                "OPTIONAL MATCH (a)#(b:B)",
                "OPTIONAL CALL (a) { MATCH (a)#(b:B) RETURN b }",
                "WITH a, head([(a)#(z:B {id: 'k1'}) | z]) AS b")
            .replace("#", edge(""))
        + dice.maybe(30, " WITH a, b, count(*) AS c")
        + dice.of(
                " MATCH (y:B) WHERE # RETURN a.u, y.u",
                " MATCH (a)-->(y) WHERE # RETURN a.u, y.u",
                " RETURN a.u, COUNT { (:B) WHERE # }")
            .replace("#", test);
  }

  private String absentKey() {
    String start =
        dice.of(
            "(a:A {id: 99})",
            "(a:A {id: k})",
            "(a:A WHERE a.id IN [k, 77])",
            "(a:B {id: 'k' + k})");
    String test =
        dice.percent(50)
            ? expressions.predicate()
            : dice.of(
                "a[name] = 1",
                "size(keys(a)) > 4",
                "a {.*}.n > 0",
                "b.n >= properties(a).n",
                "[z IN [a] | z.b][0]");
    return "UNWIND [1, 2, 98] AS k WITH k, 'n' AS name MATCH %s%s(b) WHERE %s RETURN a.u, b.u"
        .formatted(start, edge(dice.of("", "", "*1..2", "*0..1")), test);
  }

  private String hiddenKey() {
    String key = dice.of("a.n", "a.u", "a.s");
    return "MATCH (a:A)%s(b) RETURN %s AS k, %s AS r"
        .formatted(
            edge(""),
            key,
            dice.of(
                    "size([a IN collect(b) WHERE # IS NULL])",
                    "any(a IN collect(b) WHERE # > 1)",
                    "reduce(t = 0, a IN collect(b) | t + size(toString(#)))",
                    "size([z IN collect(b) WHERE z.n = #])",
                    "CASE COUNT { (:B) } WHEN 0 THEN # ELSE count(b) END")
                .replace("#", key));
  }

  private String shortestWithConditions() {
    boolean all = dice.percent(50);
    return "MATCH (a:A), (b:B) WITH a, b, count(*) AS c MATCH p = %s((a)%s(b)) WHERE %s RETURN a.u, b.u, %s"
        .formatted(
            all ? "allShortestPaths" : "shortestPath",
            edge(dice.of("*..3", "*..4", "*0..3")),
            onPath(),
            all ? "p" : "length(p)");
  }

  private String selector() {
    String selector =
        dice.of(
            "ANY SHORTEST",
            "SHORTEST 2",
            "SHORTEST 3",
            "SHORTEST $one",
            "ALL SHORTEST",
            "SHORTEST 2 GROUPS");
    boolean fixed = selector.contains("ALL") || selector.contains("GROUPS");
    String repeat = dice.of("{1,3}", "{0,2}", "{2,3}");
    String middle =
        switch (dice.below(6)) {
          case 0, 1 -> edge("") + repeat;
          case 2 -> patterns.arrow("[e WHERE e.n > 0]") + repeat;
          case 3 -> " ((x)%s(y) WHERE x.u < y.u)%s ".formatted(edge(""), repeat);
          case 4 -> " (()%s()%s()){1,2} ".formatted(edge(""), edge(""));
          default -> edge("") + "(m:A)" + edge("") + "{0,2}";
        };
    String path =
        "p = "
            + dice.of("(a:A)", "(a:A {id: 2})", "(a)")
            + middle
            + dice.of("(b)", "(b:B)", "(b:A {id: 3})", "(b WHERE b.n > 0)");
    String selected =
        dice.percent(35)
            ? "%s (%s WHERE %s)".formatted(selector, path, onPath())
            : path.replace("p = ", "p = " + selector + " ");
    return "MATCH %s%s RETURN a.u, b.u, %s"
        .formatted(
            selected,
            dice.maybe(40, " WHERE " + (fixed ? onPath() : dice.of("length(p) > 1", "a.n < b.n"))),
            fixed ? "p" : "length(p)");
  }

  private String boundList() {
    // Neo4j follows a bound list twice from a self-loop, and in reverse order if it has no arrow.
    return "MATCH (:A {id: %d})%s() WITH rs MATCH %s%s%s«¦ WHERE own = rs» RETURN a.u, b.u, size(rs)"
        .formatted(
            dice.below(4),
            patterns.arrow("[rs*" + dice.of("1..2", "2") + "]"),
            dice.of("(a)", "(a:A)", "(a:A {id: 1})"),
            patterns.arrow("[«rs¦own»" + patterns.types() + dice.of("*1..3", "*2", "*..1") + "]"),
            dice.of("(b)", "(b:B)", "(b)-->()"));
  }

  private String values() {
    String type =
        dice.of(
            "INTEGER",
            "FLOAT NOT NULL",
            "STRING | BOOLEAN",
            "DATE",
            "LIST<INTEGER>",
            "LIST<INTEGER NOT NULL> NOT NULL",
            "PROPERTY VALUE",
            "NULL",
            "ANY");
    String zones = "['Z', '[UTC]', '+01:00', '[Europe/Paris]', '[gmt]']";
    return dice.percent(75)
        ? "MATCH (a:A)-->(b) RETURN a.u, %s IS %s:: %s AS r"
            .formatted(expressions.of(dice.of(Kind.VALUES), 1), dice.maybe(30, "NOT "), type)
        : "UNWIND %s AS x UNWIND %1$s AS y RETURN x, y, datetime('2024-01-01T01:00' + x) %s datetime('2024-01-01T0%d:00' + y) AS r"
            .formatted(zones, dice.of("<", "<=", "=", ">"), dice.below(2));
  }

  private String onPath() {
    return dice.of(
        "length(p) > 1",
        "length(p) % 2 = 0",
        "any(z IN nodes(p) WHERE z.n = 2)",
        "single(z IN relationships(p) WHERE z.b)",
        "none(z IN nodes(p) WHERE z.n = 1)",
        "reduce(t = 0, z IN relationships(p) | t + z.n) > 3",
        "all(i IN range(1, length(p) - 1) WHERE relationships(p)[i - 1].n <= relationships(p)[i].n)");
  }

  private String edge(String repeat) {
    return patterns.arrow("[" + patterns.types() + repeat + "]");
  }
}
