package keystone.bulk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static keystone.bulk.FileFormsTest.gzip;
import static keystone.bulk.FileFormsTest.resource;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An import stores what the file says, or stops. */
class UnchangedValuesTest extends ImportFixture {
  @Test
  void everyMemberOfAGzipFileMustBeWhole() throws IOException {
    byte[] second = gzip("2\n");
    byte[] flipped = second.clone();
    flipped[0] ^= 1;
    for (byte[] rest : List.of(flipped, Arrays.copyOf(second, 6), "2\n".getBytes(ISO_8859_1))) {
      nodes("A=" + file("a.csv.gz", afterFirstMember(rest)));
      assertRefusal().contains("cannot read", "a.csv.gz");
    }
    nodes("A=" + file("a.csv.gz", afterFirstMember(second)));
    assertThat(load().vertices()).isEqualTo(2);
  }

  @Test
  void aDelimiterIsNamedOrBeyondDoubt() throws IOException {
    String table = "id;name, first\n1;Lee, Ann\n";
    assertThat(graphOf("sep=;\n" + table)).containsExactly("A(id=1){name, first='Lee, Ann'}");
    assertRefusalOf(table).contains("line 1", "--delimiter");
  }

  @Test
  void theLineThatNamesADelimiterMayBeQuoted() throws IOException {
    assertThat(graphOf("\"sep=;\"\nid;name\n1;Ann\n")).containsExactly("A(id=1){name='Ann'}");
  }

  @Test
  void aCellsOwnZoneCountsInEitherCase() throws IOException {
    assertThat(
            graphOf(
                "id,at:datetime{timezone:Asia/Tokyo}\n1,2024-01-01T10:00z\n2,2024-01-01t10:00Z\n"))
        .containsExactly("A(id=1){at=2024-01-01T10:00Z}", "A(id=2){at=2024-01-01T10:00Z}");
  }

  @Test
  void theItemsOfAListThatFollowsItsStoredTypeMustLookLikeIt() throws IOException {
    graphOf("id,codes:long[],rates:double[]\n1,1,1.5\n");
    nodes("A=" + file("b.csv", "id,codes,rates\n2,1;007,1\n3,1,9007199254740993\n"));
    assertRefusal().contains("'007'", "--type codes=string[]", "'9007199254740993'");

    nodes("A=" + file("b.csv", "id,codes,rates\n2,1;7,2;2.50\n"));
    load();
    assertThat(cluster.graph()).contains("A(id=2){codes=[1, 7], rates=[2.0, 2.5]}");
  }

  @Test
  void aParquetTimeInUtcKeepsItsZoneUnlessDeclaredLocal() throws IOException {
    String shops = file("a.parquet", resource("zoned-time.parquet"));
    nodes("A=" + shops);
    load();
    types.put("opens", "localtime");
    nodes("B=" + shops);
    load();
    assertThat(cluster.graph()).containsExactly("A(id=1){opens=10:00Z}", "B(id=1){opens=10:00}");
  }

  @Test
  void parquetTextMustBeUtf8() throws IOException {
    String bytes = new String(resource("accounts.parquet"), ISO_8859_1);
    for (String text : List.of("007", "a;b")) {
      nodes("A=" + file("a.parquet", bytes.replace(text, "ÿ12").getBytes(ISO_8859_1)));
      assertRefusal().contains("line 1", "not valid UTF-8");
    }
  }

  private static byte[] afterFirstMember(byte[] rest) throws IOException {
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    whole.writeBytes(gzip("id\n1\n"));
    whole.writeBytes(rest);
    return whole.toByteArray();
  }
}
