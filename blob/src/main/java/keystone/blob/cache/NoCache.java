package keystone.blob.cache;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;

/** What stands in for the disk cache when it is turned off. */
final class NoCache extends ForwardingBlobStore implements CachingBlobStore {
  NoCache(BlobStore store) {
    super(store);
  }

  @Override
  public CompletableFuture<Void> keep(String name, long sizeBytes, Rank rank) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Map<String, char[]>> recentReads(List<String> names) {
    return CompletableFuture.completedFuture(Map.of());
  }

  @Override
  public void expectReads(Map<String, char[]> reads) {}

  @Override
  public void keepEnd(String name, long sizeBytes, long endBytes) {}

  @Override
  public void forget(String name) {}

  @Override
  public void invalidate(String name, long offset, int length) {}

  @Override
  public void retainOnly(Set<String> names) {}

  @Override
  public CompletableFuture<Void> scrub() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public boolean hasCopy(String name, long offset, int length) {
    return false;
  }

  @Override
  public long cachedBytes(String name) {
    return 0;
  }

  @Override
  public long capacityBytes() {
    return 0;
  }

  @Override
  public long usedBytes() {
    return 0;
  }
}
