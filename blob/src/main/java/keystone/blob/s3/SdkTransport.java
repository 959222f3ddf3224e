package keystone.blob.s3;

import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import keystone.blob.BlobException;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.async.SdkPublisher;
import software.amazon.awssdk.http.async.AsyncExecuteRequest;
import software.amazon.awssdk.http.async.SdkAsyncHttpClient;
import software.amazon.awssdk.utils.BinaryUtils;

/**
 * Hands the SDK's requests to an {@link ObjectClient}, so that all connections to a store follow
 * one set of rules. Bodies are held whole, so it suits only small ones.
 *
 * @param slots one for each request that may be in flight
 * @param sender is given each request with its URL
 */
record SdkTransport(Semaphore slots, BiConsumer<URI, SdkCall> sender)
    implements SdkAsyncHttpClient {
  /** The SDK gives a request up by completing the future itself. */
  @Override
  public CompletableFuture<Void> execute(AsyncExecuteRequest request) {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    CompletableFuture<Void> done =
        CompletableFuture.runAsync(() -> carry(request, ended), Thread::startVirtualThread);
    done.whenComplete((_, _) -> ended.complete(true));
    return done;
  }

  private void carry(AsyncExecuteRequest request, CompletableFuture<Boolean> ended) {
    slots.acquireUninterruptibly();
    try {
      SdkCall call = new SdkCall(request.request(), contentOf(request));
      ended.thenRun(() -> call.result.cancel(false));
      sender.accept(request.request().getUri(), call);
      byte[] body = call.result.join();
      request.responseHandler().onHeaders(call.head());
      request.responseHandler().onStream(AsyncRequestBody.fromBytesUnsafe(body));
    } catch (RuntimeException e) {
      request.responseHandler().onError(BlobException.of(e));
      throw e;
    } finally {
      slots.release();
    }
  }

  private static byte[] contentOf(AsyncExecuteRequest request) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    SdkPublisher.adapt(request.requestContentPublisher())
        .subscribe(bytes -> content.writeBytes(BinaryUtils.copyBytesFrom(bytes)))
        .join();
    return content.toByteArray();
  }

  @Override
  public void close() {}
}
