package keystone.bulk.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import keystone.blob.BlobException;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.lease.Markers;
import keystone.bulk.BulkException;
import keystone.bulk.backup.BackupFile.Copy;
import keystone.runtime.Checked;
import keystone.store.history.Replay;
import keystone.store.page.BlobSink;
import keystone.store.page.ObjectCheck;
import org.jspecify.annotations.Nullable;

/** Moves objects between the blob store and a backup's files. Calls block; any thread may call. */
record Copies(BackupFolder folder) {
  /** How many objects travel at once. Each takes up to three parts of an upload in memory. */
  static final int WORKERS = 16;

  private static final int PIECE_BYTES = 2 << 20;

  /**
   * Fetches an object's file, checks its pages, syncs it, and only then puts it in place.
   *
   * @param earlier what other backups recorded under this name, whose file must stay theirs
   */
  Copy download(BlobStore blobs, String name, long sizeBytes, @Nullable Copy earlier)
      throws IOException {
    Path fetched = folder.fileOf(name + Checked.UNFINISHED);
    try {
      Copy copy = new Copy(name, sizeBytes, fetch(blobs, name, sizeBytes, fetched));
      if (!ObjectCheck.isSound(fetched)) {
        throw new Corrupt(name);
      }
      // The file may be the bucket's already, if a run that mended it failed later.
      if (earlier != null
          && !earlier.equals(copy)
          && !isWhole(copy)
          && !wasCopiedCorrupt(earlier)) {
        throw new BulkException(
            "the folder holds backups of a diverged copy of this cluster. Use another.");
      }
      Files.move(fetched, folder.fileOf(name), StandardCopyOption.ATOMIC_MOVE);
      return copy;
    } finally {
      Files.deleteIfExists(fetched);
    }
  }

  /** No later reading of the object would fare better. */
  static final class Corrupt extends BulkException {
    private static final long serialVersionUID = 1;

    Corrupt(String name) {
      super(
          "the object %s is corrupt in the bucket: one of its pages fails its checksum."
              .formatted(name));
    }
  }

  /** Returns the checksum of what it has written. */
  static int fetch(BlobStore blobs, String name, long sizeBytes, Path target) throws IOException {
    CRC32C checksum = new CRC32C();
    try (FileChannel file = FileChannel.open(target, CREATE, TRUNCATE_EXISTING, WRITE)) {
      for (long offset = 0; offset < sizeBytes; offset += PIECE_BYTES) {
        byte[] piece = piece(blobs, name, offset, sizeBytes);
        checksum.update(piece);
        Channels.newOutputStream(file).write(piece);
      }
      file.force(false);
    }
    return (int) checksum.getValue();
  }

  private boolean wasCopiedCorrupt(Copy copy) throws IOException {
    return read(copy, _ -> {}) && !ObjectCheck.isSound(folder.fileOf(copy.name()));
  }

  /** Makes an object of a file, under another name, unless the file is damaged. */
  void upload(Copy copy, BlobStore blobs, String name) throws IOException {
    BlobSink sink = new BlobSink(blobs, name, Priority.DURABILITY, Copies::await);
    try {
      requireWhole(copy, sink::write);
      sink.finish();
    } catch (IOException | RuntimeException e) {
      sink.abort();
      throw e;
    }
  }

  /** Copies an object's bytes as they are, unless a second reading of them differs. */
  static void transfer(BlobStore from, BlobInfo object, BlobStore to) {
    BlobSink sink = new BlobSink(to, object.name(), Priority.DURABILITY, Copies::await);
    try {
      if (read(from, object, sink::write) != read(from, object, _ -> {})) {
        throw new BulkException("two readings of the object " + object.name() + " differ.");
      }
      sink.finish();
    } catch (RuntimeException e) {
      sink.abort();
      throw e;
    }
  }

  /** Whether a store has an object with the same name and bytes as another store's. */
  static boolean hasCopy(BlobStore blobs, BlobInfo object, BlobStore of) {
    return find(blobs, object.name())
        .filter(found -> found.sizeBytes() == object.sizeBytes())
        .filter(found -> read(blobs, found, _ -> {}) == read(of, object, _ -> {}))
        .isPresent();
  }

  /** Returns the checksum of the pieces. */
  private static int read(BlobStore blobs, BlobInfo object, Consumer<byte[]> pieces) {
    CRC32C checksum = new CRC32C();
    for (long offset = 0; offset < object.sizeBytes(); offset += PIECE_BYTES) {
      byte[] piece = piece(blobs, object.name(), offset, object.sizeBytes());
      checksum.update(piece);
      pieces.accept(piece);
    }
    return (int) checksum.getValue();
  }

  /** The whole of a listed object, unless it has been deleted since. */
  static Optional<byte[]> unlessGone(BlobStore blobs, BlobInfo object) {
    return await(
            Markers.found(
                blobs.get(
                    object.name(), 0, Math.toIntExact(object.sizeBytes()), Urgency.DURABILITY)))
        .or(() -> {
          if (find(blobs, object.name()).isPresent()) {
            throw new BulkException(
                "the bucket lists %s, but does not give it. Check the list and order of its endpoints."
                    .formatted(object.name()));
          }
          return Optional.empty();
        });
  }

  /** Whether a store gives an object's last byte. */
  static boolean exists(BlobStore blobs, String name, long sizeBytes) {
    return await(Markers.found(blobs.get(name, sizeBytes - 1, 1, Replay.PATIENT))).isPresent();
  }

  static Optional<BlobInfo> find(BlobStore blobs, String name) {
    return await(blobs.list(name)).stream().filter(object -> object.name().equals(name)).findAny();
  }

  static byte[] piece(BlobStore blobs, String name, long offset, long sizeBytes) {
    return await(
        blobs.get(
            name, offset, (int) Math.min(PIECE_BYTES, sizeBytes - offset), Urgency.DURABILITY));
  }

  boolean isWhole(Copy copy) throws IOException {
    return read(copy, _ -> {}) && ObjectCheck.isSound(folder.fileOf(copy.name()));
  }

  void requireWhole(Copy copy, Consumer<byte[]> pieces) throws IOException {
    Path file = folder.fileOf(copy.name());
    if (!read(copy, pieces)) {
      throw new BulkException(
          "the backup is damaged: %s %s."
              .formatted(file, Files.exists(file) ? "is not as it was written" : "is missing"));
    }
    if (!ObjectCheck.isSound(file)) {
      throw new BulkException(
          "the backup is damaged: %s was corrupt when it was copied.".formatted(file));
    }
  }

  /** Returns whether the pieces were the object. */
  private boolean read(Copy copy, Consumer<byte[]> pieces) throws IOException {
    Path file = folder.fileOf(copy.name());
    if (!Files.isRegularFile(file) || Files.size(file) != copy.sizeBytes()) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    try (InputStream in = Files.newInputStream(file)) {
      for (long offset = 0; offset < copy.sizeBytes(); offset += PIECE_BYTES) {
        byte[] piece = in.readNBytes(PIECE_BYTES);
        checksum.update(piece);
        pieces.accept(piece);
      }
    }
    return (int) checksum.getValue() == copy.checksum();
  }

  static <T> T await(CompletableFuture<T> request) {
    try {
      return request.join();
    } catch (CompletionException e) {
      throw new BulkException(BlobException.of(e).getMessage() + ".", e);
    }
  }
}
