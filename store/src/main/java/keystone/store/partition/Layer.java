package keystone.store.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keystone.model.TransactionId;
import keystone.store.index.IndexObject;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.IndexFile;
import keystone.store.tier.Segment;
import keystone.store.tier.StoredObject;
import keystone.store.tier.Tiers;
import org.jspecify.annotations.Nullable;

/**
 * A segment in its place in a partition.
 *
 * @param indexObjects the handles of its index files, other than the empty ones
 * @param pendingIn the import that is attaching it, if that has not been decided
 */
public record Layer(
    SegmentRef ref,
    Segment segment,
    List<IndexObject> indexObjects,
    @Nullable TransactionId pendingIn) {
  /** Finds or makes the handles of a segment's objects. */
  public static Layer of(
      Tiers tiers, int partition, SegmentRef ref, @Nullable TransactionId pendingIn) {
    List<IndexObject> indexObjects =
        ref.indexFiles().stream()
            .filter(file -> !file.isEmpty())
            .map(file -> IndexObject.of(tiers, partition, file))
            .toList();
    return new Layer(ref, tiers.segment(partition, ref), indexObjects, pendingIn);
  }

  /** The handle of one of the segment's index files, or null if that is empty. */
  public @Nullable IndexObject indexObject(IndexFile file) {
    for (IndexObject object : indexObjects) {
      if (object.indexId() == file.indexId()) {
        return object;
      }
    }
    return null;
  }

  /** The segment, and those of its index files that are not inline. */
  public List<StoredObject> objects() {
    List<StoredObject> objects = new ArrayList<>(List.of(segment));
    indexObjects.stream().filter(each -> !each.name().isEmpty()).forEach(objects::add);
    return objects;
  }

  boolean readsAs(Layer other) {
    return segment.equals(other.segment) && Objects.equals(ref.live(), other.ref.live());
  }

  Layer committedAt(long version) {
    return new Layer(ref.at(version), segment, indexObjects, null);
  }
}
