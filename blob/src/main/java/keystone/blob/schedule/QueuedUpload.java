package keystone.blob.schedule;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keystone.blob.BlobUpload;

/** An upload whose parts wait for their turn, and whose end waits for them. */
final class QueuedUpload implements BlobUpload {
  /** It must start requests in the order in which they came. */
  interface Turns {
    CompletableFuture<Void> take(int sizeBytes, Supplier<CompletableFuture<Void>> request);
  }

  private final BlobUpload upload;
  private final Turns turns;
  private final List<CompletableFuture<Void>> parts = new ArrayList<>();

  QueuedUpload(BlobUpload upload, Turns turns) {
    this.upload = upload;
    this.turns = turns;
  }

  @Override
  public CompletableFuture<Void> write(ByteBuffer part) {
    ByteBuffer body = part.slice();
    parts.add(turns.take(body.remaining(), () -> upload.write(body)));
    return parts.getLast().copy();
  }

  @Override
  public CompletableFuture<Void> finish() {
    return allParts().thenCompose(_ -> upload.finish());
  }

  @Override
  public CompletableFuture<Void> abort() {
    return allParts().handle((_, _) -> upload).thenCompose(BlobUpload::abort);
  }

  private CompletableFuture<Void> allParts() {
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new));
  }
}
