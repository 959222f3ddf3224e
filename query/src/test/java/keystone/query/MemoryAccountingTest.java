package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever the shape of its values, what a statement holds is counted, and only while it does. */
@Timeout(120)
final class MemoryAccountingTest {
  private static final Map<String, Object> TEXTS =
      Map.of("s", "x".repeat(64 << 10), "cjk", "語".repeat(64 << 10));

  private final MemoryDatabase database = new MemoryDatabase(1);

  /** Each holds more than 8 MiB at some moment. */
  static Stream<String> tooLarge() {
    String rows = "UNWIND range(1, 200) AS i ";
    String oneAtATime = "UNWIND range(1, 200) AS k CALL (k) { CREATE (:W) WITH k MATCH (w:None) ";
    return Stream.of(
        rows + "WITH [$s + i, 1, 2, 3, 4, 5, 6, 7, 8] AS row RETURN size(collect(row))",
        "UNWIND range(1, 1600000) AS i WITH CASE i % 8192 WHEN 77 THEN $s + i END AS v ORDER BY v LIMIT 50000 RETURN count(v)",
        "UNWIND range(1, 1600000) AS i WITH i WHERE i % 8192 = 0 WITH i, max($s + i) AS m RETURN count(m)",
        "UNWIND range(1, 90) AS i RETURN size(collect($cjk + i))",
        "WITH " + repeated("$s + %1$d AS a%1$d", ", ") + " RETURN " + repeated("size(a%d)", " + "),
        "UNWIND [1] AS i WITH "
            + repeated("$s + (i + %1$d) AS a%1$d", ", ")
            + " RETURN "
            + repeated("size(a%d)", " + "),
        "UNWIND range(1, 8192) AS i RETURN " + repeated("i + %d", ", "),
        rows
            + "RETURN size(reduce(t = '', j IN range(1, 200) | CASE j WHEN i THEN $s + j ELSE t END))",
        oneAtATime
            + "WITH k, count(w) AS n RETURN $s + n AS t UNION RETURN $s + k AS t } RETURN count(t)");
  }

  @ParameterizedTest
  @MethodSource("tooLarge")
  void lopsidedValuesAreCounted(String statement) {
    database.limitMemory(8 << 20);
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() -> database.run(statement, TEXTS))
        .matches(failure -> failure.code() == ErrorCode.LIMIT_EXCEEDED);
  }

  /** Each goes through more than 8 MiB, or refers to one large value many times. */
  static Stream<String> smallEnough() {
    return Stream.of(
        "UNWIND range(1, 1000000) AS i RETURN count(toString(i))",
        "RETURN size(reduce(t = '', i IN range(1, 1000) | $s + i))",
        "RETURN all(i IN range(1, 1000000) WHERE toString(i) <> '')",
        "UNWIND range(1, 16000000)[0..3] AS i RETURN i",
        "UNWIND range(1, 20000) AS i WITH i, {all: $s, i: i} AS m RETURN count(m.all)",
        "UNWIND range(1, 20000) AS i WITH i, CASE i % 2 WHEN 0 THEN $s ELSE $cjk END AS t ORDER BY -i RETURN count(t)",
        "WITH [i IN range(1, 100000) | i] AS xs RETURN reduce(m = {xs: xs, n: 0}, x IN xs | {xs: m.xs, n: m.n + 1}).n");
  }

  @ParameterizedTest
  @MethodSource("smallEnough")
  void whatHasPassedOrIsSharedIsNotCountedAgain(String statement) {
    database.limitMemory(8 << 20);
    assertThat(database.run(statement, TEXTS).rows()).isNotEmpty();
  }

  @Test
  void largePropertiesStreamThroughHopsFetchesAndScans() {
    database.run(
        "CREATE (u:User) WITH u UNWIND range(1, 800) AS i WITH u, right(i + $s, 65536) AS t CREATE (u)-[:SENT {body: t}]->(:Mail {body: t})",
        TEXTS);
    List<String> statements =
        List.of(
            "MATCH (:User)-[e:SENT]->() RETURN sum(size(e.body))",
            "MATCH (u:User) WITH u LIMIT 1 MATCH (u)-[:SENT]->(m) RETURN sum(size(m.body))",
            "MATCH (m:Mail) RETURN sum(size(m.body))");
    database.limitMemory(40 << 20);
    for (String statement : statements) {
      assertThat(database.run(statement).rows()).as(statement).containsExactly(List.of(800L << 16));
    }
    database.limitMemory(1 << 20);
    for (String statement : statements) {
      assertThatExceptionOfType(KeystoneException.class)
          .as(statement)
          .isThrownBy(() -> database.run(statement));
    }
  }

  @Test
  void aSearchKeepsOnlyTheWordsOfItsSample() {
    database.run("CREATE FULLTEXT INDEX subjects FOR ()-[e:SENT]-() ON EACH [e.subject]");
    database.run("CREATE FULLTEXT INDEX bodies FOR (m:Mail) ON EACH [m.body]");
    database.run(
        "UNWIND range(1, 70) AS i CREATE ()-[:SENT {subject: 'report ' + i, file: $blank + i}]->(:Mail {body: 'report' + $blank + i})",
        Map.of("blank", " ".repeat(256 << 10)));
    database.limitMemory(12 << 20);

    assertThat(
            database
                .run(
                    "CALL db.index.fulltext.queryRelationships('subjects', '7') YIELD relationship RETURN size(relationship.file)")
                .rows())
        .containsExactly(List.of((256L << 10) + 1));
    assertThat(database.run("CALL db.index.fulltext.queryNodes('bodies', '7')").rows()).hasSize(1);
  }

  @Test
  void iterateCopiesNoParameterForEachRow() {
    Map<String, Long> table = new HashMap<>();
    LongStream.range(0, 50_000).forEach(i -> table.put("k" + i, i));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();

    database.run(
        "CALL apoc.periodic.iterate('UNWIND range(1, 500) AS i RETURN i', 'CREATE (:Item {i: $i + $k7})', {batchMode: 'SINGLE', params: $table})",
        Map.of("table", table));

    assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(300L << 20);
    assertThat(database.run("MATCH (n:Item) RETURN min(n.i), count(*)").rows())
        .containsExactly(List.of(8L, 500L));
  }

  private static String repeated(String form, String separator) {
    return IntStream.range(0, 200).mapToObj(form::formatted).collect(Collectors.joining(separator));
  }
}
