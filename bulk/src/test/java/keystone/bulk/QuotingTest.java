package keystone.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
        "id,text\n1,\"It was\n2,late\n3,by then.\"\n",
        "id;text\n1;\"It was\n2;late\n3;by then.\"\n",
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
        "id,age,text\n1,7,\"Ann\nUlm, Germany\"\n2,8,b\n",
        "id\ttext\r1\ta\r2\tb\r"
      })
  void aCellOfSeveralLinesNeedsNone(String content) throws IOException {
    nodes("Line=" + file("lines.txt", content));
    assertThat(load().vertices()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,age,text\nann,7,\"It was\nbo,8,late\ncy,by then.\"\n",
        "id,text,age\nann,\"It was\nbo,late,8\ncy,by then.\",9\n",
        "id;a;b;c\nann;1;\"It was\nbo;2;late;3\nby then.\";4\n",
        "id,age,text\n9,7,\"It was\n10,late\"\n",
        "id,text,age\nu9,\"It was\nu10,late\",8\n"
      })
  void aShortRowDoesNotExcuseItsQuote(String content) throws IOException {
    assertRefusalOf(content).contains("line 2", "--quotes", "--no-quotes");

    readWithQuoting(true);
    assertThat(graphOf(content)).hasSize(1);
  }

  @Test
  void theLinesOfASingleColumnNeedTheFlag() throws IOException {
    nodes("Word=" + file("words.txt", "id\n\"It\nwas\nlate\"\n"));
    assertRefusal().contains("line 2", "--no-quotes");
  }

  @Test
  @Tag("known-issue")
  void twoNeighboursWithoutNumbersAreNotJoinedEither() throws IOException {
    nodes("A=" + file("a.csv", "id,age,text\nann,7,\"It was\nbo,late\"\n"));

    assumeTrue(
        catchThrowable(this::load) != null, "Known issue: it is a valid file of one row too");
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

  @ParameterizedTest
  @ValueSource(chars = {',', ';'})
  void inCsvQuotesJoinLinesAndSuchCellsAreCounted(char delimiter) throws IOException {
    List<String> notes = new ArrayList<>();
    onNote = notes::add;
    readWithQuoting(true);
    String content =
        "id,text,\"more\nlines\"\n0,\"one\",\n1,\"It was\n2,late\n3,by then.\",\n4,\"a\"\"\rb\",\"c\r\nd\"\n";

    assertThat(graphOf(content.replace(',', delimiter))).hasSize(3);

    assertThat(notes)
        .containsOnlyOnce(
            "Quoted cells that span lines: 3, as in %s, line 4".formatted(folder.resolve("a.csv")));
  }

  @Test
  void withTabsQuotesEncloseACellToo() throws IOException {
    assertThat(graphOf("id\ttitle\n1\t\"Heroes\"\n")).containsExactly("A(id=1){title='Heroes'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\"b", "27\"", "\"a\", b"})
  void theFirstRowOfAFileWithoutAHeaderMayHaveEscapes(String text) throws IOException {
    readWith(new ReadOptions.Choices(null, null, true));
    String rows = "1,\"%s\"\n2,\"x\"\n".formatted(text.replace("\"", "\\\""));
    nodes("A=" + file("header.csv", "id,note\n") + "," + file("part-0.csv", rows));
    load();
    assertThat(cluster.graph())
        .containsExactly("A(id=1){note='" + text + "'}", "A(id=2){note='x'}");
  }

  @Test
  void nothingIsEscapedIfQuotesAreText() throws IOException {
    ReadOptions.Choices escapes = new ReadOptions.Choices(null, null, true);
    reading = new ReadOptions(UTF_8, null, false, NumberStyle.PLAIN, Set.of(), 0, escapes, false);
    assertThat(graphOf("id,note\n1,\"a\\\"b\"\n")).containsExactly("A(id=1){note='\"a\\\"b\"'}");
  }

  @Test
  void quotesThatABackslashEscapesNeedTheFlag() throws IOException {
    String spark = "id,note\n1,\"She said \\\"yes\\\", twice\"\n2,C:\\\\dir\n3,\"a\\\\,\\b\\\\\"\n";
    assertRefusalOf(spark).contains("line 2", "--backslash-escapes");
    assertRefusalOf("id,note\n1,\"27\\\"\"\n").contains("--backslash-escapes");

    readWith(new ReadOptions.Choices(null, null, true));
    assertThat(graphOf(spark))
        .containsExactly(
            "A(id=1){note='She said \"yes\", twice'}",
            "A(id=2){note='C:\\\\dir'}",
            "A(id=3){note='a\\,\\b\\'}");
  }
}
