package keystone.acceptance.differential;

import java.util.regex.Pattern;

/**
 * Statements about vertices with several labels. M is only ever a second label. N and C also
 * identify vertices, which may lose them, and N has an index.
 */
final class RandomLabels {
  private final Dice dice;

  RandomLabels(Dice dice) {
    this.dice = dice;
  }

  /** Changes the labels of vertices that are there, and half the time goes on to read. */
  Probe update() {
    String change =
        "MATCH (x%s) WHERE x.u %% 4 = %d %s"
            .formatted(
                dice.maybe(50, test()),
                dice.below(4),
                dice.of(
                        "SET x:#",
                        "SET x:#",
                        "SET x:#:@",
                        "REMOVE x:#",
                        "SET x:# REMOVE x:@",
                        "FOREACH (i IN [1] | SET x:#)")
                    .replace("#", changeable())
                    .replace("@", changeable()));
    return new Probe(change + dice.maybe(50, " WITH count(*) AS written " + read()), false);
  }

  /** A write that makes vertices, and then reads. It is rolled back. */
  Probe creation() {
    String write =
        dice.of(
            "CREATE (:#:@ {n: i})",
            "CREATE (:#:A {id: 70 + j})",
            "MERGE (:#:@ {n: i})",
            "MERGE (x:# {n: i}) ON MATCH SET x:@",
            "MERGE (x:A {id: i}) ON CREATE SET x:# ON MATCH SET x:@",
            "CALL (i) { MATCH (x:# {n: i}) REMOVE x:# SET x:@ }");
    return new Probe(
        "UNWIND range(0, 2) AS j WITH j, [1, 2, 1][j] AS i %s WITH count(*) AS written %s"
            .formatted(write.replace("#", changeable()).replace("@", changeable()), read()),
        false);
  }

  Probe query() {
    return new Probe(read(), false);
  }

  private String read() {
    String form =
        dice.of(
            "MATCH (a#) RETURN a.u, a",
            "MATCH (a# {id: 2}) RETURN a.u, size(labels(a))",
            "MATCH (a#) WHERE a.n > 0 RETURN a.u, a#",
            "MATCH (a# {n: 1}) RETURN a.u, size(keys(a))",
            "MATCH (a#)-->(b#) RETURN a.u, b.u",
            "MATCH (a#)<-[:R]-(b) WHERE NOT b# OR a.b RETURN a.u, count(*)",
            "MATCH (a# {id: 1})-[*0..2]-(b#) RETURN DISTINCT b.u",
            "MATCH (a#) OPTIONAL MATCH (a)-[:S]->(b#) RETURN a.u, b.u, b#",
            "MATCH (a#) WITH a MATCH (a#) RETURN a.u, COUNT { (a)--(#) }",
            "MATCH p = (a#)-[*1..2]->() WHERE all(z IN nodes(p) WHERE z#) RETURN a.u, length(p)",
            "MATCH (a:A) ((x#)-->(y)){1,2} (b#) RETURN a.u, b.u",
            "MATCH (a#) RETURN 'M' IN labels(a) AS m, count(*)");
    return Pattern.compile("#").matcher(form).replaceAll(_ -> test());
  }

  private String test() {
    return Pattern.compile("#")
        .matcher(
            dice.of(
                ":#", ":#", ":#", ":A&#", ":#&#", ":#|#", ":!#", ":A&!#", ":#&(#|!#)", ":%", ":!%"))
        .replaceAll(_ -> dice.percent(75) ? changeable() : dice.of("A", "B"));
  }

  private String changeable() {
    return dice.of("M", "M", "N", "C");
  }
}
