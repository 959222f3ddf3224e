package keystone.bulk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.bulk.cell.NumberStyle;
import keystone.bulk.table.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Byte-order marks, lines that name the delimiter, and headings that a spreadsheet has wrapped. */
final class SavedFilesTest extends ImportFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFid,name\na,Ann\n\uFEFFb,Bo\n",
        "\uFEFF\uFEFFid,name\r\n\uFEFFa,Ann\r\n\uFEFF\uFEFF\"b\",Bo",
        "id,name\na,Ann\n\uFEFF\nb,Bo\n\uFEFF",
        "\"\uFEFFid\",\"name\"\na,Ann\n\"\uFEFFid\",\"name\"\nb,Bo\n",
        "id,name\na,Ann\n\"\uFEFFid\",\"name\"\nb,Bo\n",
        "sep=;\nid;name\na;Ann\nSEP=;;\n;\n\nid;name\nb;Bo\n",
        "sep=;\nid;name\na;Ann\nsep=;\nid;name\nb;Bo\n",
        "id;name\r\na;Ann\r\n\uFEFF\"sep=;\"\r\nid;name\r\nb;Bo\r\n",
        "sep=,\r\uFEFFid,name\ra,Ann\rsep=,\r\uFEFFid,name\rb,Bo\r"
      })
  void joinedFilesGiveTheirRows(String csv) throws IOException {
    assertThat(graphOf(csv)).containsExactly("A(id='a'){name='Ann'}", "A(id='b'){name='Bo'}");
  }

  @Test
  void aMarkMayStartEveryRowOfALargeFile() throws IOException {
    String rows =
        IntStream.range(0, 30_000)
            .mapToObj("\uFEFF\"two\nlines\",%d\n"::formatted)
            .collect(Collectors.joining());

    assertThat(graphOf("text,id\n" + rows))
        .hasSize(30_000)
        .allMatch(vertex -> vertex.endsWith("{text='two\nlines'}"));
    assertRefusalOf("text,id\n" + rows + "\uFEFFsep=,\ntext,id\nshort\n").contains("line 60004");
  }

  @Test
  void insideACellBothAreText() throws IOException {
    readWithQuoting(true);
    assertThat(graphOf("id,text\na,\"x\n\uFEFFy\nsep=,\nz\"\n"))
        .containsExactly("A(id='a'){text='x\n\uFEFFy\nsep=,\nz'}");
  }

  @Test
  void aMarkOfUtf8IsRefusedUnderAnotherEncoding() throws IOException {
    for (Charset encoding : List.of(ISO_8859_1, UTF_16)) {
      readAs(encoding);
      assertRefusalOf("\uFEFFid,name\na,Müller\n").contains("line 1", "UTF-8", "--encoding");
    }
    readAs(ISO_8859_1);
    assertRefusalOf("id,name\na,Ann\n\uFEFFb,Müller\n").contains("line 3", "UTF-8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id;\"size\n(w, h)\"\na;small\nid;\"size\r\n(w, h)\"\r\nb;large\r\n",
        "\"size\n(w, h)\";id\r\nsmall;a\r\n\"size\n(w, h)\";id\r\nlarge;b\r\n",
        "id\t\"size\n(w, h)\"\na\tsmall\nb\tlarge"
      })
  void aHeadingMayHaveALineBreak(String csv) throws IOException {
    assertThat(graphOf(csv))
        .containsExactly("A(id='a'){size\n(w, h)='small'}", "A(id='b'){size\n(w, h)='large'}");
  }

  @Test
  void suchAHeadingKeepsItsTypeAndCountsAsItsLines() throws IOException {
    assertRefusalOf("id,\"a\n\"\"b\"\"\r\nc:long\"\n1,x\n").contains("line 4", "not a 64-bit");
  }

  @ParameterizedTest
  @ValueSource(chars = {'\t', ',', ';'})
  void aStrayQuoteInAHeaderSwallowsNoRows(char delimiter) throws IOException {
    assertRefusalOf("id,\"text\na,x\nb,5\"\nc,z\n".replace(',', delimiter))
        .contains("line 1", "--no-quotes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\r\n\r\n"})
  void norIfItClosesInAnEarlierColumnOfTheLastRow(String end) throws IOException {
    assertRefusalOf("id,name,\"note\na,Ann,x\nb,pipe 5\",z" + end)
        .contains("line 1", "--no-quotes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Sep=,",
        "sep=,\n",
        "sep=,,\r\nb,Bo\r\n",
        "sep=,\n\nb,\"Bo\"x\n",
        "SEP=,\nsep=,\nid,name\n"
      })
  void aRowThatSpellsTheLineOfADelimiterIsNotDropped(String end) throws IOException {
    assertRefusalOf("id,name\na,Ann\n" + end).contains("line 3", "no header follows", "quotes");
  }

  @Test
  void norIsOneThatStartsALaterFile() throws IOException {
    nodes("A=" + file("header.csv", "id,name\n") + "," + file("rows.csv", "sep=,\na,Ann\n"));
    assertRefusal().contains("rows.csv, line 1", "no header follows");
  }

  @Test
  void norIsOneBeforeARepeatedHeader() throws IOException {
    assertRefusalOf("id,name\na,Ann\nsep=,\nid,name\nb,Bo\n").contains("line 3", "quotes");
    assertThat(graphOf("id,name,age\na,Ann,1\nsep=,\nid,name,age\nb,Bo,2\n")).hasSize(2);
  }

  @Test
  void inQuotesItIsLoaded() throws IOException {
    assertThat(graphOf("id,name\n\"sep=\",\n")).containsExactly("A(id='sep=')");
  }

  @Test
  void itsHeaderMayLieInTheNextChunk() throws IOException {
    String files =
        IntStream.range(0, 30_000)
            .mapToObj("sep=;\nid;name\n%d;Ann\n"::formatted)
            .collect(Collectors.joining());
    assertThat(graphOf(files)).hasSize(30_000);
  }

  @Test
  void aWrappedHeaderThatMayBeRowsLoadsOnceQuotesAreMeant() throws IOException {
    reading =
        new ReadOptions(
            UTF_8, null, true, NumberStyle.PLAIN, Set.of(), 0, ReadOptions.Choices.NONE, false);
    assertThat(graphOf("id,\"size\n(w, h)\"\na,small\n"))
        .containsExactly("A(id='a'){size\n(w, h)='small'}");
  }

  private void readAs(Charset encoding) {
    reading =
        new ReadOptions(
            encoding, null, null, NumberStyle.PLAIN, Set.of(), 0, ReadOptions.Choices.NONE, false);
  }
}
