package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import keystone.node.replica.NodeSettings;
import keystone.proxy.access.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A retention or a cutoff expires every time that has a meaning, or else it is refused. */
final class RetentionFitTest {
  private static final String LEFT = "MATCH ()-[e:T]->() RETURN e.n ORDER BY e.n";
  private static final String COUNT = "MATCH ()-[e:T]->() RETURN count(e)";
  private static final String DECLARED = "CALL keystone.retentions() YIELD keeps RETURN keeps";

  private final CalmCluster cluster = new CalmCluster(4);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          date(t)                      | seconds
          localdatetime(t)             | seconds
          t                            | milliseconds
          t.epochSeconds + 0.25        | seconds
          t.epochMillis + 0.5          | milliseconds
          t.epochMillis * 1000.0       | microseconds
          t.epochMillis * 1000000      | nanoseconds
          """)
  void everyKindOfTimeExpires(String time, String unit) {
    store(
        "[t IN [datetime() - duration('P3D'), datetime() - duration('PT23H'), datetime()] | %s]"
            .formatted(time));
    retain("'" + unit + "'");
    assertThat(cluster.run(1, LEFT)).isEqualTo("[1][2]");
    assertThat(cluster.run(1, DECLARED)).isEqualTo("[[]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [timestamp()]                        | seconds      | looks like milliseconds
          [toFloat(timestamp())]               | seconds      | looks like milliseconds
          [timestamp() * 1000]                 | milliseconds | looks like microseconds
          [timestamp() / 1000, null]           | milliseconds | looks like seconds
          [timestamp() / 1000.0, timestamp()]  | milliseconds | looks like seconds
          [timestamp(), datetime()]            | nanoseconds  | looks like milliseconds
          [timestamp() / 1000, timestamp()]    | seconds      | looks like milliseconds
          [946684800000]                       | seconds      | after the year 9999
          [20260101, null]                     | seconds      | every edge
          [date('2000-01-01')]                 | seconds      | every edge
          [toString(datetime()), datetime()]   | seconds      | can never expire
          [time()]                             | seconds      | can never expire
          [[1, 2]]                             | seconds      | can never expire
          [0.0 / 0.0]                          | seconds      | being NaN
          [null]                               | seconds      | has the property
          """)
  void aRetentionThatDoesNotFitIsRefused(String times, String unit, String why) {
    store(times);
    String before = cluster.run(1, LEFT);
    assertThatThrownBy(() -> retain("'" + unit + "'")).hasMessageContaining(why);
    assertThat(cluster.run(1, DECLARED)).isEmpty();
    assertThat(cluster.run(1, LEFT)).isEqualTo(before);
  }

  /** A scan meets the two vertices in one order or the other. */
  @ParameterizedTest
  @CsvSource({"1, timestamp()", "2, timestamp()", "1, datetime()", "2, datetime()"})
  void oneEdgeInACoarserUnitIsFoundBeyondTheSample(int stray, String usual) {
    CalmCluster single = withOneAmongMany(stray, "timestamp() / 1000", usual);
    assertThatThrownBy(
            () -> single.run(0, "CALL keystone.expireBefore('T', 'ts', timestamp() - 3600000)"))
        .hasMessageContaining("looks like seconds");
    assertThatThrownBy(() ->
            single.run(0, "CALL keystone.setRetention('T', 'ts', duration('P1D'), 'milliseconds')"))
        .hasMessageContaining("looks like seconds");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | setRetention('T', 'ts', duration('P1D'), 'milliseconds')
          2 | setRetention('T', 'ts', duration('P1D'), 'milliseconds')
          1 | expireBefore('T', 'ts', timestamp() - 3600000)
          2 | expireBefore('T', 'ts', timestamp() - 3600000)
          """)
  void soIsOneThatIsWrittenAmongManyDatetimesBeforeTheCommit(int stray, String call) {
    CalmCluster single = withOneAmongMany(stray, "timestamp()", "datetime()");
    OpenTransaction open = OpenTransaction.after(single, "CALL keystone." + call);
    single.run(0, "MATCH (:A {id: %d})-[e:T]->() SET e.ts = e.ts / 1000".formatted(stray));
    assertThat(open.commit()).contains("looks like seconds");
    assertThat(single.run(0, COUNT)).isEqualTo("[15001]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | CALL keystone.setRetention('T', 'ts', duration({days: %d}), 'milliseconds')
          2 | CALL keystone.setRetention('T', 'ts', duration({days: %d}), 'milliseconds')
          1 | CALL keystone.expireBefore('T', 'ts', timestamp() - %d * 86400000)
          2 | CALL keystone.expireBefore('T', 'ts', timestamp() - %d * 86400000)
          """)
  void soIsATimeBefore2001ThatWouldBeKeptInItsOwnUnit(int stray, String call) {
    CalmCluster single =
        withOneAmongMany(stray, "datetime('1999-06-01T00:00Z').epochSeconds", "timestamp()");
    assertThatThrownBy(() -> single.run(0, call.formatted(40 * 365)))
        .hasMessageContaining("looks like seconds");
    // After a year it has expired in either unit.
    single.run(0, call.formatted(365));
    assertThat(single.run(0, COUNT)).isEqualTo("[15000]");
  }

  private static CalmCluster withOneAmongMany(int stray, String strayTime, String usualTime) {
    CalmCluster single = new CalmCluster(1, NodeSettings.withMemory(64 << 20));
    single.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    single.run(0, "CREATE (a:A {id: %d})-[:T {ts: %s}]->(a)".formatted(stray, strayTime));
    single.run(
        0,
        "CREATE (a:A {id: %d}) WITH a UNWIND range(1, 15000) AS n CREATE (a)-[:T {ts: %s}]->(a)"
            .formatted(3 - stray, usualTime));
    return single;
  }

  @Test
  void otherTimesAreKeptIfAllowed() {
    store("[1000, 'text', timestamp(), null, timestamp() / 1000]");
    retain("{allowOtherTimes: true}");
    cluster.run(0, "CREATE ()-[:T {n: 5, ts: 'more'}]->()");
    assertThat(cluster.run(1, LEFT)).isEqualTo("[1][2][3][4][5]");
  }

  @Test
  void aTypeWhoseTimesHaveAllExpiredTakesARetention() {
    store("[1000, null]");
    expireBefore("2000");
    retain("'seconds'");
    assertThat(cluster.run(1, LEFT)).isEqualTo("[1]");
  }

  @Test
  void aMistakenOptionIsRefused() {
    assertThatThrownBy(() -> retain("{units: 'milliseconds'}")).hasMessageContaining("no option");
    assertThatThrownBy(() -> retain("{dropLateEdges: 'yes'}")).hasMessageContaining("boolean");
    assertThatThrownBy(() -> retain("{unit: null}")).hasMessageContaining("The unit");
    assertThatThrownBy(() -> expireBefore("1, {unit: 'seconds'}"))
        .hasMessageContaining("no option");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [1, 1.0, 1.25, 1.5, 1.75, 2]                                   | 1.5                | [3][4][5]
          [-0.5, 1.999, 2.0, 2.5]                                        | 2                  | [2][3]
          [date('2000-01-01'), date('2000-01-02')]                       | date('2000-01-02') | [1]
          [date('2000-01-01'), date('2000-01-02')]                       | datetime('2000-01-02T12:00Z') | [1]
          [localdatetime('2000-01-01T23:59'), datetime('2000-01-02'), 5] | date('2000-01-02') | [1][2]
          [datetime('2000-01-01T12:30+01:00'), datetime('2000-01-01T12:30Z')] | localdatetime('2000-01-01T12:00') | [1]
          [1600000000, 1700000000000]                                    | 1650000000         | [1]
          [1600000000]                                                   | 9223372036854775807 | ''
          """)
  void aCutoffExpiresTheTimesBeforeIt(String times, String cutoff, String left) {
    store(times);
    expireBefore(cutoff);
    assertThat(cluster.run(1, LEFT)).isEqualTo(left);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [datetime()]                       | 1600000000             | has a number
          [1600000000]                       | datetime('2001-01-01') | has a date
          ['2000-01-01']                     | date('2001-01-01')     | has a date
          [null]                             | 5                      | has a number
          [1700000000]                       | 1600000000000          | another unit
          [1700000000.5, 1700000000000]      | 946684800000           | another unit
          [928195200]                        | 536457600000           | looks like seconds
          [928195200000]                     | 536457600000000        | looks like milliseconds
          [1600000000000]                    | 1700000000             | another unit
          [date()]                           | date() + duration('P1D') | future
          """)
  void aCutoffThatDoesNotFitIsRefused(String times, String cutoff, String why) {
    store(times);
    assertThatThrownBy(() -> expireBefore(cutoff)).hasMessageContaining(why);
    assertThat(cluster.run(1, DECLARED)).isEmpty();
  }

  /** The same number is a time in seconds, in 2077 for the first and in 2969 for the second. */
  @ParameterizedTest
  @CsvSource({"1970-02-09", "1971-01-01"})
  void aFirstCutoffInMillisecondsBefore1972ExpiresNoLaterSeconds(String day) {
    store("[1700000000]");

    String outcome =
        cluster.outcome(
            0,
            Identity.ANONYMOUS,
            "CALL keystone.expireBefore('T', 'ts', datetime('%sT00:00Z').epochMillis)"
                .formatted(day));

    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");
    assertThat(outcome).contains("unit");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [928195200]                | 1       | 31536000000
          [1700000000, 253402300799] | 1       | 31536000000
          [1700000000000]            | 1       | 31536000000000
          [1700000000.5]             | 1600000000 | 3369600000
          [1700000000]               | 1600000000 | 9999999999
          """)
  void norDoesAnyThatIsInTheFutureInTheStoredUnit(String times, String earlier, String cutoff) {
    store(times);
    expireBefore(earlier);
    String before = cluster.run(1, LEFT);
    assertThatThrownBy(() -> expireBefore(cutoff)).hasMessageContainingAll("future", "unit");
    assertThat(cluster.run(1, LEFT)).isEqualTo(before);

    expireBefore(cutoff + ", {allowOtherTimes: true}");
    assertThat(cluster.run(1, LEFT)).doesNotContain("[0]");
  }

  @Test
  void norOneWhoseEdgeIsWrittenBeforeItsCommit() {
    OpenTransaction open =
        OpenTransaction.after(cluster, "CALL keystone.expireBefore('T', 'ts', 31536000000)");
    store("[1700000000]");
    assertThat(open.commit()).contains("future");
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");
  }

  @Test
  void aCutoffMayPassThePresentIfTheStoredTimesHave() {
    store("[1700000000, 2100000000]");
    expireBefore("2000000000");
    assertThat(cluster.run(1, LEFT)).isEqualTo("[1]");
  }

  @Test
  void aNumberForThisVeryMomentExpiresEverything() {
    store("[timestamp() - 5000]");
    expireBefore("timestamp()");
    assertThat(cluster.run(1, LEFT)).isEmpty();
  }

  @Test
  void aLaterCutoffInAFinerUnitIsRefused() {
    store("[1700000000]");
    expireBefore("1600000000");
    assertThatThrownBy(() -> expireBefore("1600000001000")).hasMessageContaining("another unit");
  }

  @Test
  void aRetentionsUnitShowsThatANumberLiesInTheFuture() {
    retain("'seconds'");
    assertThatThrownBy(() -> expireBefore("timestamp()")).hasMessageContaining("future");
    expireBefore("timestamp() / 1000.0");
  }

  @Test
  void aCoarserUnitIsRefusedOnceAFinerOneHasMovedTheCutoff() {
    retain("'milliseconds'");
    assertThatThrownBy(() -> retain("{unit: 'seconds', dropLateEdges: true}"))
        .hasMessageContaining("every new time in seconds would expire");
    retain("'microseconds'");
  }

  private void store(String times) {
    cluster.run(
        0,
        "WITH %s AS times UNWIND range(0, size(times) - 1) AS n CREATE ()-[:T {n: n, ts: times[n]}]->()"
            .formatted(times));
  }

  private void retain(String options) {
    cluster.run(0, "CALL keystone.setRetention('T', 'ts', duration('P1D'), " + options + ")");
  }

  private void expireBefore(String cutoff) {
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', " + cutoff + ")");
  }
}
