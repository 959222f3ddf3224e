package keystone.bulk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.zip.GZIPOutputStream;
import keystone.bulk.cell.NumberStyle;
import keystone.bulk.table.ReadOptions;
import keystone.model.value.Crs;
import keystone.model.value.Point;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as people really save them give the same graph, or a message that names the cause. */
class FileFormsTest extends ImportFixture {
  private static final String CLEAN = "id,name,ok\n1,Zoë,true\n2,,false\n";
  private static final List<String> GRAPH =
      List.of("A(id=1){name='Zoë', ok=true}", "A(id=2){ok=false}");

  static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  static byte[] resource(String name) throws IOException {
    try (InputStream in = Objects.requireNonNull(FileFormsTest.class.getResourceAsStream(name))) {
      return in.readAllBytes();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CLEAN,
        "\uFEFFid,name,ok\r\n1,Zoë,TRUE\r\n2,,False",
        "id;name;ok\r1;Zoë;true\r2;;false\r",
        "id\tname\tok\n 1 \tZoë\ttrue\n2\t\tfalse\n",
        "\n,,\nid | name | ok\n\n1|Zoë|true\n||\n  \n2||false\n\n",
        "\"id\",\"name\",\"ok\"\n\"1\",\"Zoë\",\"true\"\n\"2\",\"\",\"false\"\n\"\",\"\",\"\"\n",
        "id,name,ok,,\n1,Zoë,true,,\n2,,false,,,\n",
        "id, name, ok\n1, Zoë, true\n2, , \"false\"\n",
        "sep=;\nid;name;ok\n1;Zoë;true\n2;;false\n",
        "id,name,ok\n1,Zoë,true\nid,name,ok\n2,,false\n"
      })
  void givesTheSameGraph(String csv) throws IOException {
    assertThat(graphOf(csv)).isEqualTo(GRAPH);
  }

  @Test
  void readsGzipAndNoticesIfItIsCutShort() throws IOException {
    byte[] whole = gzip(CLEAN);
    nodes("A=" + file("a.csv.gz", Arrays.copyOf(whole, whole.length - 4)));
    assertRefusal().contains("cannot read", "a.csv.gz", "cut short");
    nodes("A=" + file("a.csv.gz", Arrays.copyOf(whole, whole.length / 2)));
    assertRefusal().contains("cannot read", "a.csv.gz", "cut short");
    nodes("A=" + file("a.csv.gz", whole));
    load();
    assertThat(cluster.graph()).isEqualTo(GRAPH);
  }

  @Test
  void anotherEncodingHasToBeNamed() throws IOException {
    for (Charset encoding : List.of(ISO_8859_1, UTF_16)) {
      cluster = new MemoryCluster();
      String flag = "A=" + file("a.csv", CLEAN.getBytes(encoding));
      reading = ReadOptions.DEFAULT;
      nodes(flag);
      assertRefusal().contains("a.csv", "--encoding");
      reading =
          new ReadOptions(
              encoding,
              null,
              null,
              NumberStyle.PLAIN,
              Set.of(),
              0,
              ReadOptions.Choices.NONE,
              false);
      nodes(flag);
      load();
      assertThat(cluster.graph()).isEqualTo(GRAPH);
    }
  }

  @Test
  void namesTheLineAndColumnOfABadRow() throws IOException {
    String manyLines = "id,text,n:long\n" + "1,\"two\r\nlines\",1\n".repeat(30_000);
    assertRefusalOf(manyLines + "2,x,1.5\n")
        .contains("a.csv, line 60002, column n:long: '1.5' is not a 64-bit integer");
    assertRefusalOf("id,a,b\n1,x\n").contains("line 2, column b: the row has 2 fields");
    assertRefusalOf("id,a\n1,x\n2,\"y\n3,z\n")
        .contains("line 3: a quote is opened and never closed");
    assertRefusalOf("id,a\n1,\"x\"y\n").contains("line 2, column a");
    assertRefusalOf("id,a\n1,x\n,y\n").contains("line 3, column id: the key is empty");
    assertRefusalOf("id,\n1,x\n")
        .contains("line 2, column 2: the header gives this column no name");
  }

  @Test
  void readsPointsAsNeo4jsToolsWriteThem() throws IOException {
    nodes(
        "A="
            + file(
                "a.csv",
"""
id,at:point{crs:WGS-84},way:point[]
1,"{x: 11.5, y: 48.25}","{x:1,y:2};point({x: 3.0, y: 4.0, crs: 'cartesian'})"
2,"{""crs"":""wgs-84"",""latitude"":1.0,""longitude"":2.0,""height"":null}",
"""
                    .getBytes(UTF_8)));
    load();
    assertThat(cluster.graph().toString())
        .contains(
            Point.of(Crs.WGS_84, 11.5, 48.25).toString(),
            Point.of(Crs.WGS_84, 2, 1).toString(),
            List.of(Point.of(Crs.CARTESIAN, 1, 2), Point.of(Crs.CARTESIAN, 3, 4)).toString());
  }

  @Test
  void refusesWhatIsNoPoint() throws IOException {
    assertRefusalOf("id,at:point\n1,\"{latitude: 91, longitude: 0}\"\n")
        .contains("line 2", "from -90 to 90");
    assertRefusalOf("id,at:point\n1,\"{x: 1, y: 2, heigth: 3}\"\n")
        .contains("line 2", "is not a point");
  }

  @Test
  void refusesHeadersThatItWouldMisread() throws IOException {
    assertRefusalOf("").contains("is empty");
    assertRefusalOf("1,x\n2,y\n").contains("looks like data");
    assertRefusalOf("id,a,a\n").contains("two columns hold the property a");
    assertRefusalOf("id:ID,at:vector\n").contains("'at:vector' is not supported");
    assertRefusalOf("Accounts in May\nid,a\n1,x\n").contains("--skip-lines");
    renames.put("nmae", "n");
    assertRefusalOf(CLEAN).contains("no file has: nmae");
  }

  @Test
  void readsParquetWithItsOwnTypes() throws IOException {
    nodes("A=" + file("a.parquet", resource("accounts.parquet")));
    edges("T:A:A=" + file("t.parquet", resource("transfers.parquet")));
    load();
    assertThat(cluster.graph())
        .containsExactlyInAnyOrder(
            "A(id=1){local=2024-02-01T03:04, opened=2024-02-01, risk=0.1, seen=2024-02-01T03:04Z,"
                + " tags=['a;b', 'c'], visits=4000000000, zip='007'}",
            "A(id=4611686018427387904){tags=[], visits=1, zip='12'}",
            "A(id=1)-T->A(id=4611686018427387904){amount=12.5}");
  }

  @Test
  void readsParquetOfLongRowsAFewRowGroupsAtATimeOrRefusesIt() throws IOException {
    types.put("body", "ignore");
    nodes("A=" + file("one.parquet", resource("long-group.parquet")));
    assertRefusal().contains("one.parquet takes about 506 MiB", "smaller row groups");

    nodes("A=" + file("a.parquet", resource("long-rows.parquet")));
    nodes("B=" + file("b.parquet", resource("long-rows.parquet")));
    load();
    assertThat(cluster.graph()).hasSize(4800).contains("A(id=0)", "A(id=600)", "B(id=2399)");
  }

  @Test
  void readsParquetWithoutRows() throws IOException {
    nodes("A=" + file("a.parquet", resource("empty.parquet")));
    load();
    assertThat(cluster.graph()).isEmpty();
  }

  /** Arrow writes such a group for an empty batch. */
  @ParameterizedTest
  @ValueSource(strings = {"empty-group.parquet", "empty-groups.parquet"})
  void readsParquetWithEmptyRowGroupsAmongOthers(String name) throws IOException {
    nodes("A=" + file("a.parquet", resource(name)));
    load();
    assertThat(cluster.graph()).hasSize(10);
  }

  @Test
  void judgesAParquetDictionaryByItsLongestEntry() throws IOException {
    nodes("A=" + file("a.parquet", resource("one-long-entry.parquet")));
    assertRefusal().contains("smaller row groups");
  }

  @Test
  void refusesParquetValuesThatWouldChange() throws IOException {
    String flag = "A=" + file("a.parquet", resource("awkward.parquet"));
    nodes(flag);
    assertRefusal().contains("line 1, column place", "line 2, column huge: 18446744073709551615");
    types.put("place", "ignore");
    types.put("huge", "string");
    nodes(flag);
    load();
    assertThat(cluster.graph())
        .containsExactly("A(id='1'){huge='1'}", "A(id='2'){huge='18446744073709551615'}");
  }
}
