package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A first column without a heading is left out only if it numbers the rows. */
final class RowNumbersTest extends ImportFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {"1001 4711 93", "1001 1002 1003", "4711", "0 2 5", "1 0 1", "1 1 1", "-1 0 1"})
  void otherNumbersAreNotDropped(String numbers) throws IOException {
    String[] cells = numbers.split(" ", -1);
    String csv =
        IntStream.range(0, cells.length)
            .mapToObj(row -> cells[row] + ",k" + row + "\n")
            .collect(Collectors.joining("", ",id\n", ""));
    assertRefusalOf(csv).contains("column 1", "--rename 1=", "--type 1=ignore");

    types.put("1", "ignore");
    assertThat(graphOf(csv)).hasSize(cells.length).contains("A(id='k0')");
    types.clear();
    renames.put("1", "old");
    assertThat(graphOf(csv)).contains("A(id='k0'){old=%s}".formatted(cells[0]));
  }

  @Test
  void norAreThoseOfEdges() throws IOException {
    nodes("A=" + file("a.csv", ",id\n0,7\n1,8\n"));
    edges("PAID:A:A=" + file("paid.csv", ",from,to\n4711,7,8\n"));
    assertRefusal().contains("paid.csv", "--rename PAID.1=");
  }

  @Test
  void everyRowCounts() throws IOException {
    assertThat(graphOf(",id\n" + rows(0, 30_000))).hasSize(30_000);
    assertRefusalOf(",id\n" + rows(0, 30_000) + "4711,last\n").contains("line 30002");
  }

  @Test
  void laterAndJoinedFilesMayGoOnOrStartAgain() throws IOException {
    nodes(
        "A=%s,%s,%s"
            .formatted(
                file("header.csv", ",id\n"),
                file("a.csv", ",id\n" + rows(1, 4)),
                file("b.csv", ",id\n" + rows(4, 6) + ",id\n0,again\n")));
    assertThat(load().vertices()).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void butALaterFileMayNotJump(int count) throws IOException {
    nodes(
        "A=%s,%s"
            .formatted(
                file("a.csv", ",id\n" + rows(0, 4)),
                file("b.csv", ",id\n" + rows(4711, 4711 + count))));
    assertRefusal().contains("b.csv, line 2", "--rename 1=");
  }

  private static String rows(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj("%1$d,k%1$d\n"::formatted)
        .collect(Collectors.joining());
  }
}
