package keystone.bulk.crew;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.CRC32C;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Retries;
import keystone.blob.Urgency;
import keystone.bulk.BulkException;
import keystone.bulk.ImportTarget;
import org.jspecify.annotations.Nullable;

/**
 * Messages between the processes of an import, as objects in their senders' folders. Each is its
 * length and its CRC-32C as big-endian int32s, then its bytes. Calls block; any thread may call.
 */
final class Mailbox {
  private static final int HEADER_BYTES = 8;

  private final BlobStore blobs;
  private final ImportTarget target;
  private final String firstPrefix;
  private final Queue<String> posted = new ConcurrentLinkedQueue<>();

  Mailbox(BlobStore blobs, ImportTarget target) {
    this.blobs = blobs;
    this.target = target;
    firstPrefix = target.objectPrefix(0, 0);
  }

  ImportTarget target() {
    return target;
  }

  void post(long sender, String subject, byte[] message) {
    ByteBuffer framed = ByteBuffer.allocate(HEADER_BYTES + message.length);
    framed.putInt(message.length).putInt(checksum(message)).put(message).flip();
    posted.add(name(sender, subject));
    await(blobs.put(name(sender, subject), framed, Priority.BACKGROUND));
  }

  /** Returns null if it has not been posted. */
  byte @Nullable [] read(long sender, String subject) {
    String name = name(sender, subject);
    try {
      ByteBuffer header = ByteBuffer.wrap(get(name, 0, HEADER_BYTES));
      int length = header.getInt();
      byte[] message = length <= 0 ? new byte[0] : get(name, HEADER_BYTES, length);
      if (checksum(message) != header.getInt()) {
        throw new BulkException("the blob store has damaged the object " + name);
      }
      return message;
    } catch (BulkException e) {
      if (e.getCause() instanceof BlobException cause
          && cause.kind() == BlobException.Kind.MISSING) {
        return null;
      }
      throw e;
    }
  }

  void delete(long sender, String subject) {
    await(blobs.delete(name(sender, subject)));
  }

  /** Deletes all that this process has posted. */
  void retract() {
    posted.forEach(name -> await(blobs.delete(name)));
  }

  private byte[] get(String name, long offset, int length) {
    return await(Retries.of(() -> blobs.get(name, offset, length, Urgency.BACKGROUND), () -> true));
  }

  /** The partition only chooses who deletes what is left behind. */
  private String name(long sender, String subject) {
    // The others may still go by the old names, and would wait for ever.
    if (!target.objectPrefix(0, 0).equals(firstPrefix)) {
      throw new BulkException(
          "'admin take-bucket' was run during the import. Run the import again.");
    }
    int sweeper = Math.floorMod(subject.hashCode(), target.partitionCount());
    return target.objectPrefix(sender, sweeper) + subject;
  }

  private static int checksum(byte[] message) {
    CRC32C crc = new CRC32C();
    crc.update(message);
    return (int) crc.getValue();
  }

  private static <T> T await(CompletableFuture<T> request) {
    try {
      return request.join();
    } catch (CompletionException e) {
      BlobException cause = BlobException.of(e);
      throw new BulkException(
          "cannot reach the import's other parts: " + cause.getMessage(), cause);
    }
  }
}
