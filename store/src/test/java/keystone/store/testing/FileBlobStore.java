package keystone.store.testing;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Priority;
import keystone.blob.Urgency;

/** A blob store that takes no heap. Its requests complete on an executor. */
final class FileBlobStore implements BlobStore {
  private final Path folder;
  private final Executor executor;

  FileBlobStore(Path folder, Executor executor) {
    this.folder = folder;
    this.executor = executor;
  }

  @Override
  public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (RandomAccessFile file = new RandomAccessFile(folder.resolve(name).toFile(), "r")) {
            byte[] bytes = new byte[length];
            file.seek(offset);
            file.readFully(bytes);
            return bytes;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  @Override
  public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
    return CompletableFuture.runAsync(
        () -> {
          try (OutputStream file =
              Files.newOutputStream(
                  folder.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            file.write(
                content.array(), content.arrayOffset() + content.position(), content.remaining());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  @Override
  public BlobUpload upload(String name, Priority priority) {
    return new BlobUpload() {
      private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

      @Override
      public CompletableFuture<Void> write(ByteBuffer part) {
        written = written.thenCompose(_ -> put(name, part, priority));
        return written;
      }

      @Override
      public CompletableFuture<Void> finish() {
        return written;
      }

      @Override
      public CompletableFuture<Void> abort() {
        return written;
      }
    };
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    throw new UnsupportedOperationException("a store deletes nothing");
  }

  @Override
  public CompletableFuture<List<BlobInfo>> list(String prefix) {
    throw new UnsupportedOperationException("a store lists nothing");
  }
}
