package keystone.blob.s3;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** One request that an {@link ObjectClient} carries, and its answer as that arrives. */
abstract sealed class Call permits Exchange, SdkCall {
  final CompletableFuture<byte[]> result = new CompletableFuture<>();
  int status;

  abstract ByteBuffer content();

  /** Whether it only reads an object, whose bytes are good from wherever they come. */
  abstract boolean isRead();

  abstract void onHead(HttpResponse head);

  abstract void onBytes(ByteBuf bytes);

  /** The store's time is passed on first, if it has refused the request's. */
  abstract void onEnd(S3Errors errors, LongConsumer storeTime);

  boolean isUnanswered() {
    return status == 0;
  }

  boolean isSuccess() {
    return status / 100 == 2;
  }

  /** Whether the answer is one that a store gives to a request that was meant for another. */
  boolean isDenied() {
    return status == 403 || status == 404;
  }
}
