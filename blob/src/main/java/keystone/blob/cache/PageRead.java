package keystone.blob.cache;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import keystone.blob.Urgency;
import org.jspecify.annotations.Nullable;

/** A read of a few pages of a cache file, for a {@link PageQueue}, whose loop calls its methods. */
abstract class PageRead {
  final CompletableFuture<byte[]> result = new CompletableFuture<>();
  final long fileId;
  final RegionFile.Span span;
  final Urgency urgency;
  final long deadlineNanos;
  SharedReads.@Nullable Group group;

  PageRead(long fileId, RegionFile.Span span, Urgency urgency, long nowNanos) {
    this.fileId = fileId;
    this.span = span;
    this.urgency = urgency;
    deadlineNanos =
        nowNanos
            + TimeUnit.MILLISECONDS.toNanos(Math.min(urgency.timeoutMillis(), Integer.MAX_VALUE));
  }

  /** The buffer starts with the pages, and is reused after the call. */
  abstract void arrived(ByteBuffer pages) throws IOException;

  /** The pages could not be had without blocking, or not at all. */
  abstract void failed();
}
