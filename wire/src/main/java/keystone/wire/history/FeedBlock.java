package keystone.wire.history;

import java.util.ArrayList;
import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Where a {@link ChangeFile} has its feed records from one key on, and before another (D7).
 *
 * <pre>
 * index = (the block's first key, varint size, varint held bytes)...
 * </pre>
 *
 * @param heldBytes the memory that its records take
 */
public record FeedBlock(FeedKey first, FeedKey end, int offset, int sizeBytes, int heldBytes) {
  /** The key of the record whose body is the index. No file's versions include its own. */
  static final FeedKey INDEX = FeedKey.endOf(0);

  static void writeEntry(FeedKey first, int sizeBytes, int heldBytes, ByteWriter index) {
    first.write(index);
    index.writeVarInt(sizeBytes);
    index.writeVarInt(heldBytes);
  }

  public static boolean isIndex(FeedRecord record) {
    return record.key().equals(INDEX);
  }

  /** The blocks, which follow each other from an offset on. */
  public static List<FeedBlock> listedIn(FeedRecord index, int offset) {
    List<FeedBlock> blocks = new ArrayList<>();
    ByteReader in = new ByteReader(index.body());
    for (FeedKey first = FeedKey.read(in); in.remaining() > 0; first = blocks.getLast().end) {
      int sizeBytes = in.readVarInt();
      int heldBytes = in.readVarInt();
      FeedKey end = in.remaining() > 0 ? FeedKey.read(in) : FeedKey.PAST_ALL;
      blocks.add(new FeedBlock(first, end, offset, sizeBytes, heldBytes));
      offset += sizeBytes;
    }
    return blocks;
  }

  public int endOffset() {
    return offset + sizeBytes;
  }

  /** This and the next, as one. */
  public FeedBlock through(FeedBlock next) {
    return new FeedBlock(
        first, next.end, offset, sizeBytes + next.sizeBytes, heldBytes + next.heldBytes);
  }
}
