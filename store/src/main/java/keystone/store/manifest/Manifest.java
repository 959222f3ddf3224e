package keystone.store.manifest;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A partition's snapshot: its contents exactly as of one version.
 *
 * @param segments oldest first. A later one's rows and tombstones hide an earlier one's rows
 * @param pinned earlier snapshots that some reader has pinned (F5), oldest first. They have no
 *     pinned ones of their own. From version 3 of the encoding, a reference that several snapshots
 *     share is written once, and they give its number
 * @param retired imported objects that merges have replaced, and that may not be deleted yet. No
 *     listing could tell them from those of an import under way. Absent from version 1
 * @param history absent before version 4
 */
public record Manifest(
    long version,
    List<SegmentRef> segments,
    List<Manifest> pinned,
    List<String> retired,
    KeptHistory history) {
  public static final Manifest EMPTY = new Manifest(0, List.of());

  private static final int FORMAT_VERSION = 4;

  public Manifest(long version, List<SegmentRef> segments) {
    this(version, segments, List.of(), List.of(), KeptHistory.NONE);
  }

  public static Manifest read(ByteReader in) {
    int format = in.readFormat("a manifest", FORMAT_VERSION);
    long version = in.readVarLong();
    List<SegmentRef> segments = in.readList(SegmentRef::read);
    return new Manifest(
        version,
        segments,
        format < 3 ? in.readList(Manifest::read) : readPinned(in, segments),
        format == 1 ? List.of() : in.readList(ByteReader::readString),
        format < 4 ? KeptHistory.NONE : KeptHistory.read(in));
  }

  private static List<Manifest> readPinned(ByteReader in, List<SegmentRef> segments) {
    List<SegmentRef> numbered = new ArrayList<>(segments);
    numbered.addAll(in.readList(SegmentRef::read));
    return in.readList(from ->
        new Manifest(
            from.readVarLong(), from.readList(number -> numbered.get(number.readVarInt()))));
  }

  public void write(ByteWriter out) {
    out.writeByte(FORMAT_VERSION);
    out.writeVarLong(version);
    out.writeList(segments, SegmentRef::write);
    writePinned(out);
    out.writeList(retired, (name, to) -> to.writeString(name));
    history.write(out);
  }

  private void writePinned(ByteWriter out) {
    List<SegmentRef> others = pinnedOnly();
    out.writeList(others, SegmentRef::write);
    List<SegmentRef> numbered = Stream.concat(segments.stream(), others.stream()).toList();
    Map<SegmentRef, Integer> numbers = new HashMap<>();
    for (int i = 0; !pinned.isEmpty() && i < numbered.size(); i++) {
      numbers.put(numbered.get(i), i);
    }
    out.writeList(
        pinned,
        (snapshot, to) -> {
          to.writeVarLong(snapshot.version);
          to.writeList(
              snapshot.segments, (ref, into) -> into.writeVarInt(requireNonNull(numbers.get(ref))));
        });
  }

  /** The references that pinned snapshots have and this one does not, each once. */
  public List<SegmentRef> pinnedOnly() {
    if (pinned.isEmpty()) {
      return List.of();
    }
    Set<SegmentRef> others = new LinkedHashSet<>();
    pinned.forEach(snapshot -> others.addAll(snapshot.segments));
    segments.forEach(others::remove);
    return List.copyOf(others);
  }

  /** The pinned snapshot of exactly this version, if there is one. */
  public @Nullable Manifest pinnedAt(long pin) {
    return pinned.stream().filter(earlier -> earlier.version == pin).findAny().orElse(null);
  }

  /** This manifest, with only the pinned snapshots whose versions pass a test. */
  public Manifest keepingPinned(LongPredicate isStillPinned) {
    return new Manifest(
        version,
        segments,
        pinned.stream().filter(earlier -> isStillPinned.test(earlier.version)).toList(),
        retired,
        history);
  }

  /** This manifest, without the retired objects that have now been deleted. */
  public Manifest forgetting(Collection<String> deleted) {
    return new Manifest(
        version,
        segments,
        pinned,
        retired.stream().filter(name -> !deleted.contains(name)).toList(),
        history);
  }

  /** The next manifest after this one, which retires the imported objects that it leaves out. */
  Manifest followedBy(long nextVersion, List<SegmentRef> nextSegments, List<Manifest> nextPinned) {
    Set<String> gone = new LinkedHashSet<>(retired);
    segments.forEach(segment ->
        segment.objectNames().stream().filter(BucketLayout::isImported).forEach(gone::add));
    nextSegments.forEach(segment -> segment.objectNames().forEach(gone::remove));
    return new Manifest(
        nextVersion,
        List.copyOf(nextSegments),
        List.copyOf(nextPinned),
        List.copyOf(gone),
        history);
  }

  /**
   * An equal manifest, which has an earlier one's very references wherever they are unchanged. A
   * reference is dozens of objects, and the collector would move each new copy of them.
   */
  public Manifest sharing(Manifest earlier) {
    Map<String, SegmentRef> known = HashMap.newHashMap(earlier.segments.size());
    earlier.segments.forEach(ref -> known.put(ref.name(), ref));
    List<SegmentRef> shared = new ArrayList<>(segments);
    shared.replaceAll(ref -> ref.equals(known.get(ref.name())) ? known.get(ref.name()) : ref);
    return new Manifest(version, List.copyOf(shared), pinned, retired, history);
  }

  public Manifest with(KeptHistory other) {
    return new Manifest(version, segments, pinned, retired, other);
  }

  /** Every object that the snapshot, its pinned ones and its kept imports need. */
  public List<String> objectNames() {
    return Stream.concat(
            Stream.concat(Stream.of(this), pinned.stream())
                .flatMap(snapshot -> snapshot.segments.stream())
                .flatMap(segment -> segment.objectNames().stream()),
            history.imports().stream().flatMap(each -> each.objects().stream()))
        .distinct()
        .toList();
  }

  /** The size of each segment and index file, by name. Those of pinned snapshots are left out. */
  public SortedMap<String, Long> objectSizes() {
    SortedMap<String, Long> sizes = new TreeMap<>();
    for (SegmentRef segment : segments) {
      sizes.put(segment.name(), segment.sizeBytes());
      segment.indexFiles().stream()
          .filter(SegmentRef.IndexFile::isObject)
          .forEach(file -> sizes.put(file.name(), file.sizeBytes()));
    }
    return sizes;
  }

  /** The size of the objects: segments and their index files. */
  public long sizeBytes() {
    long bytes = 0;
    for (SegmentRef segment : segments) {
      bytes += segment.sizeBytes();
      for (SegmentRef.IndexFile file : segment.indexFiles()) {
        bytes += file.isObject() ? file.sizeBytes() : 0;
      }
    }
    return bytes;
  }
}
