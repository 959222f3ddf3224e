package keystone.bulk.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import keystone.bulk.mapping.Headings;
import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export fails, and does not write what import would refuse. */
final class PartFilesTest {
  @Test
  void aNameThatWouldReadBackAsAnotherIsRefused() {
    assertThat(Headings.of("price:usd", "long")).isEqualTo("price:usd:long");
    for (String name : List.of("price:usd{net", "a:long{b", " a", "", "a\nb", "\uFEFFa")) {
      assertThatThrownBy(() -> Headings.of(name, "long")).hasMessageContaining("cannot be named");
    }
  }

  @Test
  void aRowThatQuotingMakesTooLongIsRefused(@TempDir Path folder) throws IOException {
    PartFiles files =
        new PartFiles(new ExportFolder(folder), Catalog.EMPTY, false, "A", List.of(":ID"));
    assertThatThrownBy(() -> files.write(PropertyMap.EMPTY, "\"".repeat(16 << 20)))
        .hasMessageContaining("longer than");
  }
}
