package keystone.bulk.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Tokens;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export that is no longer whole is refused. */
final class ExportManifestTest {
  @TempDir private Path folder;
  private Path manifest;

  @BeforeEach
  void export() throws IOException {
    // As at the root of a new file system.
    Files.createDirectory(folder.resolve("lost+found"));
    ExportFolder export = new ExportFolder(folder, true);
    for (String label : List.of("B", "C", "A")) {
      PartFiles files = new PartFiles(export, Catalog.EMPTY, false, label, List.of(":ID"));
      files.write(PropertyMap.EMPTY, "Zoë");
      files.finish();
    }
    export.complete(Catalog.EMPTY);
    manifest = folder.resolve("manifest.csv");
    assertThat(ExportManifest.read(folder, false).vertices()).hasSize(3);
  }

  @Test
  void version4IsWrittenOnlyForAFormulaAndOnlyAtItsLevel() throws IOException {
    assertThat(Files.readString(manifest)).startsWith("keystone-export,3,");
    Tokens names = new Tokens(List.of("", "'a"));
    Catalog catalog =
        Catalog.ofSchema(
            1,
            names,
            names,
            names,
            List.of(new Catalog.Key("=1+1", 1, 1)),
            List.of(),
            List.of(),
            List.of());

    assertThatThrownBy(() -> new ExportFolder(folder.resolve("old"), false).complete(catalog))
        .hasMessageContaining("admin finalize");

    Path copy = folder.resolve("new");
    new ExportFolder(copy, true).complete(catalog);
    assertThat(Files.readString(copy.resolve("manifest.csv")))
        .startsWith("keystone-export,4,")
        .doesNotContain("=");
    assertThat(ExportManifest.read(copy, false).schema()).isEqualTo(ExportedSchema.of(catalog));
  }

  @Test
  void aManifestThatIsCutAnywhereIsRefused() throws IOException {
    String whole = Files.readString(manifest).strip();
    for (int length = 0; length < whole.length(); length++) {
      Files.writeString(manifest, whole.substring(0, length));
      assertRefused("manifest.csv");
    }
  }

  @Test
  void aChangedRowOrFileIsRefusedButNotOtherLineEnds() throws IOException {
    String whole = Files.readString(manifest);
    Files.writeString(manifest, whole.replace("nodes,A,", "nodes,D,"));
    assertRefused("manifest.csv is cut short or has been changed");

    Files.writeString(manifest, whole.replace("\r\n", "\n"));
    assertThat(ExportManifest.read(folder, false).vertices()).hasSize(3);

    Files.writeString(folder.resolve("nodes-C-1.csv"), ":ID\nZoé\n");
    assertRefused("nodes-C-1.csv is missing, or is not the 9 bytes");
  }

  @Test
  void anEarlierReleasesManifestMustListEveryFile() throws IOException {
    List<String> lines = new ArrayList<>(List.of("keystone-export,1,,"));
    lines.addAll(
        List.of("nodes,A,nodes-A-2.csv,9", "nodes,B,nodes-B-0.csv,9", "nodes,C,nodes-C-1.csv,9"));
    Files.write(manifest, lines);
    Files.writeString(folder.resolve("notes.csv"), "Not the export's.");
    assertThat(ExportManifest.read(folder, true).vertices()).hasSize(3);

    for (int kept = 1; kept < lines.size(); kept++) {
      Files.write(manifest, lines.subList(0, kept));
      assertRefused("cut short");
    }
    Files.delete(folder.resolve("nodes-C-1.csv"));
    assertRefused("cut short");
  }

  /** What is left is, byte for byte, a whole export of a smaller graph. */
  @Test
  void anEarlierReleasesThatLostItsEndAndItsLastFileIsRefused() throws IOException {
    Path whole = exportOfVersion1("whole", "B", "C");
    Path cut = exportOfVersion1WithoutItsEnd();

    try (Stream<Path> files = Files.list(cut)) {
      assertThat(files)
          .hasSize(3)
          .allSatisfy(
              file -> assertThat(file).hasSameBinaryContentAs(whole.resolve(file.getFileName())));
    }
    assertThatThrownBy(() -> ExportManifest.read(cut, false))
        .hasMessageContainingAll("0.2.0 or earlier", "--allow-unverified");
    assertThat(ExportManifest.read(cut, true).vertices()).hasSize(2);
  }

  @Test
  void oneOfVersion2LoadsUnaskedAndSaysThatItHasNoSchema() throws IOException {
    Files.write(
        manifest,
        List.of("keystone-export,2,,,", "nodes,A,nodes-A-2.csv,9,2047155827", "end,,,,2124800364"));

    ExportManifest read = ExportManifest.read(folder, false);

    assertThat(read.vertices()).hasSize(1);
    assertThat(read.omissions()).singleElement().asString().contains("constraints, indexes");
  }

  private Path exportOfVersion1WithoutItsEnd() throws IOException {
    Path cut = exportOfVersion1("cut", "B", "C", "D");
    Path list = cut.resolve("manifest.csv");
    Files.write(list, Files.readAllLines(list).subList(0, 3));
    Files.delete(cut.resolve("nodes-D-2.csv"));
    return cut;
  }

  private Path exportOfVersion1(String name, String... labels) throws IOException {
    Path export = Files.createDirectory(folder.resolve(name));
    List<String> lines = new ArrayList<>(List.of("keystone-export,1,,"));
    for (String label : labels) {
      String file = "nodes-%s-%d.csv".formatted(label, lines.size() - 1);
      Files.writeString(export.resolve(file), ":ID\nZoë\n");
      lines.add("nodes,%s,%s,9".formatted(label, file));
    }
    Files.write(export.resolve("manifest.csv"), lines);
    return export;
  }

  private void assertRefused(String message) {
    assertThatThrownBy(() -> ExportManifest.read(folder, true))
        .isInstanceOf(BulkException.class)
        .hasMessageContaining(message);
  }
}
