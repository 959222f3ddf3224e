package keystone.store.manifest;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import keystone.wire.history.ChangeFileRef;
import org.jspecify.annotations.Nullable;

/**
 * What a finished job does to a manifest. It is an edit, not a whole manifest, so that a
 * partition's jobs can run side by side and finish in any order. It knows segments by their names,
 * since another job may have amended their references.
 */
public sealed interface ManifestEdit {
  /** The edited manifest, or null if this one has changed in a way that voids the job. */
  @Nullable Manifest applyTo(Manifest current);

  /** The objects that the job uploaded, which are garbage unless the edited manifest names them. */
  List<String> objectNames();

  /** Those, and any that it uploaded for the archive. */
  default List<String> uploads() {
    return objectNames();
  }

  /** The same edit, with the time in the segments that its job wrote. */
  ManifestEdit writtenAt(long epochMillis);

  /** A job is void if another has replaced one of its segments, or has begun to (F7). */
  private static List<Map.Entry<String, Span>> placesOf(List<SegmentRef> segments) {
    return segments.stream().map(ref -> Map.entry(ref.name(), ref.span())).toList();
  }

  private static List<SegmentRef> stamp(List<SegmentRef> added, List<String> own, long millis) {
    return added.stream()
        .map(ref -> own.contains(ref.name()) ? ref.writtenAt(millis) : ref)
        .toList();
  }

  /**
   * Moves the snapshot to a later version by adding segments on top.
   *
   * @param absorbed the segments on top, if any, whose contents the added ones include
   * @param cuts the pinned versions on the way, in order
   */
  record Append(
      long fromVersion,
      long toVersion,
      List<SegmentRef> absorbed,
      List<SegmentRef> added,
      List<Cut> cuts,
      List<String> objectNames)
      implements ManifestEdit {
    @Override
    public ManifestEdit writtenAt(long epochMillis) {
      List<Cut> stamped =
          cuts.stream()
              .map(cut -> new Cut(cut.version, stamp(cut.added, objectNames, epochMillis)))
              .toList();
      return new Append(
          fromVersion,
          toVersion,
          absorbed,
          stamp(added, objectNames, epochMillis),
          stamped,
          objectNames);
    }

    @Override
    public @Nullable Manifest applyTo(Manifest current) {
      int kept = current.segments().size() - absorbed.size();
      if (current.version() != fromVersion
          || kept < 0
          || !placesOf(current.segments().subList(kept, current.segments().size()))
              .equals(placesOf(absorbed))) {
        return null;
      }
      List<SegmentRef> segments = new ArrayList<>(current.segments().subList(0, kept));
      segments.addAll(added);
      List<Manifest> pinned = new ArrayList<>(current.pinned());
      List<SegmentRef> reached = new ArrayList<>(current.segments());
      for (Cut cut : cuts) {
        reached.addAll(cut.added);
        pinned.add(new Manifest(cut.version, List.copyOf(reached)));
      }
      return current.followedBy(toVersion, segments, pinned);
    }
  }

  /**
   * The segments that bring the partition from the cut before, or from where the flush began,
   * exactly to a pinned version. Only pinned snapshots have those that the flush wrote for it.
   */
  record Cut(long version, List<SegmentRef> added) {}

  /** A flush, with what it keeps for the archive. */
  record Keep(ManifestEdit flush, KeptHistory kept) implements ManifestEdit {
    @Override
    public @Nullable Manifest applyTo(Manifest current) {
      Manifest next = flush.applyTo(current);
      return next == null ? null : next.with(next.history().followedBy(kept));
    }

    @Override
    public List<String> objectNames() {
      return flush.objectNames();
    }

    @Override
    public List<String> uploads() {
      return Stream.concat(objectNames().stream(), kept.spills().stream().map(ChangeFileRef::name))
          .toList();
    }

    @Override
    public ManifestEdit writtenAt(long epochMillis) {
      return new Keep(flush.writtenAt(epochMillis), kept);
    }
  }

  /** Changes the references of those of some segments that are still there. */
  record Amend(Map<String, UnaryOperator<SegmentRef>> byName, List<String> objectNames)
      implements ManifestEdit {
    @Override
    public ManifestEdit writtenAt(long epochMillis) {
      return this;
    }

    @Override
    public @Nullable Manifest applyTo(Manifest current) {
      List<SegmentRef> segments =
          current.segments().stream()
              .map(ref -> byName.getOrDefault(ref.name(), UnaryOperator.identity()).apply(ref))
              .toList();
      return segments.equals(current.segments())
          ? null
          : current.followedBy(current.version(), segments, current.pinned());
    }
  }

  /**
   * Replaces adjacent segments with others that mean the same. One that is among both only changes
   * its span and what it hides.
   */
  record Replace(List<SegmentRef> removed, List<SegmentRef> added, List<String> objectNames)
      implements ManifestEdit {
    @Override
    public ManifestEdit writtenAt(long epochMillis) {
      return new Replace(removed, stamp(added, objectNames, epochMillis), objectNames);
    }

    @Override
    public @Nullable Manifest applyTo(Manifest current) {
      int first = Collections.indexOfSubList(placesOf(current.segments()), placesOf(removed));
      if (first < 0) {
        return null;
      }
      List<SegmentRef> segments = new ArrayList<>(current.segments());
      List<SegmentRef> found = segments.subList(first, first + removed.size());
      Map<String, SegmentRef> amended = new HashMap<>();
      found.forEach(ref -> amended.put(ref.name(), ref));
      found.clear();
      segments.addAll(
          first,
          added.stream()
              .map(ref ->
                  amended
                      .getOrDefault(ref.name(), ref)
                      .with(ref.span())
                      .with(ref.contents().hiding()))
              .toList());
      return current.followedBy(current.version(), segments, current.pinned());
    }
  }
}
