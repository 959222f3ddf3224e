package keystone.acceptance.differential;

/** Statements with {@code IN TRANSACTIONS}, whose effect does not depend on the order of rows. */
final class RandomBatches {
  private RandomBatches() {}

  static Probe generate(Dice dice) {
    String statement =
        dice.of(
            "MATCH (x) WHERE x.u % 3 = ? CALL (x) { SET x.n = x.n + 1 RETURN x.n AS n } # RETURN x.u, n, x.n",
            "MATCH (x)-[e]-() WHERE x.u % 3 = ? CALL (x, e) { SET x.c = coalesce(x.c, 0) + 1, e.c = coalesce(e.c, 0) + 1 } # RETURN count(*)",
            "MATCH (x)-[e]-() WHERE e.u % 17 = ? CALL (e) { DELETE e } # WITH count(*) AS rows RETURN rows, COUNT { ()-->() }",
            "MATCH (x) WHERE x.u % 3 = ? CALL (x) { MATCH (x)-->(y) SET y:M } # WITH count(*) AS rows MATCH (m:M) RETURN m.u",
            "MATCH (x) WHERE x.u % 3 = ? CALL (x) { SET x.c = 6 / x.n RETURN x.c AS c } IN TRANSACTIONS OF 1 ROW ON ERROR CONTINUE REPORT STATUS AS s RETURN x.u, c, s.committed",
            "UNWIND [2, ?, 1, 0, 3] AS i CALL (i) { MATCH (x:A {id: i}) SET x.c = 6 / i } # ON ERROR BREAK REPORT STATUS AS s RETURN i, s.started, s.committed");
    return new Probe(
        statement
            .replace("?", Integer.toString(dice.below(3)))
            .replace(
                "#",
                "IN TRANSACTIONS" + dice.of("", " OF 1 ROW", " OF 2 ROWS", " OF $one + 2 ROWS"))
            .replace(
                "ON ERROR",
                "ON ERROR" + dice.of("", " RETRY THEN", " RETRY FOR $one SECONDS THEN")),
        false);
  }
}
