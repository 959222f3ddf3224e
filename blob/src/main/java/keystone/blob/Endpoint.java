package keystone.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/**
 * One of the servers that a store spreads its objects over.
 *
 * @param store sends every name to this server
 */
public record Endpoint(String bucket, String address, BlobStore store) {
  private static final String PROBE = "probe";

  /**
   * Which of so many servers has an object. This is part of the stored format: a different function
   * would look on the wrong one.
   */
  public static int indexOf(String name, int count) {
    if (count == 1) {
      return 0;
    }
    CRC32C hash = new CRC32C();
    hash.update(name.getBytes(UTF_8));
    return (int) ((hash.getValue() * count) >>> 32);
  }

  /** Makes a small read. That there is no such object is as good an answer as any. */
  public CompletableFuture<Boolean> answersWithin(long millis) {
    return probeRead(millis)
        .handle((_, failure) -> failure == null || !BlobException.of(failure).isSilence());
  }

  /** Reads a byte of an object that does not exist. */
  public CompletableFuture<?> probeRead(long millis) {
    return store.get(PROBE, 0, 1, new Urgency(Priority.LOOKUP, millis));
  }

  /** Sends one byte as a part of an upload, which is then aborted, so that no object is made. */
  public CompletableFuture<?> probeUpload() {
    BlobUpload upload = store.upload(PROBE, Priority.DURABILITY);
    return upload.write(ByteBuffer.allocate(1)).whenComplete((_, _) -> upload.abort());
  }

  @Override
  public String toString() {
    return "the bucket '" + bucket + "' at " + address;
  }
}
