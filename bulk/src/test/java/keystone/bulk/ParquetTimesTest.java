package keystone.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import keystone.bulk.cell.NumberStyle;
import keystone.bulk.table.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Parquet date or time is stored as its writer meant it, or refused. */
final class ParquetTimesTest extends ImportFixture {
  @ParameterizedTest
  @ValueSource(strings = {"spark-legacy-int96", "spark-legacy-micros", "spark-int96"})
  void sparksFilesHoldTheSameInEitherCalendar(String name) throws IOException {
    give(name);
    load();
    List<String> days = List.of("0001-01-01", "1582-10-04", "1850-06-01", "9999-12-31");
    assertThat(cluster.graph())
        .containsExactlyElementsOf(
            days.stream()
                .map(day ->
                    "A(id=%d){d=%s, ds=[%2$s], l=%2$sT00:00, t=%3$s, ts=[%3$s]}"
                        .formatted(days.indexOf(day) + 1, day, day + "T12:00:00.500Z"))
                .toList());
  }

  @Test
  void anOldInstantNeedsItsWritersZoneButADateDoesNot() throws IOException {
    give("spark-2");
    assertRefusal().contains("line 1, column t", "before 1900", "--type COLUMN=ignore");
    types.put("t", "ignore");
    give("spark-2");
    load();
    assertThat(cluster.graph()).containsExactly("A(id=1){d=0001-01-01}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"d", "l", "t", "ms", "ns"})
  void infinityIsRefusedUnlessItStandsForNoValue(String column) throws IOException {
    List.of("d", "l", "t", "ms", "ns").forEach(other -> types.put(other, "ignore"));
    types.remove(column);
    give("infinite");
    assertRefusal().contains("line 1, column " + column + ": infinity", "--null-text=-infinity");

    Set<String> nulls = Set.of("infinity", "-infinity");
    reading =
        new ReadOptions(
            UTF_8, null, null, NumberStyle.PLAIN, nulls, 0, ReadOptions.Choices.NONE, false);
    give("infinite");
    load();
    assertThat(cluster.graph()).containsExactly("A(id=1)", "A(id=2)");
  }

  @Test
  void whatIsOutOfRangeIsNamedAlsoInAListAndCanBeLeftOut() throws IOException {
    for (String column : List.of("ds", "ls", "closes", "hours")) {
      give("out-of-range");
      assertRefusal().contains("line 1, column " + column);
      types.put(column, "ignore");
    }
    give("out-of-range");
    assertThat(load().vertices()).isEqualTo(1);
  }

  private void give(String name) throws IOException {
    nodes("A=" + file("a.parquet", FileFormsTest.resource(name + ".parquet")));
  }
}
