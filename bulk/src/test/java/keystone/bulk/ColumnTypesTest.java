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
import org.junit.jupiter.params.provider.CsvSource;

/** A column gets the narrowest type that changes none of its values. */
class ColumnTypesTest extends ImportFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1 | -9223372036854775808 | 1 | -9223372036854775808
          1 | 9223372036854775808 | '1' | '9223372036854775808'
          1 | 2.5e3 | 1.0 | 2500.0
          12345 | 01234 | '12345' | '01234'
          +4912 | 4913 | '+4912' | '4913'
          10.50 | 7.25 | 10.5 | 7.25
          1.0 | 0.10000000000000001 | 1.0 | 0.1
          1e-05 | 0.30000000000000004 | 1.0E-5 | 0.30000000000000004
          1e5 | 1d | '1e5' | '1d'
          NaN | 2024-01-02 | 'NaN' | '2024-01-02'
          """)
  void infers(String first, String second, String firstValue, String secondValue)
      throws IOException {
    assertThat(graphOf("id,v\n1," + first + "\n2," + second + "\n"))
        .containsExactly("A(id=1){v=" + firstValue + "}", "A(id=2){v=" + secondValue + "}");
  }

  @Test
  void aValueFarDownTheFileStillDecidesTheType() throws IOException {
    String rows =
        IntStream.range(1, 40_000).mapToObj(i -> i + "," + i + ",\n").collect(Collectors.joining());
    nodes("A=" + file("a.csv", "id,v,late\n" + rows + "007,0.5,3\n"));
    edges("T:A:A=" + file("t.csv", "s,t\n7,007\n"));
    load();
    assertThat(cluster.graph())
        .hasSize(40_001)
        .contains("A(id='7'){v=7.0}", "A(id='007'){late=3, v=0.5}", "A(id='7')-T->A(id='007')");
  }

  @Test
  void asksRatherThanGuesses() throws IOException {
    String stray = "id;v\n1;1\n2;2\n3;N/A\n";
    String commas = "id;v\n1;1,5\n2;2\n";
    assertRefusalOf(stray).contains("line 4, column v: 'N/A'", "--null-text", "--type v=string");
    assertRefusalOf(commas).contains("line 2, column v: '1,5'", "--decimal-comma");
    assertRefusalOf("id;v\n1;1 234,5\n2;1\u202f000\u202f000,5\n").contains("--thousands-separator");
    assertRefusalOf("id,v\n1,0.5\n2,9007199254740993\n").contains("line 3", "would change");
    assertRefusalOf("id\n4.61394E+18\n").contains("line 2, column id", "is no key");
    reading =
        new ReadOptions(
            UTF_8,
            null,
            null,
            new NumberStyle(true, null),
            Set.of("N/A"),
            0,
            ReadOptions.Choices.NONE,
            false);
    assertThat(graphOf(stray)).containsExactly("A(id=1){v=1}", "A(id=2){v=2}", "A(id=3)");
    assertThat(graphOf(commas)).containsExactly("A(id=1){v=1.5}", "A(id=2){v=2.0}");
  }

  @ParameterizedTest
  @CsvSource({
    "12E3, 12345, may be a reference",
    "1.10, 1.1, may be a reference",
    "2.0, 2, may be a reference",
    "1234567890123456.789, 0.5, would change",
    "1.0e-999, 0.5, would change"
  })
  void twoCellsThatDifferNeverBecomeOneNumberUnasked(String odd, String other, String why)
      throws IOException {
    String csv = "id,v\n1," + odd + "\n2," + other + "\n";
    assertRefusalOf(csv).contains("line 2, column v: '" + odd + "'", why, "v=double", "v=string");
    types.put("v", "string");
    assertThat(graphOf(csv)).contains("A(id=1){v='" + odd + "'}");
    types.put("v", "double");
    assertThat(graphOf(csv)).contains("A(id=1){v=" + Double.valueOf(odd) + "}");
  }

  @Test
  void aLaterImportFollowsTheTypesThatTheClusterHolds() throws IOException {
    types.put("on", "date");
    nodes("A=" + file("1.csv", "id,sortCode,limit,on\n1,040004,0.5,2024-01-02\n"));
    edges("T:A:A=" + file("1t.csv", "s,t,ref\n1,1,x\n"));
    load();
    types.clear();
    parts = 2;
    nodes("A=" + file("2.csv", "id,sortCode,limit,on\n2,200000,3,2024-01-03\n"));
    nodes("B=" + file("2b.csv", "id,sortCode\n2,200000\n"));
    edges("T:A:A=" + file("2t.csv", "s,t,ref\n1,2,1.10\n"));
    load();

    assertThat(cluster.graph())
        .contains(
            "A(id=2){limit=3.0, on=2024-01-03, sortCode='200000'}",
            "B(id=2){sortCode=200000}",
            "A(id=1)-T->A(id=2){ref='1.10'}");
  }

  @Test
  void aColumnThatCannotFollowIsNamed() throws IOException {
    graphOf("id,sortCode\n1,200000\n");
    for (String csv :
        List.of("id,sortCode\n2,040004\n", "id:ID(A){id-type:long},sortCode\n2,309634\n")) {
      nodes("A=" + file("2.csv", csv));
      assertRefusal()
          .contains("A.sortCode is numbers in the cluster, but text in", "--type sortCode=string");
    }
    types.put("sortCode", "string");
    nodes("A=" + file("2.csv", "id,sortCode\n2,040004\n"));
    load();
    assertThat(cluster.graph()).contains("A(id=2){sortCode='040004'}");

    types.clear();
    nodes("A=" + file("3.csv", "id,sortCode\n3,309634\n"));
    assertRefusal().contains("A.sortCode is text in the cluster, but numbers in");
  }

  @Test
  void aColumnFollowsTheTypeThatAnotherFileDeclares() throws IOException {
    nodes("A=" + file("1.csv", "id,code\n1,200000\n"));
    nodes("A=" + file("2.csv", "id,code:string\n2,309634\n"));
    load();
    assertThat(cluster.graph()).containsExactly("A(id=1){code='200000'}", "A(id=2){code='309634'}");
  }

  @Test
  void aHeadingsZoneIsThatOfTheCellsThatGiveNone() throws IOException {
    String header =
        "at:datetime{timezone:Europe/Stockholm},t:time{timezone:+02:00},all:datetime[]{timezone:-05:00}";
    String rows = "\n1,2024-07-01 12:00,09:30,2024-01-02\n2,2024-07-01T12:00-03:00,09:30Z,\n";
    List<String> graph =
        List.of(
            "A(id=1){all=[2024-01-02T00:00-05:00], at=2024-07-01T12:00+02:00[Europe/Stockholm], t=09:30+02:00}",
            "A(id=2){at=2024-07-01T12:00-03:00, t=09:30Z}");
    assertThat(graphOf("id," + header + rows)).isEqualTo(graph);
    assertThat(graphOf("id:ID(A){id-type:long}," + header + rows)).isEqualTo(graph);
    types.put("at", "datetime");
    assertThat(graphOf("id," + header + rows)).isEqualTo(graph);
    types.put("at", "datetime{timezone:Europe/Stockholm}");
    assertThat(
            graphOf("id," + header.substring(header.indexOf(',')).replaceFirst(",", "at,") + rows))
        .isEqualTo(graph);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          v:datetime{timezone:Mars/Olympus} | is no zone
          v:datetime{zone:UTC} | is not supported
          v:datetime{timezone:UTC | is not closed
          v:localdatetime{timezone:UTC} | only datetime and time
          v:time{timezone:Europe/Stockholm} | has no date
          v:string{id-type:long} | is not supported
          v:long(Account) | only a column of ids
          v:ID{id-type:uuid} | long or string
          """)
  void anOptionIsNeverIgnored(String heading, String why) throws IOException {
    assertRefusalOf("id," + heading + "\n1,\n").contains("header", heading, why);
  }

  @Test
  void takesDeclaredTypesAndNames() throws IOException {
    types.put("at", "localdatetime");
    types.put("no", "string");
    types.put("ok", "boolean");
    renames.put("no", "id");
    assertThat(graphOf("no,at,ok,wait:duration\n1,2020-01-09 18:08:45.162,1,PT90M\n"))
        .containsExactly("A(id='1'){at=2020-01-09T18:08:45.162, ok=true, wait=PT1H30M}");
    assertRefusalOf("no,at,ok\n1,01/02/2024,1\n")
        .contains("column at: '01/02/2024' is not an ISO 8601");
  }
}
