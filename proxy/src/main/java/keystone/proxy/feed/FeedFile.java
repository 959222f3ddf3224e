package keystone.proxy.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keystone.model.io.ByteReader;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.FeedBlock;
import keystone.wire.history.FeedKey;
import keystone.wire.history.FeedRecord;
import org.jspecify.annotations.Nullable;

/** One forward pass over part of a change file, which fetches a piece at a time (D7). */
final class FeedFile {
  /** Fetches parts of objects. */
  interface Store {
    /** The result waits for the bytes. */
    Supplier<byte[]> start(String name, int offset, int sizeBytes);
  }

  private final ChangeFileRef file;
  private final Store store;
  private @Nullable Supplier<byte[]> awaited;
  private byte[] piece = new byte[0];
  private int pieceOffset;

  /** Asks for the first piece at once. */
  FeedFile(ChangeFileRef file, Store store, int offset, int sizeBytes) {
    this.file = file;
    this.store = store;
    this.awaited = store.start(file.name(), offset, sizeBytes);
    this.pieceOffset = offset;
  }

  /** Call it at the file's start. A file without an index is one block, in any order. */
  List<FeedBlock> readIndex() {
    int end = file.sizeBytes();
    ByteReader in = bytesAt(0, 1, end);
    if (!ChangeFile.mayHaveFeed(file.name(), in)) {
      return List.of();
    }
    int offset = in.position();
    ChangeFile.Extent first = extentAt(offset, end);
    List<FeedRecord> records = new ArrayList<>();
    if (first.isFeed()) {
      ChangeFile.readFeed(
          file.name(),
          bytesAt(offset, first.sizeBytes(), end),
          record -> {
            if (FeedBlock.isIndex(record)) {
              records.add(record);
            }
          });
    }
    return records.isEmpty()
        ? List.of(
            new FeedBlock(
                FeedKey.endOf(file.after()),
                FeedKey.PAST_ALL,
                offset,
                end - offset,
                Math.min(end, ArchiveReader.PIECE_BYTES)))
        : FeedBlock.listedIn(records.getFirst(), offset + first.sizeBytes());
  }

  boolean hasFetched(FeedBlock block) {
    return block.endOffset() <= pieceOffset + piece.length;
  }

  /** Gives the records that are within the file's versions, and skips any commits. */
  void read(FeedBlock block, Consumer<FeedRecord> sink) {
    int end = block.endOffset();
    for (int offset = block.offset(); offset < end; ) {
      ChangeFile.Extent section = extentAt(offset, end);
      if (section.isFeed()) {
        ChangeFile.readFeed(
            file.name(),
            bytesAt(offset, section.sizeBytes(), end),
            record -> {
              if (file.covers(record.key().version())) {
                sink.accept(record);
              }
            });
      }
      offset += section.sizeBytes();
    }
  }

  private ChangeFile.Extent extentAt(int offset, int end) {
    return ChangeFile.Extent.read(
        bytesAt(offset, Math.min(ChangeFile.Extent.MAX_HEAD_BYTES, end - offset), end));
  }

  /** If it must fetch them, it reads ahead towards an end. */
  private ByteReader bytesAt(int offset, int sizeBytes, int end) {
    if (awaited != null) {
      piece = awaited.get();
      awaited = null;
    }
    if (offset + sizeBytes > pieceOffset + piece.length) {
      int aheadBytes = Math.min(end - offset, ArchiveReader.PIECE_BYTES);
      piece = store.start(file.name(), offset, Math.max(sizeBytes, aheadBytes)).get();
      pieceOffset = offset;
    }
    return new ByteReader(piece, offset - pieceOffset, sizeBytes);
  }
}
