package keystone.store.job;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import keystone.model.catalog.Catalog;
import keystone.store.column.RowBuffer;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.TimeNotes;
import keystone.store.partition.Layer;
import keystone.store.segment.ListTag;
import keystone.store.segment.TimeSamples;

/**
 * Brings segments' {@link TimeNotes} up to date, and uploads nothing. It reads a segment whose
 * notes lack a type that now expires, and notes when a segment's first edge has expired, which
 * starts its time for erasure (X4).
 */
public final class SurveyJob {
  private SurveyJob() {}

  static Predicate<Layer> isDue(Catalog catalog) {
    ExpiredRows expired = new ExpiredRows(catalog, Long.MAX_VALUE);
    return layer -> {
      SegmentRef ref = layer.ref();
      TimeNotes notes = ref.contents().times();
      // New notes would hide that a stale segment has to be rewritten.
      return expired.areUnknownIn(ref)
          ? !MergePlan.isStale(ref, catalog)
          : notes != null && !notes.isExpiring() && expired.mayBeIn(ref);
    };
  }

  public static ManifestEdit run(JobContext context, List<Layer> layers, long epochMillis) {
    ExpiredRows expired = new ExpiredRows(context.catalog, Long.MAX_VALUE);
    return context.amendEach(
        layers,
        layer -> {
          SegmentRef ref = layer.ref();
          TimeNotes found =
              expired.areUnknownIn(ref)
                  ? read(context, layer)
                  : requireNonNull(ref.contents().times());
          TimeNotes notes =
              expired.mayBeIn(ref.with(found))
                  ? found.expiringSince(expiringSince(ref, context.catalog, epochMillis))
                  : found;
          return current -> current.with(notes);
        });
  }

  /** If an earlier release wrote it while its types expired, that may be since it was written. */
  private static long expiringSince(SegmentRef ref, Catalog catalog, long epochMillis) {
    TimeNotes before = ref.contents().times();
    if (before != null) {
      return Math.min(before.expiringSinceMillis(), epochMillis);
    }
    return ref.earlierLayout() == TimeNotes.earlierLayoutOf(catalog)
        ? ref.contents().writtenMillis()
        : epochMillis;
  }

  private static TimeNotes read(JobContext context, Layer layer) {
    TimeSamples samples = new TimeSamples();
    RowBuffer time = new RowBuffer();
    SegmentCursor cursor = new SegmentCursor(layer.segment(), context.tiers);
    IntUnaryOperator propertyOf =
        tag ->
            ListTag.isEdges(tag) && !ListTag.isTombstones(tag)
                ? context.catalog.timeProperty(ListTag.type(tag))
                : Catalog.UNKNOWN;
    boolean hasTimes =
        cursor.footer().summaries().tags().intStream().map(propertyOf).anyMatch(at -> at >= 0);
    while (hasTimes && cursor.next()) {
      context.worked(1, 0);
      while (cursor.record.next()) {
        int tag = cursor.record.tag();
        int property = propertyOf.applyAsInt(tag);
        if (property >= 0) {
          cursor.forEachChunk(
              Long.MIN_VALUE,
              Long.MAX_VALUE,
              chunk -> {
                int column = chunk.shape().find(property);
                for (int row = 0; column >= 0 && row < chunk.rows(); row++) {
                  time.clear();
                  time.addRow();
                  time.putFrom(chunk, column, row);
                  samples.add(ListTag.type(tag), property, time, 0);
                }
                context.worked(chunk.rows() / 8, 0);
              });
        }
      }
    }
    context.fetched(cursor.fetchedBytes());
    return samples.notes(context.catalog);
  }
}
