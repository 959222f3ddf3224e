package keystone.blob;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A layer over another store, which passes on whatever it does not override. */
public class ForwardingBlobStore implements BlobStore {
  private final BlobStore below;

  public ForwardingBlobStore(BlobStore below) {
    this.below = below;
  }

  @Override
  public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
    return below.get(name, offset, length, urgency);
  }

  @Override
  public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
    return below.put(name, content, priority);
  }

  @Override
  public BlobUpload upload(String name, Priority priority) {
    return below.upload(name, priority);
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return below.delete(name);
  }

  @Override
  public CompletableFuture<List<BlobInfo>> list(String prefix) {
    return below.list(prefix);
  }

  @Override
  public boolean avoids(String name) {
    return below.avoids(name);
  }

  @Override
  public boolean gathers(String name) {
    return below.gathers(name);
  }

  @Override
  public BlobStore origin() {
    return below.origin();
  }

  @Override
  public void recognizeBy(@Nullable String name, boolean seen) {
    below.recognizeBy(name, seen);
  }

  @Override
  public List<Endpoint> endpoints() {
    return below.endpoints();
  }

  @Override
  public void close() {
    below.close();
  }
}
