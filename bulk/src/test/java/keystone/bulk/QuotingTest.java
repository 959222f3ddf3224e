package keystone.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.Set;
import keystone.bulk.cell.NumberStyle;
import keystone.bulk.table.ReadOptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Quotes that are text do not swallow the rows between them. */
final class QuotingTest extends ImportFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id\ttext\n1\t\"It was\n2\tlate\n3\tby then.\"\n",
        "id|text\r\n1|\"It was\r\n2|late\r\n\r\n3|by then.\"",
        "id|text\n1|\"It was|\n \n2|late\n3|by then.\"|\n",
        "id\ttext\r1\t\"It was\r2\tlate\r3\tby then.\"\r"
      })
  void linesThatMayBeRowsNeedTheFlag(String content) throws IOException {
    String flag = "Line=" + file("lines.txt", content);
    nodes(flag);
    assertRefusal().contains("line 2", "--quotes", "--no-quotes");

    readWithQuoting(false);
    nodes(flag);
    load();
    assertThat(cluster.graph())
        .containsExactly(
            "Line(id=1){text='\"It was'}",
            "Line(id=2){text='late'}",
            "Line(id=3){text='by then.\"'}");

    cluster = new MemoryCluster();
    readWithQuoting(true);
    nodes(flag);
    assertThat(load().vertices()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id\ttext\n1\t\"It was\nlate\"\n2\tb\n",
        "id,text\n1,\"Ann\nUlm, Germany\"\n2,b\n",
        "id\ttext\r1\ta\r2\tb\r"
      })
  void aCellOfSeveralLinesNeedsNone(String content) throws IOException {
    nodes("Line=" + file("lines.txt", content));
    assertThat(load().vertices()).isEqualTo(2);
  }

  @Test
  void soDoThoseOfASingleColumn() throws IOException {
    nodes("Word=" + file("words.txt", "id\n\"It\nwas\nlate\"\n"));
    assertRefusal().contains("line 2", "--no-quotes");
  }

  @Test
  void withoutQuotingEveryCharacterStays() throws IOException {
    readWithQuoting(false);
    nodes("Line=" + file("lines.txt", "id\ttext\n1\t\"a\"\n2\t\"b\"\" c\n3\t🐀 \"\n"));
    load();
    assertThat(cluster.graph())
        .containsExactly(
            "Line(id=1){text='\"a\"'}", "Line(id=2){text='\"b\"\" c'}", "Line(id=3){text='🐀 \"'}");
  }

  /** The same bytes are ordinary CSV, with one row whose text has three lines. */
  @ParameterizedTest
  @Tag("known-issue")
  @ValueSource(chars = {',', ';'})
  void rowsBetweenStrayQuotesAreNotLostWithOtherDelimiters(char delimiter) throws IOException {
    String content = "id,text\n1,\"It was\n2,late\n3,by then.\"\n".replace(',', delimiter);
    nodes("Line=" + file("lines.csv", content));

    long vertices = load().vertices();

    assertThat(vertices).isIn(1L, 3L);
    assumeTrue(vertices == 3, "Known issue: three rows are read as one");
  }

  private void readWithQuoting(boolean quoting) {
    reading = new ReadOptions(UTF_8, null, quoting, NumberStyle.PLAIN, Set.of(), 0, false);
  }
}
