package keystone.bulk.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import keystone.bulk.mapping.Headings;
import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.NameLimits;
import keystone.model.catalog.Tokens;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An export fails, and does not write what import would refuse. */
final class PartFilesTest {
  @Test
  void aNameThatWouldReadBackAsAnotherIsRefused() {
    assertThat(Headings.of("price:usd", "long")).isEqualTo("price:usd:long");
    for (String name : List.of("price:usd{net", "a:long{b", " a", "", "a\nb", "\uFEFFa")) {
      assertThatThrownBy(() -> Headings.of(name, "long")).hasMessageContaining("cannot be named");
    }
  }

  /** Release 0.1.0 stored such names. */
  @ParameterizedTest
  @ValueSource(strings = {"label", "type", "property"})
  void aNameThatImportCouldNotMakeIsRefused(String kind, @TempDir Path path) throws IOException {
    String name = kind.repeat(NameLimits.MAX_CHARS);
    Tokens names = new Tokens(List.of(kind.equals("property") ? name : "p"));
    Catalog catalog =
        Catalog.ofSchema(1, names, names, names, List.of(), List.of(), List.of(), List.of());
    ExportFolder folder = new ExportFolder(path);
    PartFiles files =
        new PartFiles(
            folder,
            catalog,
            kind.equals("type"),
            kind.equals("property") ? "A" : name,
            List.of(":ID"));
    files.write(PropertyMap.EMPTY.with(0, 1L), "1");
    files.finish();

    assertThatThrownBy(folder::complete).hasMessageContainingAll("256 characters", kind + kind);
  }

  @Test
  void aRowThatQuotingMakesTooLongIsRefused(@TempDir Path folder) throws IOException {
    PartFiles files =
        new PartFiles(new ExportFolder(folder), Catalog.EMPTY, false, "A", List.of(":ID"));
    assertThatThrownBy(() -> files.write(PropertyMap.EMPTY, "\"".repeat(16 << 20)))
        .hasMessageContaining("longer than");
  }
}
