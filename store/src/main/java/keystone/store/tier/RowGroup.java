package keystone.store.tier;

import keystone.model.VertexHash;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.column.Shape;
import keystone.store.segment.ListTag;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one label in one block, without their lists, as one entry of the cache. A row of a
 * few numbers is smaller than what an entry costs, so such rows are kept together, and one miss
 * brings in its neighbours too. The bytes are records, one after another.
 */
final class RowGroup {
  /** Beyond this an entry's overhead matters little, and a popular row should not carry others. */
  private static final int MAX_BYTES = 320;

  private static final int OFFSET_BITS = 42;
  private static final int LABEL_BITS = 20;

  private RowGroup() {}

  /** The cached group of a block's rows with a label, or null. */
  static @Nullable ByteReader get(
      StoredObject object, long blockOffset, int label, PieceCache cache, boolean isUse) {
    long detail = detail(blockOffset, label);
    return canName(blockOffset, label)
        ? cache.get(hash(object, detail), object.number, detail, isUse)
        : null;
  }

  /** Offers the cache a block's rows with a label. False if they are too large to go together. */
  static boolean offer(
      StoredObject object,
      long blockOffset,
      ByteReader block,
      int label,
      Shape[] shapes,
      PieceCache cache) {
    ByteWriter group = canName(blockOffset, label) ? cut(block, label, shapes) : null;
    if (group != null) {
      long detail = detail(blockOffset, label);
      cache.offer(
          hash(object, detail),
          object.number,
          detail,
          new ByteReader(group.array(), 0, group.size()));
    }
    return group != null;
  }

  private static boolean canName(long blockOffset, int label) {
    return blockOffset >>> OFFSET_BITS == 0 && label >>> LABEL_BITS == 0;
  }

  private static long detail(long blockOffset, int label) {
    return PieceCache.detailOfRows(blockOffset << LABEL_BITS | label);
  }

  static long hash(StoredObject object, long detail) {
    return VertexHash.of(object.number, detail);
  }

  /** The group, or null if it would be too large. */
  private static @Nullable ByteWriter cut(ByteReader block, int label, Shape[] shapes) {
    ByteWriter group = new ByteWriter(2 * MAX_BYTES);
    ByteWriter directory = new ByteWriter(16);
    ByteWriter payloads = new ByteWriter(64);
    VertexRecord record = new VertexRecord();
    VertexKey vertex = new VertexKey();
    for (int at = block.position(); at < block.position() + block.remaining(); at = record.end()) {
      if (record.wrap(block.array(), at, shapes).label() == label && record.seekRow()) {
        directory.truncate(0);
        payloads.truncate(0);
        record.copyParts(tag -> !ListTag.isEdges(tag), directory, payloads);
        VertexRecord.write(record.readKey(vertex), directory, payloads, group);
        if (group.size() > MAX_BYTES) {
          return null;
        }
      }
    }
    return group;
  }
}
