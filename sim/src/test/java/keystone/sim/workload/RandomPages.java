package keystone.sim.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Statements that take a page of a random pattern's matches, and change no data. */
final class RandomPages {
  static final List<String> GRAPH =
      List.of(
          "CREATE CONSTRAINT a FOR (a:A) REQUIRE a.id IS UNIQUE",
          "CREATE CONSTRAINT b FOR (b:B) REQUIRE b.id IS UNIQUE",
          """
          UNWIND range(0, 7) AS i
          CREATE (a:A {id: i, u: i, g: i % 2, k: 0}), (:B {id: i, u: 10 + i, g: i % 2, k: 0}) SET a:Also
          """,
          """
          UNWIND range(0, 19) AS i MATCH (a:A {id: i % 8}), (b:B {id: i * 5 % 7}), (c:A {id: i * i % 5})
          CREATE (a)-[:R {u: i, t: i % 2}]->(b), (b)-[:S {u: 100 + i, t: i % 3}]->(c),
                 (c)-[:R {u: 200 + i, t: i % 2}]->(a)
          """);

  /** The parameters, and the queries that give their elements. */
  static final Map<String, String> LISTS =
      Map.of(
          "keys", "UNWIND range(1, 6) AS i RETURN i",
          "values", "UNWIND range(2, 15) AS i RETURN i",
          "vertexIds", "MATCH (v) WHERE v.id < 6 RETURN elementId(v)",
          "vertexNumbers", "MATCH (v) WHERE v.id > 1 RETURN id(v)",
          "edgeIds", "MATCH ()-[e]->() WHERE e.u % 4 > 0 RETURN elementId(e)",
          "edgeNumbers", "MATCH ()-[e]->() WHERE e.u % 3 > 0 RETURN id(e)");

  private final Random random;
  private final List<String> terms = new ArrayList<>();
  private final List<String> shown = new ArrayList<>();
  private int names;

  RandomPages(Random random) {
    this.random = random;
  }

  /**
   * In each form, @ stands for the clauses that match, ~ for a row's values, and # for the page.
   */
  String next() {
    terms.clear();
    shown.clear();
    names = 0;
    String clauses = random.nextInt(10) == 0 ? merge() : match();
    List<String> forms =
        new ArrayList<>(
            List.of(
                "@ RETURN ~ #",
                "@ WITH ~ AS row RETURN row ORDER BY row[0] #",
                "@ RETURN DISTINCT ~[-1] #",
                "@ WITH ~ AS row RETURN row[-1], collect(row[0]) #",
                "CALL () { @ RETURN ~ AS row # } RETURN collect(row)",
                "@ WITH collect(~) AS rows CALL (rows) { UNWIND rows AS row RETURN row # } RETURN row",
                "@ WITH collect(~) AS rows RETURN COLLECT { UNWIND rows AS row RETURN row # }"));
    if (!clauses.startsWith("MERGE")) {
      forms.addAll(
          List.of(
              "@ RETURN ~ #",
              "UNWIND [1, 2] AS i OPTIONAL @ RETURN i, ~ #",
              "WITH COLLECT { @ RETURN ~ } AS rows RETURN COLLECT { UNWIND rows AS row RETURN row # }",
              "@ CALL () { RETURN 1 AS one } IN TRANSACTIONS RETURN ~ #",
              "UNWIND [1] AS i CALL () { @ RETURN ~ AS row } IN TRANSACTIONS RETURN row #"));
    }
    return forms
        .get(random.nextInt(forms.size()))
        .replace("~", shown.toString())
        .replace("@", clauses)
        .replace("#", any("SKIP 1", "LIMIT 9", "SKIP 3 LIMIT 20"));
  }

  /** One that always finds its pattern. */
  private String merge() {
    shown.add("e.u");
    return "MERGE (:A %s)-[e:R %s]->(:B %s)"
        .formatted(
            any("", "{k: 0}", "{g: 1, k: 0}", "{id: 1}"),
            any("", "{t: 1}"),
            any("", "{g: 1}", "{id: 5}", "{u: 15}"));
  }

  private String match() {
    String pattern =
        switch (random.nextInt(8)) {
          case 0 -> node();
          case 1 -> node() + ", " + node() + edge() + node();
          case 2, 3 -> node() + edge() + node() + edge() + node();
          case 4 -> path();
          default -> node() + edge() + node();
        };
    return "MATCH " + pattern + (terms.isEmpty() ? "" : " WHERE " + String.join(" AND ", terms));
  }

  private String path() {
    String named = any("(:A {id: 1})", "(:A {u: 2})", "(:B {id: 3})", "(:B {u: 15})");
    String pattern =
        switch (random.nextInt(5)) {
          case 0 -> node() + any("-[*1..2]->", "<-[:R*0..2]-") + node();
          case 1 -> "ANY SHORTEST " + node() + any("-[:R]-+", "-->+") + named;
          case 2 -> "SHORTEST 2 " + named + "-[:R]-+()-[:S]-+" + node();
          case 3 -> "SHORTEST 3 " + node() + "<-[:R]-+()<-[:S]-+" + named;
          default -> node() + " (()-[:R]-(:A {id: 1})-[:R]->()){1,2} ()";
        };
    shown.add("[x IN relationships(p) | x.u]");
    return "p = " + pattern;
  }

  private String node() {
    String name = name("v");
    for (int left = random.nextInt(5) / 2 + random.nextInt(2); left > 0; left--) {
      terms.add(
          any(
                  "?.id = 1",
                  "?.id IN $keys",
                  "?.id IN $keys",
                  "?.id > 1",
                  "(?.id = 1 OR ?.id = 4 AND ?.k = 0)",
                  "?.u IN $values",
                  "?.g = 1",
                  "?.k = 0",
                  "elementId(?) IN $vertexIds",
                  "id(?) IN $vertexNumbers")
              .replace("?", name));
    }
    return "(" + name + any(":A", ":A", ":A", ":B", ":B", "", ":A|B", ":Also", ":$('A')") + ")";
  }

  private String edge() {
    String name = name("e");
    if (random.nextInt(3) == 0) {
      terms.add(
          any("?.t = 1", "?.t = 0", "elementId(?) IN $edgeIds", "id(?) IN $edgeNumbers")
              .replace("?", name));
    }
    return any("-[?]->", "<-[?]-", "-[?]-", "-[?]-")
        .replace("?", name + any(":R", ":R", ":R|S", ""));
  }

  private String name(String kind) {
    String name = kind + names++;
    shown.add(name + ".u");
    return name;
  }

  private String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
