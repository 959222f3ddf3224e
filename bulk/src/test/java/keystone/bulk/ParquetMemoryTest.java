package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small Parquet file that would fill the heap is refused. MakeParquet.java wrote these. */
final class ParquetMemoryTest extends ImportFixture {
  @ParameterizedTest
  @ValueSource(strings = {"shared-prefixes", "uneven-text", "uneven-lists"})
  void whatTheFooterUnderstatesIsRefused(String name) throws IOException {
    nodes("A=" + file("a.parquet", FileFormsTest.resource(name + ".parquet")));
    assertRefusal().contains("a.parquet takes about", "smaller row groups");
  }

  @Test
  void aRowsListCountsAsItWillBeBoxed() throws IOException {
    memoryBytes = 512 << 20;
    nodes("A=" + file("a.parquet", FileFormsTest.resource("one-long-list.parquet")));
    assertRefusal().contains("a.parquet takes about");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pages-1", "pages-2"})
  void ordinaryPagesOfEitherVersionAreRead(String name) throws IOException {
    nodes("A=" + file("a.parquet", FileFormsTest.resource(name + ".parquet")));
    load();
    assertThat(cluster.graph())
        .hasSize(3000)
        .contains("A(id=0){tags=[]}", "A(id=2999){name='name 2999', tags=['tag 0', 'tag 1']}");
  }
}
