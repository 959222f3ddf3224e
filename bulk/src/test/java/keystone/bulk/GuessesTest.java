package keystone.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.bulk.cell.NumberStyle;
import keystone.bulk.table.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import guesses a type or a header only from enough, and otherwise stops. */
class GuessesTest extends ImportFixture {
  @ParameterizedTest
  @ValueSource(strings = {"1001.0", "N/A", "1.00E+05", "\"1,008\"", "007"})
  void aDoubtfulKeyStopsALaterImportAsItWouldTheFirst(String key) throws IOException {
    graphOf("id\n1001\n");
    for (String heading : List.of("id", "id:ID")) {
      nodes("A=" + file("b.csv", heading + ",n:long\n2,1\n3,1\n" + key + ",1\n"));
      assertRefusal().contains("--type id=string");
    }
  }

  @Test
  void keysFollowTheStoredOnesUnlessThoseAreOfBothKinds() throws IOException {
    graphOf("id\nx\n");
    add("id\n7\n");
    types.put("id", "long");
    add("id\n8\n");
    types.clear();
    assertThat(cluster.graph()).containsExactly("A(id='7')", "A(id='x')", "A(id=8)");

    nodes("A=" + file("b.csv", "id\n9\n"));
    assertRefusal().contains("A.id is text in the cluster", "--type id=long");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneStoredValueOfAnotherTypeIsFound(int parts) throws IOException {
    graphOf(
        IntStream.range(0, 5000)
            .mapToObj(id -> id + (id == 777 ? ",,777" : "," + id + ","))
            .collect(Collectors.joining("\n", "id,code:long,code:string\n", "")));
    this.parts = parts;
    nodes("A=" + file("b.csv", "id,code\n9000,777\n"));
    assertRefusal().contains("A.code is text in the cluster", "--type code=");
  }

  @Test
  void aStoredEmptyListHasNoTypeOfItems() throws IOException {
    reading = ReadOptions.EXPORT;
    graphOf("id:ID,l:long[]\na,1;2\nb,\"\"\n");
    assertThat(cluster.graph()).contains("A(id='b'){l=[]}");
    reading =
        new ReadOptions(
            UTF_8, null, null, NumberStyle.PLAIN, Set.of(), 0, ReadOptions.Choices.NONE, false);
    add("id,l\nc,3;4\n");
    assertThat(cluster.graph()).contains("A(id='c'){l=[3, 4]}");
  }

  @Test
  void rowsWithLabelsOfTheirOwnAreNotHeldToVerticesWithNone() throws IOException {
    nodes(file("bare.csv", ":ID,id:long,code:long\na,1,1\n"));
    load();
    nodes(file("b.csv", "id:ID,code,:LABEL\nx,y,B\n"));
    load();
    assertThat(cluster.graph()).contains("B(id='x'){code='y'}");
  }

  @Test
  void aQuotedEmptyCellIsNoValueInALaterImportEither() throws IOException {
    graphOf("id,email,tags:string[]\n1,a,b\n");
    add("id,email,tags\n\"2\",\"\",\"\"\n");
    assertThat(cluster.graph()).contains("A(id=2)");
  }

  @Test
  void parquetDecimalsKeepTheirDigitsAsText() throws IOException {
    types.put("amount", "string");
    nodes("A.payer=" + file("a.parquet", FileFormsTest.resource("transfers.parquet")));
    load();
    assertThat(cluster.graph()).singleElement().asString().contains("amount='12.50'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name \na,Ana\nid,name \nb,Bo\n",
        "id,name\na,Ana\n id ,name,,\nb,Bo\n",
        "\uFEFF\"id\",\"name\"\na,Ana\n\uFEFF\"id\",\"name\"\nb,Bo\n",
        "email\na@example.com\nemail\nb@example.com\n",
        "id\n1\nid\n2\n"
      })
  void aRepeatedHeaderIsNoRow(String csv) throws IOException {
    assertThat(graphOf(csv)).hasSize(2);
  }

  @Test
  void aLineThatMayBeAHeaderOrARowStopsTheImport() throws IOException {
    for (String csv :
        List.of(
            "word\nyes\nword\nno\n",
            "user\nbob1\nuser\nann.lee\n",
            "sku1\nsku0\nsku1\n",
            "a@b\nc@d\na@b\n")) {
      assertRefusalOf(csv).contains("a.csv, header", "data");
      nodes("A." + csv.substring(0, csv.indexOf('\n')) + "=" + file("a.csv", csv));
      assertRefusal().contains("line 3", "cannot tell");
    }
    assertRefusalOf("id,name\na,Ana\nname,id\nBo,b\n").contains("line 3", "another order");
    assertThat(graphOf("id,name\nid,Ana\nname,\n")).hasSize(2);
  }

  @Test
  void everyFileOfAListMayHaveTitles() throws IOException {
    reading =
        new ReadOptions(
            UTF_8, null, null, NumberStyle.PLAIN, Set.of(), 1, ReadOptions.Choices.NONE, false);
    String first = file("a.csv", "Year,2025\nid,name\na,Ana\n");
    nodes("A=" + first + "," + file("bare.csv", "b,1\nc,2\n"));
    assertRefusal().contains("bare.csv: cannot tell");

    nodes("A=" + file("h.csv", "Title\nid,name\n") + "," + file("p.csv", "Report,May\nb,Bo\n"));
    assertRefusal().contains("p.csv: cannot tell");
    String titled = file("b.csv", "Year,2026\nid,name\nb,Bo\n");
    nodes("A=" + first + "," + titled + "," + file("c.csv", "id,name\nc,Cy\n"));
    load();
    assertThat(cluster.graph())
        .containsExactly("A(id='a'){name='Ana'}", "A(id='b'){name='Bo'}", "A(id='c'){name='Cy'}");
  }

  @Test
  void everyLineOfAnExportIsARowHoweverLong() throws IOException {
    reading = ReadOptions.EXPORT;
    String header = "id:ID,p:string\n";
    assertThat(graphOf(header + header + "b," + "x".repeat(9_000_000))).hasSize(2);
  }

  private void add(String csv) throws IOException {
    nodes("A=" + file("more.csv", csv));
    load();
  }
}
