package keystone.bulk.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.store.page.ObjectCheck;

/**
 * A temporary folder through which buckets' objects pass, so that each of their pages is checked.
 * Calls block; any thread may call.
 */
final class Passage implements AutoCloseable {
  private final Copies files;

  Passage() {
    try {
      files = new Copies(BackupFolder.forWriting(Files.createTempDirectory("keystone-objects")));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Throws if the object is missing or damaged. */
  void check(BlobStore blobs, String name, long sizeBytes) throws IOException {
    if (!isSound(blobs, name, sizeBytes)) {
      throw new Copies.Corrupt(name);
    }
  }

  boolean isSound(BlobStore blobs, String name, long sizeBytes) throws IOException {
    Path file = files.folder().fileOf(name);
    try {
      var _ = Copies.fetch(blobs, name, sizeBytes, file);
      return ObjectCheck.isSound(file);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** Throws, and stores nothing, if the object is missing or damaged. */
  void copy(BlobStore from, String name, long sizeBytes, BlobStore to, String newName)
      throws IOException {
    try {
      files.upload(files.download(from, name, sizeBytes, null), to, newName);
    } finally {
      Files.deleteIfExists(files.folder().fileOf(name));
    }
  }

  @Override
  public void close() {
    try (Stream<Path> left = Files.walk(files.folder().root())) {
      for (Path each : left.toList().reversed()) {
        Files.delete(each);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
