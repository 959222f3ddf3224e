package keystone.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Urgency;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;

/** A multipart upload. Its parts travel side by side. */
final class S3Upload implements BlobUpload {
  /** A store may take minutes to join the parts. */
  static final Duration LONGEST_JOIN = Duration.ofMinutes(5);

  private static final Duration USUAL_JOIN = Duration.ofMillis(UploadTimeout.FIRST_MILLIS);

  private final SdkCaller sdk;
  private final BlobStore store;
  private final Function<Exchange, CompletableFuture<byte[]>> partSender;
  private final String bucket;
  private final String name;
  private final boolean hasCrcs;
  private final CompletableFuture<String> uploadId;
  private final List<CompletableFuture<CompletedPart>> parts = new ArrayList<>();
  private final Queue<Sent> sent = new ConcurrentLinkedQueue<>();
  private long sizeBytes;

  /** What a part holds of the object. */
  private record Sent(long offset, int length, String crc) {}

  S3Upload(
      SdkCaller sdk,
      BlobStore store,
      Function<Exchange, CompletableFuture<byte[]>> partSender,
      S3Settings settings,
      String name) {
    this.sdk = sdk;
    this.store = store;
    this.partSender = partSender;
    this.bucket = settings.bucket();
    S3Dialect dialect = settings.dialect();
    this.hasCrcs = dialect.checksum() == S3Dialect.Checksum.CRC32;
    this.name = name;
    this.uploadId =
        sdk.call(
                name,
                s3 ->
                    s3.createMultipartUpload(start ->
                        start
                            .bucket(bucket)
                            .key(name)
                            .checksumAlgorithm(hasCrcs ? ChecksumAlgorithm.CRC32 : null)
                            .serverSideEncryption(dialect.encryption())
                            .ssekmsKeyId(dialect.kmsKey())))
            .thenApply(CreateMultipartUploadResponse::uploadId);
  }

  @Override
  public CompletableFuture<Void> write(ByteBuffer part) {
    int number = parts.size() + 1;
    ByteBuffer body = part.slice();
    long offset = sizeBytes;
    sizeBytes += body.remaining();
    parts.add(uploadId.thenComposeAsync(id -> send(id, number, offset, body), sdk.starter()));
    return parts.getLast().thenRun(() -> {});
  }

  @Override
  public CompletableFuture<Void> finish() {
    if (parts.isEmpty()) {
      write(ByteBuffer.allocate(0));
    }
    return allParts().thenCompose(stored -> complete());
  }

  @Override
  public CompletableFuture<Void> abort() {
    // A part that arrived after the abort would be kept, and billed.
    return allParts()
        .handle((stored, failure) -> true)
        .thenCompose(settled ->
            call((s3, id) ->
                s3.abortMultipartUpload(request -> request.bucket(bucket).key(name).uploadId(id))))
        .thenRun(() -> {});
  }

  private CompletableFuture<CompletedPart> send(
      String id, int number, long offset, ByteBuffer body) {
    String crc = S3Dialect.Checksum.CRC32.of(body);
    sent.add(new Sent(offset, body.remaining(), crc));
    return partSender
        .apply(Exchange.part(name, id, number, body))
        .thenApply(tag ->
            CompletedPart.builder()
                .partNumber(number)
                .eTag(new String(tag, UTF_8))
                .checksumCRC32(hasCrcs ? crc : null)
                .build());
  }

  private CompletableFuture<Void> allParts() {
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Nothing shows whether a store is still joining the parts, or the request was lost. So a late
   * one is repeated, but not given up: the store may refuse the repeats while it works.
   */
  private CompletableFuture<Void> complete() {
    CompletableFuture<Void> first = sdk.callOnce(name, s3 -> complete(s3, LONGEST_JOIN));
    CompletableFuture<Void> result =
        first
            .copy()
            .orTimeout(USUAL_JOIN.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionallyCompose(failure ->
                BlobException.of(failure).retryable()
                    ? sdk.call(name, s3 -> complete(s3, USUAL_JOIN))
                    : first)
            .exceptionallyCompose(this::unlessWhole)
            .exceptionallyCompose(failure -> first.exceptionallyCompose(_ -> unlessWhole(failure)));
    first.thenAccept(result::complete);
    return result;
  }

  private CompletableFuture<Void> complete(S3AsyncClient s3, Duration limit) {
    List<CompletedPart> stored = parts.stream().map(CompletableFuture::join).toList();
    return s3.completeMultipartUpload(request ->
            request
                .bucket(bucket)
                .key(name)
                .uploadId(uploadId.join())
                .multipartUpload(upload -> upload.parts(stored))
                .overrideConfiguration(within -> within.apiCallAttemptTimeout(limit)))
        .thenRun(() -> {});
  }

  /**
   * A completion whose answer was lost has ended the upload, so its repeat is refused. The name may
   * also be that of an earlier object, so all of it is read back.
   */
  private CompletableFuture<Void> unlessWhole(Throwable failure) {
    CompletableFuture<Boolean> same = completedFuture(sizeBytes > 0);
    for (Sent part : sent) {
      same = same.thenCompose(soFar -> soFar ? isStored(part) : completedFuture(false));
    }
    return same.thenCompose(soFar -> soFar ? endsThere() : completedFuture(false))
        .exceptionally(_ -> false)
        .thenCompose(whole -> whole ? CompletableFuture.allOf() : failedFuture(failure));
  }

  private CompletableFuture<Boolean> isStored(Sent part) {
    return store
        .get(name, part.offset, part.length, Urgency.DURABILITY)
        .thenApplyAsync(
            bytes -> S3Dialect.Checksum.CRC32.of(ByteBuffer.wrap(bytes)).equals(part.crc),
            sdk.starter());
  }

  private CompletableFuture<Boolean> endsThere() {
    return store
        .get(name, sizeBytes, 1, Urgency.DURABILITY)
        .handle((_, refusal) ->
            refusal != null && BlobException.of(refusal).kind() == BlobException.Kind.TRUNCATED);
  }

  private <T> CompletableFuture<T> call(
      BiFunction<S3AsyncClient, String, CompletableFuture<T>> request) {
    return uploadId.thenCompose(id -> sdk.call(name, s3 -> request.apply(s3, id)));
  }
}
