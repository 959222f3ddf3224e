package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.cypher.aggregate.AggregateFunction;
import keystone.cypher.function.ScalarFunction;
import keystone.cypher.function.Signature;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.search.Analyzers;
import keystone.model.search.Words;
import keystone.model.value.ValueType;
import keystone.query.testing.MemoryDatabase;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Statements with large arguments, under a short timeout and a small quota. However they end, they
 * neither work long nor allocate much between two checkpoints. Time is the thread's own, so a busy
 * machine makes no difference.
 */
@Timeout(value = 25, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class LargeArgumentsTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final Duration LONGEST_STRETCH = Duration.ofSeconds(2);
  private static final long MOST_BYTES_IN_A_STRETCH = 192 << 20;

  private static final int CHARS = 1 << 19;
  private static final int ITEMS = 1 << 16;
  private static final List<String> NAMES =
      IntStream.range(0, ITEMS).mapToObj(i -> "n" + i).toList();

  private static final List<Object> VALUES =
      List.of(
          "7".repeat(CHARS),
          "ßİΣ".repeat(CHARS / 3),
          "a b".repeat(1365),
          NAMES,
          LongStream.range(0, ITEMS).map(i -> i << Integer.SIZE | i).boxed().toList(),
          Collections.nCopies(256, "7".repeat(CHARS)),
          NAMES.stream().collect(Collectors.toMap(name -> name, _ -> 1L)),
          Long.MAX_VALUE,
          true,
          LocalDate.MAX);

  private final MemoryDatabase database = new MemoryDatabase(1);
  private long lastNanos;
  private long lastBytes;
  private long mostNanos;
  private long mostBytes;

  static Stream<Signature> functions() {
    return Stream.concat(
        Stream.of(ScalarFunction.values()).map(ScalarFunction::signature),
        Stream.of(AggregateFunction.values()).map(AggregateFunction::signature));
  }

  @ParameterizedTest
  @MethodSource("functions")
  void everyFunctionCanBeStopped(Signature function) {
    database.limitMemory(8 << 20);
    callWithMore(function, List.of());
  }

  /** Every pair of values comes as the first two arguments. */
  private void callWithMore(Signature function, List<Object> given) {
    if (given.size() >= function.minArguments()) {
      Map<String, Object> parameters = new HashMap<>();
      given.forEach(value -> parameters.put("p" + parameters.size(), value));
      String arguments =
          IntStream.range(0, given.size())
              .mapToObj(i -> "$p" + i)
              .collect(Collectors.joining(", "));
      run(
          "RETURN %s(%s) IS NULL".formatted(function.name(), arguments),
          parameters,
          Duration.ofMillis(10));
    }
    if (given.size() < function.parameters().size()) {
      VALUES.stream()
          .filter(value -> function.parameter(given.size()).includes(ValueType.of(value)))
          .limit(given.size() < 2 ? VALUES.size() : 1)
          .forEach(value -> {
            List<Object> more = new ArrayList<>(given);
            more.add(value);
            callWithMore(function, more);
          });
    }
  }

  static Stream<String> searches() {
    String letters =
        IntStream.range(0, 240)
            .mapToObj(i -> Character.toString(0x4E00 + 2 * i))
            .collect(Collectors.joining());
    return Stream.of(
        "/a" + "+".repeat(22) + "/",
        "/a" + "{1,}".repeat(22) + "/",
        IntStream.of(2, 3, 5, 7, 11, 13, 17, 19)
            .mapToObj("(a{%d})*"::formatted)
            .collect(Collectors.joining("&", "/", "/")),
        "/([" + letters.substring(0, 200) + "]?){250}/",
        ("/[" + letters + "].*a.{12}/ ").repeat(60),
        "/(.*[" + letters + "]).{12}/",
        "*a???????????? ".repeat(250),
        '"' + "a b ".repeat(200) + "\"~5",
        '"' + "a b ".repeat(4000) + '"',
        IntStream.range(0, 1000).mapToObj(i -> "a^" + i).collect(Collectors.joining(" ")));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("searches")
  void everySearchCanBeStopped(String search) {
    database.run("CREATE FULLTEXT INDEX texts FOR (n:N) ON EACH [n.text]");
    database.run("CREATE (:N {text: $text})", Map.of("text", "a b ".repeat(ITEMS * 2)));
    database.limitMemory(64 << 20);
    ErrorCode failure =
        run(
            "CALL db.index.fulltext.queryNodes('texts', $search)",
            Map.of("search", search),
            Duration.ofMillis(400));
    assertThat(failure).isIn(null, ErrorCode.TIMED_OUT, ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void anotherSearchMayRunWhileOnePausesWithinAText() {
    database.run("CREATE FULLTEXT INDEX texts FOR (n:N) ON EACH [n.text]");
    database.run("CREATE (:N {text: $text})", Map.of("text", "a b ".repeat(2000) + "the end"));
    database.atEachCheckpoint(
        () -> new Words(Analyzers.DEFAULT).forEachTerm("other", (_, _) -> {}));
    assertThat(database.run("CALL db.index.fulltext.queryNodes('texts', '\"the end\"')").rows())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (n:N) WITH collect(n) AS all CALL apoc.refactor.mergeNodes(all, {properties: 'combine'}) YIELD node RETURN 1",
        "MATCH (n:M) WITH collect(n) AS all CALL apoc.refactor.mergeNodes(all, {mergeRels: true}) YIELD node RETURN 1",
        "CALL gds.graph.project('g', '*', {R: {properties: apoc.map.fromPairs([n IN $names | [n, 'i']])}})",
        "CALL gds.graph.project('g', apoc.map.fromPairs([n IN $names | [n, $map]]), 'R')"
      })
  void proceduresOverManyElementsCanBeStopped(String statement) {
    database.run(
        "CREATE (a:M), (b:M) WITH * UNWIND range(1, 15000) AS i CREATE (:N {i: i}), (a)-[:R {i: i}]->(b)");
    database.limitMemory(64 << 20);
    Map<String, Long> map =
        NAMES.stream().limit(50).collect(Collectors.toMap(name -> name, _ -> 1L));
    run(statement, Map.of("names", NAMES, "map", map), Duration.ofSeconds(1));
  }

  /** Returns how it failed, if it did. */
  private @Nullable ErrorCode run(
      String statement, Map<String, Object> parameters, Duration timeout) {
    endStretch();
    mostNanos = 0;
    mostBytes = 0;
    long endNanos = lastNanos + timeout.toNanos();
    int[] passed = {0};
    database.atEachCheckpoint(() -> {
      endStretch();
      // The first come before the call, which must begin however long its planning took.
      if (++passed[0] > 16 && lastNanos > endNanos) {
        throw new KeystoneException(ErrorCode.TIMED_OUT, "The statement took too long");
      }
    });
    ErrorCode failure = null;
    try {
      database.run(statement, parameters);
    } catch (KeystoneException e) {
      assertThat(e.code()).as(statement).isNotEqualTo(ErrorCode.INTERNAL);
      failure = e.code();
    }
    endStretch();
    assertThat(Duration.ofNanos(mostNanos))
        .as(() -> describe(statement, parameters))
        .isLessThan(LONGEST_STRETCH);
    assertThat(mostBytes)
        .as(() -> describe(statement, parameters))
        .isLessThan(MOST_BYTES_IN_A_STRETCH);
    return failure;
  }

  private static String describe(String statement, Map<String, Object> parameters) {
    return statement
        + parameters.values().stream().map(value -> Strings.cut(value.toString(), 20)).toList();
  }

  private void endStretch() {
    long nanos = THREADS.getCurrentThreadCpuTime();
    long bytes = THREADS.getCurrentThreadAllocatedBytes();
    mostNanos = Math.max(mostNanos, nanos - lastNanos);
    mostBytes = Math.max(mostBytes, bytes - lastBytes);
    lastNanos = nanos;
    lastBytes = bytes;
  }
}
