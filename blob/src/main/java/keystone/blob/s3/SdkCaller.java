package keystone.blob.s3;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import keystone.blob.Retries;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/**
 * Sends one endpoint's requests through the SDK. Its own retries are off, so that both clients
 * judge failures alike.
 *
 * @param starter signing hashes the whole body, which must not happen on a caller's event loop
 * @param isAwaited as for {@link Retries}
 */
record SdkCaller(
    CompletableFuture<S3AsyncClient> client,
    S3Errors errors,
    Executor starter,
    BooleanSupplier isAwaited) {
  /** Sends a request for an object, or with an empty name for the bucket, and tries it again. */
  <T> CompletableFuture<T> call(
      String name, Function<S3AsyncClient, CompletableFuture<T>> request) {
    return Retries.of(() -> callOnce(name, request), isAwaited);
  }

  <T> CompletableFuture<T> callOnce(
      String name, Function<S3AsyncClient, CompletableFuture<T>> request) {
    return errors.translated(name, client.thenComposeAsync(request, starter));
  }
}
