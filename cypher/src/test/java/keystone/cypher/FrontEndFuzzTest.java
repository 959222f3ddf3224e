package keystone.cypher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.cypher.function.ScalarFunction;
import keystone.cypher.function.Signature;
import keystone.cypher.parse.Limits;
import keystone.model.KeystoneException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whatever the text, the front end gives a tree, a value or a client error, and does so in bounded
 * time, memory and stack. The property {@code fuzz.cases} makes the run longer.
 */
@Timeout(value = 30, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FrontEndFuzzTest {
  // A higher -Dfuzz.cases finds rarer bugs, by how much was not measured. It is low to keep the
  // suite short; raise it after a change to the parser or the checker. See
  // journal/cypher-front-end.md.
  private static final int CASES = Integer.getInteger("fuzz.cases", 4_000);
  private static final long SEED = Long.getLong("fuzz.seed", 1);

  private static final List<String> STATEMENTS =
      List.of(
          "MATCH p = (a:A|!B {x: $x})-[r:T*1..3]->(b WHERE b.y > 1) WHERE (a)-->() RETURN DISTINCT a {.*, .x, b}, count(*) AS n ORDER BY n DESC SKIP 1 LIMIT $n",
          "MATCH (a) ((x)-[e]->(y) WHERE e.n < 0x1F){1,2} (b)<-[f]-+(c) RETURN [z IN e WHERE z.n | z.m], [(a)--(d) | d.x], shortestPath((a)-[*]-(b))",
          "UNWIND [1, 2.5e3, 'a\\u0041', null][1..] AS v WITH *, CASE v WHEN 1, > 2 THEN true ELSE NOT v IS NULL END AS w WHERE w XOR all(i IN v WHERE i =~ 'x') RETURN reduce(s = 0, i IN v | s + -i ^ 2)",
          "MERGE (a:A {id: 1})-[r:T]-(b) ON CREATE SET a.x = 1, b += {y: 2} ON MATCH SET r = $m FOREACH (i IN [1] | CREATE (a)<-[:U]-() REMOVE a.z) DETACH DELETE b FINISH",
          "MATCH (a) OPTIONAL CALL (a) { MATCH (a)--(b) RETURN b UNION ALL RETURN null AS b } CALL { WITH a SET a.x = COUNT { (a)--() } } LET c = EXISTS { RETURN 1 } FILTER c RETURN COLLECT { MATCH (q) RETURN q } /* end */",
          "PROFILE CYPHER 25 CALL db.labels() YIELD label AS `l``` WHERE `l``` STARTS WITH \"x\" RETURN trim(BOTH 'x' FROM `l```);",
          "SHOW INDEXES YIELD name, state ORDER BY name SKIP 1 LIMIT 2 WHERE state = 'ONLINE' RETURN *",
          "CREATE CONSTRAINT c IF NOT EXISTS FOR (n:A) REQUIRE (n.id) IS NODE KEY",
          "CREATE RANGE INDEX i FOR ()-[r:T]->() ON (r.a, r.b) OPTIONS {}",
          "DROP INDEX i IF EXISTS");

  private static final List<String> VALUES =
      List.of(
          "null",
          "true",
          "0",
          "-1",
          "3",
          "9223372036854775807",
          "-9223372036854775808",
          "2147483648",
          "0.5",
          "-1e308",
          "1e-300",
          "NaN",
          "Infinity",
          "''",
          "'a😀'",
          "'1e999999999'",
          "'day'",
          "'weekYear'",
          "'UP'",
          "'Europe/Oslo'",
          "'+18:00'",
          "'2024-W53-7'",
          "'24:00'",
          "'P9999999999999999999Y'",
          "'2024-03-31T02:30[Europe/Oslo]'",
          "[]",
          "[null, 1, 'a']",
          "{}",
          "{year: 999999999, week: 53}",
          "{days: 1e300}",
          "{hour: -1, timezone: 5}",
          "{epochMillis: 9223372036854775807}",
          "{date: 1}",
          "date('+999999999-12-31')",
          "time('23:59-18:00')",
          "localtime('00:00')",
          "datetime('-999999999-01-01T00:00+18:00')",
          "localdatetime()",
          "duration({months: 9223372036854775807, seconds: -9223372036854775808})",
          "duration('PT-0.5S')");

  private static final List<String> OPERATORS =
      List.of(
          "+", "-", "*", "/", "%", "^", "||", "=", "<", "<=", "IN", "AND", "XOR", "=~", "CONTAINS");

  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

  private final SplittableRandom random = new SplittableRandom(SEED);

  @Test
  void mutatedStatementsCompileOrAreRefused() {
    int compiled = 0;
    for (int i = 0; i < CASES; i++) {
      compiled += survives(mutated(), WithProcedures::compile) ? 1 : 0;
    }
    assertThat(compiled)
        .as("statements that reached the end of the checks")
        .isGreaterThan(CASES / 100);
  }

  @Test
  void operatorsAndFunctionsGiveAValueOrAClientError() {
    int evaluated = 0;
    for (int i = 0; i < CASES * 5; i++) {
      evaluated += survives(expression(2), Evaluation::of) ? 1 : 0;
    }
    assertThat(evaluated).as("expressions that had a value").isGreaterThan(CASES / 10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(#)",
        "[#]",
        "{a: #}",
        "abs(#)",
        "-#",
        "[x IN # | x]",
        "[x IN [1] WHERE # | x]",
        "CASE # WHEN 1, 2, 3 THEN 1 END",
        "CASE WHEN # THEN 1 END",
        "1 < (#) < 3",
        "EXISTS { MATCH (n) WHERE # }",
        "COUNT { (n WHERE #) }",
        "({a: #})",
        "[(n {a: #})--() | 1]",
        "n {a: #}",
        "n {a: n {.b, c: #}}",
        "n[#]",
        "n[#..]",
        "trim(#)",
        "all(x IN # WHERE x)"
      })
  void deepNestingEndsInATreeOrALimit(String form) {
    String nested = "$p";
    for (int depth = 1; depth <= 256; depth++) {
      nested = form.replace("#", nested);
      if (Integer.bitCount(depth) == 1 || depth == Limits.NESTING - 2) {
        survives("MATCH (n) RETURN " + nested, WithProcedures::compile);
        survives(
            "MATCH (n) RETURN " + nested.substring(0, nested.length() * 3 / 4),
            WithProcedures::compile);
      }
    }
  }

  /** Whether the text was accepted. Fails on anything but a client error. */
  private static boolean survives(String text, Consumer<String> action) {
    try {
      action.accept(text);
      return true;
    } catch (KeystoneException e) {
      assertThat(e.code().status()).as(text).startsWith("Neo.ClientError.");
      return false;
    } catch (RuntimeException | StackOverflowError e) {
      throw new AssertionError("crashed on: " + text, e);
    }
  }

  private String mutated() {
    StringBuilder text = new StringBuilder(pick(STATEMENTS));
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      List<MatchResult> tokens = TOKEN.matcher(text.toString()).results().toList();
      var at = pick(tokens);
      String donor = pick(STATEMENTS);
      var from = pick(TOKEN.matcher(donor).results().toList());
      switch (random.nextInt(5)) {
        case 0 -> text.replace(at.start(), at.end(), " ");
        case 1 -> text.replace(at.start(), at.end(), from.group());
        case 2 -> text.replace(at.start(), at.end(), pick(VALUES));
        case 3 ->
            text.insert(
                at.start(), donor, from.start(), random.nextInt(from.start(), donor.length() + 1));
        default ->
            text.insert(at.end(), (char) random.nextInt(random.nextBoolean() ? 128 : 65_536));
      }
    }
    return text.toString();
  }

  /** Each value is hidden in a map, so that the checker cannot refuse its type beforehand. */
  private String expression(int depth) {
    if (depth == 0 || (depth == 1 && random.nextInt(3) > 0)) {
      return "{v: " + pick(VALUES) + "}.v";
    }
    Signature signature = pick(List.of(ScalarFunction.values())).signature();
    return switch (random.nextInt(6)) {
      case 0, 1 ->
          "(" + expression(depth - 1) + " " + pick(OPERATORS) + " " + expression(depth - 1) + ")";
      case 2 ->
          expression(depth - 1)
              + pick(
                  List.of(
                      ".epochMillis",
                      ".nanoseconds",
                      ".weekYear",
                      ".offset",
                      "[" + expression(0) + "]",
                      "[" + expression(0) + "..]"));
      default ->
          Stream.generate(() -> expression(depth - 1))
              .limit(random.nextInt(signature.minArguments(), signature.parameters().size() + 1))
              .collect(Collectors.joining(", ", signature.name() + "(", ")"));
    };
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
