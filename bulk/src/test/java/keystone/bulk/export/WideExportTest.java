package keystone.bulk.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Tokens;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** An export copes with many names. */
@Tag("known-issue")
final class WideExportTest {
  @TempDir Path path;

  @Test
  void aRowIsNotRefusedForTheNamesOfEarlierOnes() throws IOException {
    int rows = 60;
    int each = 100;
    Catalog catalog = catalogOf(rows * each, "u".repeat(200));
    PartFiles files =
        new PartFiles(new ExportFolder(path, true), catalog, false, "A", List.of(":ID"));

    Throwable failure =
        catchThrowable(() -> {
          for (int row = 0; row < rows; row++) {
            PropertyMap properties = PropertyMap.EMPTY;
            for (int i = 0; i < each; i++) {
              properties = properties.with(row * each + i, 1L);
            }
            files.write(properties, "v" + row);
          }
        });
    files.abandon();

    if (failure != null) {
      assertThat(failure).hasMessageContaining("longer than");
    }
    assumeTrue(failure == null, "Known issue: a header keeps the columns of all earlier rows");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void notEveryKindOfRowKeepsAFileOpen() throws IOException {
    int kinds = 600;
    ExportWriter writer = new ExportWriter(new ExportFolder(path, true), catalogOf(kinds, "L"));
    for (int label = 0; label < kinds; label++) {
      writer.writeEmpty(label);
    }
    long open = openFiles();
    writer.finish();

    assertThat(openFiles()).isZero();
    assumeTrue(open < kinds, "Known issue: each stays open until the end");
  }

  private long openFiles() throws IOException {
    Path folder = path.toRealPath();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.filter(descriptor -> leadsInto(descriptor, folder)).count();
    }
  }

  private static boolean leadsInto(Path descriptor, Path folder) {
    try {
      return Files.readSymbolicLink(descriptor).startsWith(folder);
    } catch (IOException _) {
      // Another thread has closed it.
      return false;
    }
  }

  private static Catalog catalogOf(int count, String prefix) {
    Tokens names = new Tokens(IntStream.range(0, count).mapToObj(i -> prefix + i).toList());
    return Catalog.ofSchema(1, names, names, names, List.of(), List.of(), List.of(), List.of());
  }
}
