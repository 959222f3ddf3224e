package keystone.blob.s3;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Urgency;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;

/** A multipart upload. Its parts travel side by side. */
final class S3Upload implements BlobUpload {
  private final SdkCaller sdk;
  private final BlobStore store;
  private final String bucket;
  private final String name;
  private final CompletableFuture<String> uploadId;
  private final List<CompletableFuture<CompletedPart>> parts = new ArrayList<>();
  private long sizeBytes;

  S3Upload(SdkCaller sdk, BlobStore store, String bucket, String name) {
    this.sdk = sdk;
    this.store = store;
    this.bucket = bucket;
    this.name = name;
    this.uploadId =
        sdk.call(
                name,
                s3 ->
                    s3.createMultipartUpload(start ->
                        start.bucket(bucket).key(name).checksumAlgorithm(ChecksumAlgorithm.CRC32)))
            .thenApply(CreateMultipartUploadResponse::uploadId);
  }

  @Override
  public CompletableFuture<Void> write(ByteBuffer part) {
    int number = parts.size() + 1;
    ByteBuffer body = part.slice();
    sizeBytes += body.remaining();
    UploadTimeout timeout = new UploadTimeout(body.remaining());
    parts.add(call((s3, id) -> send(s3, id, number, body, timeout)));
    return parts.getLast().thenRun(() -> {});
  }

  @Override
  public CompletableFuture<Void> finish() {
    if (parts.isEmpty()) {
      write(ByteBuffer.allocate(0));
    }
    return allParts().thenCompose(stored -> complete().exceptionallyCompose(this::unlessWhole));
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
      S3AsyncClient s3, String id, int number, ByteBuffer body, UploadTimeout timeout) {
    String checksum = Signer.checksumOf(body);
    return s3.uploadPart(
            part ->
                part.bucket(bucket)
                    .key(name)
                    .uploadId(id)
                    .partNumber(number)
                    .checksumCRC32(checksum)
                    .overrideConfiguration(within(timeout)),
            AsyncRequestBody.fromRemainingByteBufferUnsafe(body.slice()))
        .thenApply(reply ->
            CompletedPart.builder()
                .partNumber(number)
                .eTag(reply.eTag())
                .checksumCRC32(checksum)
                .build());
  }

  private static AwsRequestOverrideConfiguration within(UploadTimeout timeout) {
    return AwsRequestOverrideConfiguration.builder()
        .apiCallAttemptTimeout(Duration.ofMillis(timeout.nextMillis()))
        .build();
  }

  private CompletableFuture<Void> allParts() {
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> complete() {
    List<CompletedPart> stored = parts.stream().map(CompletableFuture::join).toList();
    // The store may take minutes to join the parts.
    UploadTimeout timeout = new UploadTimeout(MIN_PART_BYTES);
    return call((s3, id) ->
            s3.completeMultipartUpload(request ->
                request
                    .bucket(bucket)
                    .key(name)
                    .uploadId(id)
                    .multipartUpload(upload -> upload.parts(stored))
                    .overrideConfiguration(within(timeout))))
        .thenRun(() -> {});
  }

  /** A completion whose answer was lost has ended the upload, so its repeat is refused. */
  private CompletableFuture<Void> unlessWhole(Throwable failure) {
    return sizeBytes == 0
        ? CompletableFuture.failedFuture(failure)
        : store
            .get(name, sizeBytes - 1, 1, Urgency.DURABILITY)
            .thenRun(() -> {})
            .exceptionallyCompose(_ -> CompletableFuture.failedFuture(failure));
  }

  private <T> CompletableFuture<T> call(
      BiFunction<S3AsyncClient, String, CompletableFuture<T>> request) {
    return uploadId.thenCompose(id -> sdk.call(name, s3 -> request.apply(s3, id)));
  }
}
