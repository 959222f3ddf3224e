package keystone.bulk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.bulk.crew.Share;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a writer keeps in a Parquet file's footer, or in its folders' names, is part of the table.
 */
final class ParquetFooterTest extends ImportFixture {
  private static final String NIGHT = "2024-01-01T00:30+01:00[Europe/Berlin]";

  @ParameterizedTest
  @ValueSource(strings = {"range-index", "range-index-fastparquet"})
  void aNamedIndexIsAColumn(String name) throws IOException {
    give(name);
    load();
    assertThat(cluster.graph())
        .containsExactly("A(id=10){rank=30}", "A(id=20){rank=10}", "A(id=30){rank=20}");
  }

  @Test
  void anIndexWithoutANameIsNot() throws IOException {
    give("unnamed-range-index");
    load();
    assertThat(cluster.graph()).hasSize(3).contains("A(id=10){rank=30}");
  }

  @Test
  void unlessItDoesNotCountFromZeroAndAFlagAsksForIt() throws IOException {
    String bytes = new String(FileFormsTest.resource("range-index.parquet"), ISO_8859_1);
    String unnamed = bytes.replace("\"range\", \"name\": \"id\"", "\"range\", \"name\": null");
    String file = file("a.parquet", unnamed.getBytes(ISO_8859_1));
    nodes("A=" + file);
    assertRefusal().contains("--nodes A.__index_level_0__=", "--nodes A.rank=");
    nodes("B.rank=" + file);
    assertRefusal().contains("--type __index_level_0__=ignore");
    types.put("B.__index_level_0__", "ignore");
    nodes("A.__index_level_0__=" + file);
    nodes("B.rank=" + file);
    load();
    assertThat(cluster.graph())
        .hasSize(6)
        .contains("A(__index_level_0__=10){rank=30}", "B(rank=30)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"5%", "5%x", "5%de"})
  void aPercentSignThatEscapesNothingStays(String value) throws IOException {
    nodes("A=" + copy("range-index", "sample=" + value + "/0.parquet"));
    load();
    assertThat(cluster.graph()).contains("A(id=10){rank=30, sample='" + value + "'}");
  }

  @Test
  void aFoldersValueWithACommaIsText() throws IOException {
    nodes("A=" + copy("range-index", "n=1%2C000/0.parquet"));
    load();
    assertThat(cluster.graph()).contains("A(id=10){n='1,000', rank=30}");
  }

  @Test
  void partsThatListEqualFilesOfOtherFoldersLoadNothing() throws IOException {
    List<String> files = new ArrayList<>();
    for (int day = 1; day <= 8; day++) {
      files.add(copy("unnamed-range-index", "day=" + day + "/0.parquet"));
    }
    String vertices = copy("unnamed-range-index", "a.parquet");
    List<CompletableFuture<?>> both = new ArrayList<>();
    for (List<String> order : List.of(files, files.reversed())) {
      nodes("A=" + vertices);
      edges("T:A.id:A.rank=" + String.join(",", order));
      both.add(start(new Share("job", both.size(), 2)));
      forgetFlags();
    }
    for (CompletableFuture<?> part : both) {
      assertThatThrownBy(part::join).hasMessageContaining("in their order");
    }
  }

  @Test
  void anIndexThatPandasDidNotKeepForAPartIsRefused() throws IOException {
    give("range-index-of-a-part");
    assertRefusal().contains("column id", "index=True");
  }

  @Test
  void theFirstColumnIsNotTakenForTheKeyBesideANamedIndex() throws IOException {
    give("stored-index");
    assertRefusal().contains("kunde");
  }

  @ParameterizedTest
  @ValueSource(strings = {"zones", "zones-fastparquet", "zones-polars"})
  void zonesAndDurationsAreKept(String name) throws IOException {
    give(name);
    load();
    assertThat(cluster.graph()).containsExactly("A(id=1){at=" + NIGHT + ", took=PT1M30.5S}");
  }

  @Test
  void soAreThoseInLists() throws IOException {
    give("zones-in-lists");
    load();
    assertThat(cluster.graph()).containsExactly("A(id=1){at=[" + NIGHT + "], took=[PT-0.005S]}");
  }

  @Test
  void soIsAnOffset() throws IOException {
    give("offset");
    load();
    assertThat(cluster.graph()).containsExactly("A(id=1){at=2024-01-01T00:30+05:30}");
  }

  @Test
  void aNumberThatStandsForSomethingElseIsRefused() throws IOException {
    give("period");
    assertRefusal().contains("column month", "pandas.period");
    types.put("month", "ignore");
    give("period");
    assertThat(load().vertices()).isEqualTo(1);
  }

  @Test
  void aWholeFloatKeepsItsValueAndAFractionItsDigits() throws IOException {
    give("float32");
    load();
    assertThat(cluster.graph()).containsExactly("A(id=1){x=2.147483648E9}", "A(id=2){x=0.1}");
  }

  @Test
  void thePartitionsFoldersAreColumnsWithOneTypeEach() throws IOException {
    nodes(
        "A="
            + copy("offset", "set/year=2024/zip=123/id=7/0.parquet")
            + ","
            + copy(
                "range-index",
                "set/year=__HIVE_DEFAULT_PARTITION__/zip=a b%2F%2B+%C3%A9/0.parquet"));
    types.put("at", "ignore");
    load();
    assertThat(cluster.graph())
        .hasSize(4)
        .contains("A(id=1){year=2024, zip='123'}", "A(id=10){rank=30, zip='a b/++é'}");
  }

  private void give(String name) throws IOException {
    nodes("A=" + copy(name, "a.parquet"));
  }

  private String copy(String name, String path) throws IOException {
    Files.createDirectories(folder.resolve(path).getParent());
    return file(path, FileFormsTest.resource(name + ".parquet"));
  }
}
