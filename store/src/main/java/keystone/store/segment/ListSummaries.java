package keystone.store.segment;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import keystone.model.io.ByteReader;
import keystone.store.column.Shape;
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

  /** The bounds of all rows with a tag, or null if the segment has none. */
  public @Nullable Shape of(int tag) {
    return byTag.get(tag);
  }

  /** Every tag that occurs. */
  public IntSet tags() {
    return byTag.keySet();
  }

  long memoryBytes() {
    return byTag.values().stream().mapToLong(summary -> 64 + 32L * summary.columns()).sum();
  }
}
