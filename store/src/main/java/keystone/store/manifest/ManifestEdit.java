package keystone.store.manifest;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a finished job does to a manifest. It is an edit, not a whole manifest, so that a flush and
 * a merge of one partition can run side by side and finish in either order.
 */
public sealed interface ManifestEdit {
  /** The edited manifest, or null if this one has changed in a way that voids the job. */
  @Nullable Manifest applyTo(Manifest current);

  /** The objects that the job uploaded, which are garbage if the edit is never applied. */
  List<String> objectNames();

  /** The same edit, with the time in the segments that its job wrote. */
  ManifestEdit writtenAt(long epochMillis);

  private static List<SegmentRef> stamp(List<SegmentRef> added, List<String> own, long millis) {
    return added.stream()
        .map(ref -> own.contains(ref.name()) ? ref.writtenAt(millis) : ref)
        .toList();
  }

  /**
   * Moves the snapshot to a later version by adding segments on top.
   *
   * @param absorbed the segments on top, if any, whose contents the added ones include
   * @param cuts the pinned versions on the way
   */
  record Append(
      long fromVersion,
      long toVersion,
      List<SegmentRef> absorbed,
      List<SegmentRef> added,
      List<Cut> cuts,
      List<String> objectNames)
      implements ManifestEdit {
    /** A flush drops no expired edge, so what it absorbs keeps its age. */
    @Override
    public ManifestEdit writtenAt(long epochMillis) {
      long oldest =
          absorbed.stream()
              .mapToLong(ref -> ref.contents().writtenMillis())
              .reduce(epochMillis, Math::min);
      return new Append(
          fromVersion, toVersion, absorbed, stamp(added, objectNames, oldest), cuts, objectNames);
    }

    @Override
    public @Nullable Manifest applyTo(Manifest current) {
      int kept = current.segments().size() - absorbed.size();
      if (current.version() != fromVersion
          || kept < 0
          || !current.segments().subList(kept, current.segments().size()).equals(absorbed)) {
        return null;
      }
      List<SegmentRef> segments = new ArrayList<>(current.segments().subList(0, kept));
      segments.addAll(added);
      List<Manifest> pinned = new ArrayList<>(current.pinned());
      for (Cut cut : cuts) {
        pinned.add(new Manifest(cut.version, List.copyOf(segments.subList(0, kept + cut.added))));
      }
      return current.followedBy(toVersion, segments, pinned);
    }
  }

  /** Says that the first so many added segments bring the partition exactly to a version. */
  record Cut(long version, int added) {}

  /** Replaces a run of adjacent segments with others that mean the same. */
  record Replace(List<SegmentRef> removed, List<SegmentRef> added, List<String> objectNames)
      implements ManifestEdit {
    @Override
    public ManifestEdit writtenAt(long epochMillis) {
      return new Replace(removed, stamp(added, objectNames, epochMillis), objectNames);
    }

    @Override
    public @Nullable Manifest applyTo(Manifest current) {
      int first = Collections.indexOfSubList(current.segments(), removed);
      if (first < 0) {
        return null;
      }
      List<SegmentRef> segments = new ArrayList<>(current.segments());
      segments.subList(first, first + removed.size()).clear();
      segments.addAll(first, added);
      return current.followedBy(current.version(), segments, current.pinned());
    }
  }
}
