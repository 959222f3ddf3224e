package keystone.model.catalog;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Writes a list as its difference from another, its base. The bytes are a series of pieces, each of
 * which starts with its kind: a run of the base's items (its first index and its length), an item
 * in full, or the end.
 *
 * @param key finds the item of the base that may be the same
 */
record ListDifference<T>(
    Function<T, Object> key,
    BiPredicate<T, T> isSame,
    Function<ByteReader, T> reader,
    BiConsumer<T, ByteWriter> writer) {
  private enum Piece {
    END,
    RUN,
    ITEM
  }

  /** For items whose {@code equals} sees all that is written of them. */
  static <T> ListDifference<T> byKey(
      Function<T, Object> key, Function<ByteReader, T> reader, BiConsumer<T, ByteWriter> writer) {
    return new ListDifference<>(key, Object::equals, reader, writer);
  }

  /** For any items. */
  @SuppressWarnings("ReferenceEquality") // Most are shared, and need not be encoded.
  static <T> ListDifference<T> byBytes(
      Function<ByteReader, T> reader, BiConsumer<T, ByteWriter> writer) {
    Function<T, Object> bytes =
        item -> {
          ByteWriter out = new ByteWriter();
          writer.accept(item, out);
          return ByteBuffer.wrap(out.toArray());
        };
    return new ListDifference<>(
        bytes,
        (one, other) -> one == other || bytes.apply(one).equals(bytes.apply(other)),
        reader,
        writer);
  }

  void write(List<T> items, List<T> base, ByteWriter out) {
    // The common end is found first, so that a single change needs no search.
    int end = items.size();
    int baseEnd = base.size();
    while (end > 0 && baseEnd > 0 && isSame.test(items.get(end - 1), base.get(baseEnd - 1))) {
      end--;
      baseEnd--;
    }
    int start = matching(items, 0, end, base.subList(0, baseEnd), 0);
    writeRun(0, start, out);
    Map<Object, Integer> positions = new HashMap<>();
    for (int at = start; at < baseEnd; at++) {
      positions.putIfAbsent(key.apply(base.get(at)), at);
    }
    for (int at = start; at < end; ) {
      Integer from = positions.isEmpty() ? null : positions.get(key.apply(items.get(at)));
      int length = from == null ? 0 : matching(items, at, end, base, from);
      if (from == null || length == 0) {
        out.writeEnum(Piece.ITEM);
        writer.accept(items.get(at++), out);
      } else {
        writeRun(from, length, out);
        at += length;
      }
    }
    writeRun(baseEnd, base.size() - baseEnd, out);
    out.writeEnum(Piece.END);
  }

  /** How many items between two indexes are, one after another, the base's from an index on. */
  private int matching(List<T> items, int at, int end, List<T> base, int from) {
    int most = Math.min(end - at, base.size() - from);
    int length = 0;
    while (length < most && isSame.test(items.get(at + length), base.get(from + length))) {
      length++;
    }
    return length;
  }

  private static void writeRun(int from, int length, ByteWriter out) {
    if (length > 0) {
      out.writeEnum(Piece.RUN);
      out.writeVarInt(from);
      out.writeVarInt(length);
    }
  }

  /** The list shares the base's items, and is the base itself if nothing has changed. */
  List<T> read(List<T> base, ByteReader in) {
    SharedList.Builder<T> built = new SharedList.Builder<>();
    int pieces = 0;
    boolean hasWholeBase = false;
    for (Piece piece; (piece = in.readEnum(Piece.values())) != Piece.END; pieces++) {
      if (piece == Piece.ITEM) {
        built.add(reader.apply(in));
      } else {
        int from = in.readVarInt();
        int length = in.readVarInt();
        hasWholeBase = length == base.size();
        built.addRun(base, from, from + length);
      }
    }
    return pieces == 1 && hasWholeBase ? base : built.build();
  }
}
