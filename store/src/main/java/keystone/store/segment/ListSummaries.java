package keystone.store.segment;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import keystone.model.Direction;
import keystone.model.io.ByteReader;
import keystone.store.column.Shape;
import keystone.store.manifest.Subjects;
import org.jspecify.annotations.Nullable;

/** The part of a footer that bounds all of a segment's rows with each tag. Immutable. */
public final class ListSummaries {
  private final Int2ObjectMap<Shape> byTag = new Int2ObjectOpenHashMap<>(4);

  ListSummaries(ByteReader in) {
    Shape scratch = new Shape();
    for (int left = in.readCount(); left > 0; left--) {
      int tag = in.readVarInt();
      byTag.put(tag, scratch.read(tag, in).copy());
    }
  }

  /** Bounds the rows of several segments. */
  public ListSummaries(List<ListSummaries> parts) {
    for (ListSummaries part : parts) {
      part.byTag.forEach((tag, summary) -> byTag.merge((int) tag, summary, ListSummaries::common));
    }
  }

  /** The bounds of all rows with a tag, or null if the segment has none. */
  public @Nullable Shape of(int tag) {
    return byTag.get(tag);
  }

  /** Every tag that occurs. */
  public IntSet tags() {
    return byTag.keySet();
  }

  /** What a segment with these labels and lists has for an index to be about. */
  public static Subjects subjectsOf(IntSet labels, IntSet tags) {
    return Subjects.of(
        labels.intStream(),
        tags.intStream()
            .filter(
                tag -> ListTag.isEdges(tag) && tag == ListTag.of(ListTag.type(tag), Direction.OUT))
            .map(ListTag::type));
  }

  long memoryBytes() {
    return byTag.values().stream().mapToLong(summary -> 64 + 32L * summary.columns()).sum();
  }

  /** A segment that lacks a column of seconds may still have datetimes, so both must have each. */
  private static Shape common(Shape one, Shape other) {
    Shape both = new Shape().reset(one.tag());
    for (int column = 0; column < one.columns(); column++) {
      int theirs = one.kind(column) == Shape.LONG ? other.findLongs(one.token(column)) : -1;
      if (theirs >= 0) {
        both.add(
            one.token(column),
            Shape.LONG,
            Math.min(one.min(column), other.min(theirs)),
            Math.max(one.max(column), other.max(theirs)));
      }
    }
    return both;
  }
}
