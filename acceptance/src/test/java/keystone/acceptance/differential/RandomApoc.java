package keystone.acceptance.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A small graph, and a statement that mixes APOC's walks, guards, locks, updates and batches. Its
 * answer does not depend on the order in which edges are stored.
 */
final class RandomApoc {
  static final String STATE =
      "MATCH (a) OPTIONAL MATCH (a)-[r]->(b) RETURN a:K, a:L, a:X, a.u, a.p, a.l, type(r), r.w, b.u";

  private static final int VERTICES = 6;

  private final Dice dice;

  private RandomApoc(Dice dice) {
    this.dice = dice;
  }

  /** For {@link RandomMerge#GRAPH}. */
  static Map<String, Object> graph(Dice dice) {
    return Map.of(
        "vertices",
        IntStream.range(0, VERTICES)
            .mapToObj(u ->
                Map.of(
                    "id",
                    u,
                    "labels",
                    List.of(dice.of("K", "L"), dice.of("X", "X", "K:X"))
                        .subList(0, 1 + dice.below(2)),
                    "properties",
                    Map.of("u", u, "p", dice.below(4), "l", List.of(u, 7))))
            .toList(),
        "edges",
        IntStream.range(0, 9)
            .mapToObj(w ->
                List.of(
                    dice.below(VERTICES),
                    dice.below(VERTICES),
                    dice.of("R", "R", "S", "R:S", "RS"),
                    w))
            .toList());
  }

  static String read(Dice dice) {
    RandomApoc random = new RandomApoc(dice);
    return dice.percent(10) ? random.date() : random.walk();
  }

  static String write(Dice dice) {
    RandomApoc random = new RandomApoc(dice);
    return dice.percent(50) ? random.update() : random.iterate();
  }

  private String walk() {
    String start =
        "MATCH (a {u: %d}), (b {u: %d}), (c {u: %d}) ".formatted(vertex(), vertex(), vertex());
    String call = dice.maybe(20, "OPTIONAL ") + "CALL apoc.path.";
    String from = dice.of("a", "a", "id(a)", "[elementId(a)]", "[a, b]");
    String edges = "[r IN relationships(path) | r.w]";
    return start
        + call
        + switch (dice.below(6)) {
          case 0 ->
              "expand(%s, '%s', '%s', %d, %d) YIELD path RETURN %s, last(nodes(path)).u"
                  .formatted(from, edges(), labels(), dice.below(3), dice.below(4), edges);
          case 1 ->
              "subgraphNodes(%s, %s) YIELD node %s RETURN node.u"
                  .formatted(from, options(true), dice.maybe(30, "WHERE node.p > 1"));
          case 2 ->
              "spanningTree(%s, %s) YIELD path RETURN length(path), last(nodes(path)).u"
                  .formatted(from, options(true));
          case 3 ->
              "subgraphAll(a, %s) YIELD nodes, relationships RETURN apoc.coll.sort([n IN nodes | n.u]), apoc.coll.sort([r IN relationships | r.w])"
                  .formatted(options(true));
          case 4 ->
              "expandConfig(%s, %s) YIELD path WITH path, apoc.path.slice(path, %d, %d) AS part RETURN %s, [n IN nodes(part) | n.u], size(apoc.path.elements(path))"
                  .formatted(from, options(false), dice.below(3), dice.below(3) - 1, edges);
          default ->
              "expandConfig(%s, %s) YIELD path RETURN %s, [n IN nodes(path) | n.u]"
                  .formatted(from, options(false), edges);
        };
  }

  private String options(boolean isTree) {
    List<String> options = new ArrayList<>();
    options.add(
        isTree ? dice.maybe(50, "maxLevel: " + dice.below(4)) : "maxLevel: " + dice.below(5));
    options.add(dice.maybe(40, "minLevel: " + dice.below(isTree ? 2 : 3)));
    options.add(dice.maybe(40, "filterStartNode: " + dice.percent(70)));
    options.add(dice.maybe(15, "optional: true"));
    switch (dice.below(5)) {
      case 0 ->
          options.add("sequence: '%s,%s,%s,%s'".formatted(labels(), edges(), labels(), edges()));
      case 1 ->
          options.add(
              "beginSequenceAtStart: false, sequence: '%s,%s,%s,%s,%s'"
                  .formatted(edges(), labels(), edges(), labels(), edges()));
      case 2 ->
          options.add(
              "relationshipFilter: '%s,%s', labelFilter: '%s,%s', beginSequenceAtStart: %b"
                  .formatted(edges(), edges(), labels(), labels(), dice.percent(50)));
      default -> {
        options.add(dice.maybe(60, "relationshipFilter: '" + edges() + dice.maybe(20, ",") + "'"));
        options.add(
            dice.maybe(
                50, "labelFilter: '" + labels() + dice.maybe(20, dice.of(",", ", ", ",,")) + "'"));
      }
    }
    for (String list :
        List.of(
            "endNodes",
            "terminatorNodes",
            "allowlistNodes",
            "denylistNodes",
            "whitelistNodes",
            "blacklistNodes")) {
      options.add(dice.maybe(12, list + ": " + dice.of("[b]", "[c]", "[a, b, c]", "[]")));
    }
    if (isTree) {
      options.add(dice.maybe(15, "uniqueness: 'NODE_PATH'"));
    } else {
      options.add(
          dice.maybe(
              50, "uniqueness: '" + dice.of("NONE", "NODE_PATH", "RELATIONSHIP_PATH") + "'"));
      options.add(dice.maybe(40, "bfs: false"));
    }
    options.removeIf(String::isEmpty);
    return "{" + String.join(", ", options) + "}";
  }

  private String edges() {
    return dice.of(
        "R",
        "R>",
        "<R",
        "R|S",
        "R>|<S",
        "<R|S",
        ">",
        "<",
        "S>|Absent",
        "S|",
        "R>|S>",
        "<R>",
        "`R:S`>",
        "<`R:S`|RS",
        "R:S",
        ":R>|:S",
        "`R`");
  }

  private String labels() {
    return dice.of(
        "*",
        "*",
        "K|L",
        "+K",
        "-X",
        "/X",
        ">L",
        "K|>X",
        "K:X|L",
        "-K:X",
        "/L|>K",
        "-L|/X",
        "-X|K",
        "/X|L",
        "-K\\\\:X",
        "/K\\\\:X|L",
        ":K",
        "-:X",
        "-*",
        ">*",
        "/*",
        "*|K",
        "K||L",
        "-X|");
  }

  private String date() {
    String[] formats = {
      "iso_zoned_date_time",
      "iso_offset_date_time",
      "iso_instant",
      "iso_local_date_time",
      "iso_week_date",
      "rfc_1123_date_time",
      "date",
      "basic_date_time",
      "ordinal_date_time_no_millis",
      "t_time",
      "date_hour_minute",
      "year_month",
      "EEE d MMM yyyy",
      "hh:mm a"
    };
    String middle = dice.of(formats);
    return "WITH apoc.date.convertFormat('%s', 'iso_zoned_date_time', '%s') AS text RETURN text, apoc.date.convertFormat(text, '%2$s', '%s')"
        .formatted(
            dice.of("2026-03-01T10:15:30.25+01:00[Europe/Oslo]", "1999-12-31T23:59:59Z"),
            middle,
            dice.of(formats));
  }

  private String update() {
    String call =
        dice.of(
            "add(b, 'p', a.u)",
            "subtract(b, 'p', 1.5)",
            "add(r, 'w', 10)",
            "concat(b, 'p', 'x')",
            "add(b, 'absent', 1)",
            "insert(b, 'l', " + dice.below(4) + ", 5)",
            "remove(b, 'l', " + dice.below(2) + ")",
            "update(b, 'p', 'n.p * 2 + n.u')");
    return "MATCH (a)-[r]->(b) WHERE a.u %% 3 = %d WITH a, r, b ORDER BY r.w WITH collect([a, r, b]) AS rows UNWIND rows AS row WITH row[0] AS a, row[1] AS r, row[2] AS b "
            .formatted(dice.below(3))
        + dice.maybe(40, dice.of("CALL apoc.lock.nodes([a, b]) ", "CALL apoc.lock.all([b], [r]) "))
        + "CALL apoc.atomic."
        + call
        + " YIELD property, oldValue, newValue "
        + dice.maybe(
            40,
            dice.of(
                    "CALL apoc.util.validate(b.u = #, 'no %s', [b.u]) ",
                    "WITH * WHERE apoc.util.validatePredicate(b.u = #, 'no', [0]) ")
                .replace("#", Integer.toString(vertex())))
        + "RETURN b.u, property, oldValue, newValue";
  }

  private String iterate() {
    String rows =
        dice.of(
            "MATCH (a) WHERE a.u >= $least RETURN a, a.u AS u ORDER BY u",
            "MATCH (a)-[r]-() RETURN a, r.w AS u ORDER BY u, a.u",
            "MATCH (s {u: $least}) CALL apoc.path.subgraphNodes(s, {maxLevel: 1}) YIELD node RETURN node AS a, node.u AS u ORDER BY u");
    String action =
        dice.of(
            "SET a.p = a.p + u",
            "SET a.p = 12 / (u - 3), a:X",
            "CALL apoc.atomic.add(a, \"p\", $least) YIELD newValue RETURN newValue",
            "CALL apoc.util.validate(u = 2, \"two\", []) CREATE (a)-[:S {w: u}]->(a)",
            "WITH a, count(*) AS times SET a.l = a.l + times",
            "UNWIND $_batch AS row WITH row.a AS a REMOVE a:X",
            "WITH $a AS a SET a.p = a.p + $u");
    return ("CALL apoc.periodic.iterate('%s', '%s', {batchSize: %d, params: {least: %d}%s})"
            + " YIELD batches, total, committedOperations, failedOperations, failedBatches, retries, wasTerminated, updateStatistics AS s"
            + " RETURN batches, total, committedOperations, failedOperations, failedBatches, retries, wasTerminated, s.relationshipsCreated, s.labelsRemoved")
        .formatted(
            rows,
            action,
            1 + dice.below(5),
            dice.below(VERTICES + 1),
            dice.maybe(15, ", retries: 1"));
  }

  private int vertex() {
    return dice.below(VERTICES);
  }
}
