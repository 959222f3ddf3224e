package keystone.wire.directory;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;

/** An immutable list. One that differs in a few items shares all chunks but those of the items. */
public final class ChunkedList<T> extends AbstractList<T> implements RandomAccess {
  /** The square root of the most partitions, so that a change copies least. */
  private static final int CHUNK = 128;

  private final Object[][] chunks;
  private final int size;

  private ChunkedList(Object[][] chunks, int size) {
    this.chunks = chunks;
    this.size = size;
  }

  /**
   * The base, with each change in place of the item at its index. New items must come in the order
   * of their indexes.
   */
  @SuppressWarnings("ReferenceEquality") // A chunk is copied only while it is still shared.
  public static <T> List<T> overlay(List<T> base, List<T> changes, ToIntFunction<T> index) {
    if (changes.isEmpty()) {
      return base;
    }
    Object[][] shared = chunksOf(base);
    Object[][] chunks = shared.clone();
    int size = base.size();
    for (T change : changes) {
      int at = Objects.checkIndex(index.applyAsInt(change), size + 1);
      size = Math.max(size, at + 1);
      int chunk = at / CHUNK;
      if (chunk == chunks.length) {
        chunks = Arrays.copyOf(chunks, chunk + 1);
        chunks[chunk] = new Object[CHUNK];
      } else if (chunk < shared.length && chunks[chunk] == shared[chunk]) {
        chunks[chunk] = shared[chunk].clone();
      }
      chunks[chunk][at % CHUNK] = change;
    }
    return new ChunkedList<>(chunks, size);
  }

  /**
   * Names, in order, each index at which the later list has an item that the earlier one lacks or
   * that is another object. Chunks that they share are not looked into.
   */
  @SuppressWarnings("ReferenceEquality")
  public static <T> void forEachChanged(List<T> earlier, List<T> later, IntConsumer changed) {
    if (earlier == later) {
      return;
    }
    Object[][] before = chunksOf(earlier);
    Object[][] after = chunksOf(later);
    for (int chunk = 0; chunk < after.length; chunk++) {
      if (chunk < before.length && before[chunk] == after[chunk]) {
        continue;
      }
      for (int at = 0; at < CHUNK && chunk * CHUNK + at < later.size(); at++) {
        if (chunk >= before.length || before[chunk][at] != after[chunk][at]) {
          changed.accept(chunk * CHUNK + at);
        }
      }
    }
  }

  private static Object[][] chunksOf(List<?> items) {
    return items instanceof ChunkedList<?> list ? list.chunks : split(items.toArray());
  }

  private static Object[][] split(Object[] items) {
    Object[][] chunks = new Object[Math.ceilDiv(items.length, CHUNK)][];
    Arrays.setAll(chunks, chunk -> Arrays.copyOfRange(items, chunk * CHUNK, (chunk + 1) * CHUNK));
    return chunks;
  }

  @Override
  @SuppressWarnings("unchecked") // Only items of its type are put in.
  public T get(int index) {
    Objects.checkIndex(index, size);
    return (T) chunks[index / CHUNK][index % CHUNK];
  }

  @Override
  public int size() {
    return size;
  }
}
