package keystone.bulk.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ExportFolderTest {
  @Test
  void tablesStayApartWhereLetterCaseIsIgnored(@TempDir Path root) throws IOException {
    ExportFolder folder = new ExportFolder(root, true);
    assertThat(folder.newPart(false, "Person")).hasParentRaw(root.resolve("nodes/Person"));
    // The link makes both spellings one folder, as they are on such a file system.
    Files.createSymbolicLink(root.resolve("nodes/person"), Path.of("Person"));

    assertThat(folder.newPart(false, "person")).hasParentRaw(root.resolve("nodes/person-2"));
    assertThat(folder.newPart(false, "person")).hasParentRaw(root.resolve("nodes/person-2"));
    assertThat(folder.newPart(false, "Person")).hasParentRaw(root.resolve("nodes/Person"));
    assertThat(folder.newPart(true, "person")).hasParentRaw(root.resolve("edges/person"));
  }
}
