package keystone.store.history;

import static java.util.Objects.requireNonNull;

import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.runtime.Fiber;
import keystone.store.Store;
import keystone.store.job.JobKind;
import keystone.store.job.JobPlan;
import keystone.store.job.MergePlan;
import keystone.store.job.Run;
import keystone.store.manifest.HashRange;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.Span;
import keystone.store.partition.Layer;
import keystone.store.partition.Partition;

/**
 * Divides segments for a multiple of the partitions (A12). A partition is a range of hashes, so
 * each new one lies within one of the old. A segment's share keeps its place in the stack, so time
 * slices, tombstones and the size of a job stay as they were.
 */
public record Split(Store store, Catalog catalog, int partitionCount) {
  /** Writes one partition's share of a segment, which may be nothing. Call it on a fiber. */
  public List<SegmentRef> shareOf(SegmentRef segment, int partition, String prefix) {
    HashRange live = segment.live();
    HashRange own =
        live == null
            ? null
            : live.and(new HashRange(firstHash(partition), firstHash(partition + 1) - 1));
    if (live == null || own == null) {
      return List.of();
    }
    try (Partition data = store.newPartition(partition, partitionCount)) {
      data.install(
          new Manifest(
              0,
              List.of(segment.withIndexFiles(List.of()).with(new Span(Span.NO_RUN, own, null)))));
      List<Layer> input = data.view().layers();
      MergePlan rewrite = new MergePlan(Run.of(input), false, false, 0, segment.age(), List.of());
      ManifestEdit edit =
          Fiber.await(
              store.start(new JobPlan(JobKind.MERGE, input, rewrite), data, prefix, () -> catalog));
      return requireNonNull(edit.applyTo(data.manifest())).segments().stream()
          .map(share -> share.with(new Span(segment.span().run(), live, null)))
          .toList();
    }
  }

  /** It wraps round to 0 after the last partition. */
  private long firstHash(int partition) {
    return Math.ceilDiv((long) partition << Integer.SIZE, partitionCount) << Integer.SIZE;
  }
}
