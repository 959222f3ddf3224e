package keystone.store.index;

import java.util.function.IntFunction;
import keystone.store.column.Chunk;
import keystone.store.manifest.SegmentRef;
import keystone.store.segment.VertexKey;
import org.jspecify.annotations.Nullable;

/** Writes one index's file from a segment's rows, which come in the segment's order. */
public interface EntryWriter {
  /** Its sink holds one part of the file while another is in flight. */
  int SINK_BYTES = 16 << 20;

  /** Adds a vertex's row, or some of its outgoing edges. */
  void add(VertexKey vertex, Chunk rows);

  /**
   * Adds vertices' rows, column by column.
   *
   * @param values gives a chunk with a property's value for each key, or null if none has one
   */
  void add(Chunk keys, IntFunction<@Nullable Chunk> values);

  /**
   * Says how many rows the segment has for the index, if those with no entry were not all added.
   */
  default void noteAllRows(long count) {}

  /** How many terms it has drawn from the rows so far. Each costs about as much as a row does. */
  default long terms() {
    return 0;
  }

  long memoryBytes();

  /**
   * Ends the file, and returns once it is durable. Nothing is stored if there are no rows at all.
   */
  SegmentRef.IndexFile finish();
}
