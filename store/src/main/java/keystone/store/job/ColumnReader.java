package keystone.store.job;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.model.io.ByteReader;
import keystone.model.read.Filter;
import keystone.runtime.Fiber;
import keystone.store.column.Chunk;
import keystone.store.segment.ColumnCopies;
import org.jspecify.annotations.Nullable;

/** Steps through the chunks of some of a label's {@link ColumnCopies}, side by side. For a job. */
final class ColumnReader {
  private final Column keys;
  private final Int2ObjectMap<Column> values = new Int2ObjectOpenHashMap<>();

  private static final class Column {
    final Chunk chunk = new Chunk();
    final ArrayDeque<CompletableFuture<ByteReader>> pages;
    int number = -1;

    Column(List<CompletableFuture<ByteReader>> pages) {
      this.pages = new ArrayDeque<>(pages);
    }

    /** Moves to its first chunk with at least this number, and says if that has just this one. */
    boolean reach(int wanted) {
      while (number < wanted && !pages.isEmpty()) {
        ByteReader page = Fiber.await(pages.getFirst());
        number = page.readVarInt();
        chunk.wrapFramed(page);
        if (page.remaining() == 0) {
          pages.removeFirst();
        }
      }
      return number == wanted;
    }
  }

  /**
   * Fetches those of the properties that the label has, and the keys if they are among them or have
   * a value.
   */
  ColumnReader(SegmentCursor source, ColumnCopies.Label label, IntSet properties) {
    label
        .values()
        .forEach((property, pages) -> {
          if (properties.contains((int) property)) {
            values.put((int) property, new Column(source.pages(pages)));
          }
        });
    boolean needsKeys = properties.contains(Filter.KEY) || !values.isEmpty();
    keys = new Column(source.pages(needsKeys ? label.keys() : List.of()));
  }

  boolean next() {
    return keys.reach(keys.number + 1);
  }

  Chunk keys() {
    return keys.chunk;
  }

  /** A property's values for those keys, or null if none of them has one. */
  @Nullable Chunk values(int property) {
    Column column = values.get(property);
    return column != null && column.reach(keys.number) ? column.chunk : null;
  }
}
