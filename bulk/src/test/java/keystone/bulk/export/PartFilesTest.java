package keystone.bulk.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import keystone.bulk.table.InputFile;
import keystone.bulk.table.ReadOptions;
import keystone.bulk.table.Table;
import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Tokens;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export does not write what import would refuse. */
final class PartFilesTest {
  @Test
  void rowsMayTogetherHaveMorePropertiesThanAFileHasColumns(@TempDir Path path) throws IOException {
    int each = Table.MAX_COLUMNS / 2;
    Tokens names = new Tokens(IntStream.range(0, 3 * each).mapToObj(i -> "p" + i).toList());
    Catalog catalog =
        Catalog.ofSchema(1, names, names, names, List.of(), List.of(), List.of(), List.of());
    ExportFolder folder = new ExportFolder(path, true);
    PartFiles files = new PartFiles(folder, catalog, false, "A", List.of(":ID"));
    for (int row = 0; row < 3; row++) {
      PropertyMap properties = PropertyMap.EMPTY;
      for (int i = 0; i < each; i++) {
        properties = properties.with(row * each + i, 1L);
      }
      files.write(properties, "v" + row);
    }
    files.finish();
    folder.complete(catalog);

    assertThat(ExportManifest.read(path, false).vertices())
        .map(list -> InputFile.of(list.files(), ReadOptions.EXPORT).getFirst().header().size())
        .containsExactly(1 + each, 1 + each, 1 + each);
  }

  @Test
  void aRowThatQuotingMakesTooLongIsRefused(@TempDir Path folder) throws IOException {
    PartFiles files =
        new PartFiles(new ExportFolder(folder, true), Catalog.EMPTY, false, "A", List.of(":ID"));
    assertThatThrownBy(() -> files.write(PropertyMap.EMPTY, "\"".repeat(16 << 20)))
        .hasMessageContaining("longer than");
  }
}
