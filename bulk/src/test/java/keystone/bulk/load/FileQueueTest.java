package keystone.bulk.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import keystone.blob.MemoryBlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.MemoryCluster;
import keystone.bulk.Progress;
import keystone.bulk.crew.Crew;
import keystone.bulk.crew.Share;
import keystone.bulk.table.InputFile;
import keystone.bulk.table.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file that fails while it is read is named, and is read no further. */
final class FileQueueTest {
  @TempDir private Path folder;

  @Test
  void noOtherWorkerReadsOnAfterAFailure() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(("id\n" + "1\n".repeat(30_000)).getBytes(UTF_8));
    }
    Path cut = folder.resolve("a.csv.gz");
    Files.write(cut, Arrays.copyOf(bytes.toByteArray(), bytes.size() - 1));

    try (FileQueue queue = queueOf(cut)) {
      assertThatThrownBy(() -> queue.next(0)).hasMessageContaining("a.csv.gz: it is cut short");
      assertThat(queue.next(1)).isNull();
    }
  }

  @Test
  void aFileThatHasGoneIsNamed() throws IOException {
    Path file = Files.writeString(folder.resolve("a.csv"), "id\n1\n");
    try (FileQueue queue = queueOf(file)) {
      Files.delete(file);
      assertThatThrownBy(() -> queue.next(0))
          .isInstanceOf(BulkException.class)
          .hasMessageContaining("cannot read " + file);
    }
  }

  private static FileQueue queueOf(Path file) throws IOException {
    List<InputFile> files = InputFile.of(List.of(file), ReadOptions.DEFAULT);
    Crew crew =
        Crew.join(
            Share.WHOLE, new MemoryCluster(), new MemoryBlobStore(Runnable::run), Progress.SILENT);
    return new FileQueue(files, new FileShares(files, crew), 2, 64 << 20);
  }
}
