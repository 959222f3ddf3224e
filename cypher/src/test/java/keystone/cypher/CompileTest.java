package keystone.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.cypher.ast.Query;
import keystone.cypher.ast.SchemaCommand;
import keystone.cypher.parse.Limits;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.IndexType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompileTest {

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '"',
      textBlock =
          """
          MATCH (a RETURN a                               @ SYNTAX @ line 1, column 10
          RETURN 'open                                    @ SYNTAX @ never closed
          MATCH (a) RETURN b                              @ SYNTAX @ `b` not defined (line 1, column 18
          RETURN '😀', nope(1)                            @ SYNTAX @ Unknown function 'nope' (line 1, column 14
          RETURN 1; RETURN 2                              @ SYNTAX @ exactly one statement
          MATCH (a) WITH a.x RETURN 1                     @ SYNTAX @ must be aliased
          MATCH (a) RETURN a.x + count(*)                 @ SYNTAX @ implicit grouping
          MATCH (a) WHERE count(*) > 1 RETURN a           @ SYNTAX @ aggregating function
          MATCH (a)-[r]->() MATCH (r) RETURN r            @ SYNTAX @ conflicting type
          MATCH (a) WHERE (a)-->(b) RETURN a              @ SYNTAX @ new variable `b`
          MATCH (a) RETURN COUNT { CALL () { CREATE () } } @ SYNTAX @ cannot contain any updates
          MATCH (a) CALL { RETURN a.x AS y } RETURN y     @ SYNTAX @ `a` not defined
          RETURN 9223372036854775808                      @ SYNTAX @ too large
          CALL db.nothing()                               @ PROCEDURE_NOT_FOUND @ db.nothing
          CREATE (n) SET n:$(1)                           @ SYNTAX      @ (line 1, column 20
          CREATE (n)-[:$(n.type)]->()                     @ SYNTAX      @ cannot use `n`, which that clause binds
          LOAD CSV FROM 'x' AS r RETURN r                 @ UNSUPPORTED @ keystone import
          INSERT (:A)                                     @ UNSUPPORTED @ insert clause
          CREATE DATABASE d                               @ UNSUPPORTED @ create database
          CREATE VECTOR INDEX FOR (a:A) ON a.x            @ UNSUPPORTED @ VECTOR index
          MATCH ANY SHORTEST (a)-->+(b), (c) RETURN c     @ SYNTAX @ the only one in its MATCH
          MATCH SHORTEST 0 (a)-->+(b) RETURN a            @ SYNTAX @ greater than 0
          RETURN 1 IS :: INTEGER NOT NULL | STRING        @ SYNTAX @ must be nullable
          CYPHER disable=nothing RETURN 1                 @ SYNTAX @ Unknown optimisation
          RETURN date('1.2.2024', 'd.M.yyyy')             @ UNSUPPORTED @ date() with 2 arguments
          RETURN replace('aa', 'a', 'b', 1)               @ UNSUPPORTED @ replace() with 4 arguments
          RETURN zoned_datetime('2024')                   @ UNSUPPORTED @ zoned_datetime()
          RETURN cosh(1)                                  @ UNSUPPORTED @ cosh()
          """)
  void refusesWithTheCauseAndItsPlace(String text, ErrorCode code, String message) {
    assertRefused(text, code, message);
  }

  @Test
  void refusesWhatIsTooLargeOrTooDeep() {
    ErrorCode limit = ErrorCode.LIMIT_EXCEEDED;
    assertRefused("RETURN '" + "x".repeat(Limits.TEXT_CHARS) + "'", limit, "characters");
    assertRefused("RETURN " + "(".repeat(100_000), limit, "nesting");
    assertRefused(
        "RETURN " + "CASE WHEN true THEN ".repeat(200) + "1" + " END".repeat(200), limit, "limit");
    assertRefused("RETURN 1" + " + 1".repeat(100_000), limit, "operators");
    assertRefused("RETURN " + "NOT ".repeat(5_000) + "true", limit, "limit");
    assertRefused("WITH 1 AS a ".repeat(5_000) + "RETURN a", limit, "clauses");
    String columns =
        IntStream.range(0, Limits.COLUMNS)
            .mapToObj(i -> "1 AS a" + i)
            .collect(Collectors.joining(", "));
    assertRefused("RETURN 1 AS b, " + columns, limit, "columns");
    assertRefused(
        "RETURN " + columns + " ORDER BY a1" + ", a2".repeat(100_000), limit, "too complex");
  }

  @Test
  void takesWhatIsLargeButOrdinary() {
    assertThat(Evaluation.of("1 = 2" + " OR 1 = 2".repeat(20_000) + " OR true")).isEqualTo(true);
    assertThat(Evaluation.of("size([1" + ", 1".repeat(99_999) + "])")).isEqualTo(100_000L);
    assertThat(Evaluation.of("(".repeat(Limits.NESTING) + "1" + ")".repeat(Limits.NESTING)))
        .isEqualTo(1L);
    assertThat(Evaluation.of("abs(".repeat(Limits.NESTING) + "1" + ")".repeat(Limits.NESTING)))
        .isEqualTo(1L);
  }

  @Test
  void readsOptionsParametersAndWrites() {
    CheckedStatement read =
        WithProcedures.compile(
            "explain CYPHER 25 runtime=slotted MATCH (a {id: $id}) RETURN $`b c`");
    assertThat(read.mode()).isEqualTo(Mode.EXPLAIN);
    assertThat(read.parameters()).containsExactly("id", "b c");
    assertThat(read.writes()).isFalse();
    assertThat(WithProcedures.compile("PROFILE CALL () { CREATE () };").writes()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          MATCH (a) WHERE 1 < a.x < 3 RETURN a @ MATCH (a) WHERE 1 < a.x AND a.x < 3 RETURN a
          MATCH (a WHERE a.x) WHERE a.y RETURN a @ MATCH (a) WHERE a.x AND a.y RETURN a
          MATCH (a) WHERE (a)-->() RETURN a @ MATCH (a) WHERE EXISTS { MATCH (a)-->() } RETURN a
          MATCH (a)-[r]->{2,}(b) RETURN r @ MATCH (a)-[r*2..]->(b) RETURN r
          MATCH (b), (a) RETURN * @ MATCH (b), (a) RETURN a AS a, b AS b
          MATCH (a) SET a.x = a.y, a.y = a.x @ MATCH (a) SET a += {x: a.y, y: a.x}
          RETURN coalesce($a, 1 / $b) AS c @ RETURN CASE WHEN $a IS NOT NULL THEN $a ELSE 1 / $b END AS c
          MATCH (a) REMOVE a.x @ MATCH (a) SET a.x = null
          MATCH (a) RETURN a.x AS x, count(*) AS n ORDER BY a.x, -count(*) @ MATCH (a) RETURN a.x AS x, count(*) AS n ORDER BY x, -n
          RETURN 1 AS a, 2 AS b UNION RETURN 3 AS b, 4 AS a @ RETURN 1 AS a, 2 AS b UNION RETURN 4 AS a, 3 AS b
          MATCH (a) CALL (*) { CREATE (a)-[:T]->() } @ MATCH (a) CALL (a) { CREATE (a)-[:T]->() }
          CALL db.labels() @ CALL db.labels() YIELD label RETURN label AS label
          """)
  void expandsShorthand(String shorthand, String inFull) {
    assertThat(WithProcedures.compile(shorthand).statement())
        .isEqualTo(WithProcedures.compile(inFull).statement());
  }

  @Test
  void evaluatesARandomSubjectOfCaseOnce() {
    String tree =
        WithProcedures.compile("RETURN CASE rand() WHEN 1 THEN 1 WHEN 2 THEN 2 END AS x")
            .statement()
            .toString();
    assertThat(tree).containsOnlyOnce("RAND");
  }

  @Test
  void readsSchemaCommands() {
    assertThat(
            WithProcedures.compile(
                    "CREATE CONSTRAINT k IF NOT EXISTS FOR (a:A) REQUIRE a.id IS KEY")
                .statement())
        .isEqualTo(
            new SchemaCommand.CreateConstraint(
                "k",
                true,
                new ConstraintType(ConstraintType.Kind.KEY, false, List.of()),
                "A",
                List.of("id"),
                true));
    assertThat(WithProcedures.compile("CREATE INDEX FOR ()-[t:T]-() ON (t.a, t.b)").statement())
        .isEqualTo(
            new SchemaCommand.CreateIndex(
                null, false, IndexType.RANGE, true, List.of("T"), List.of("a", "b")));
    assertThat(WithProcedures.compile("DROP INDEX `my index` IF EXISTS").statement())
        .isEqualTo(new SchemaCommand.DropIndex("my index", true));
    Query show =
        (Query)
            WithProcedures.compile("SHOW INDEXES YIELD state, name AS n WHERE n = 'x'").statement();
    assertThat(show.columns()).containsExactly("state", "n");
  }

  private static void assertRefused(String text, ErrorCode code, String message) {
    assertThatThrownBy(() -> WithProcedures.compile(text))
        .isInstanceOfSatisfying(
            KeystoneException.class, e -> assertThat(e.code()).as(e.getMessage()).isEqualTo(code))
        .hasMessageContaining(message);
  }
}
