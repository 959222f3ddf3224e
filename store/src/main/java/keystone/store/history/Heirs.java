package keystone.store.history;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.store.manifest.BucketLayout;

/** Finds the clusters that were restored in another's place (B11). */
public final class Heirs {
  private Heirs() {}

  public static CompletableFuture<List<Long>> of(BlobStore bucket, long source) {
    return bucket
        .list(HistoryLayout.HEIRS)
        .thenApply(records ->
            records.stream()
                .map(BlobInfo::name)
                .filter(name -> HistoryLayout.sourceOfHeir(name) == source)
                .map(BucketLayout::clusterOf)
                .toList());
  }
}
