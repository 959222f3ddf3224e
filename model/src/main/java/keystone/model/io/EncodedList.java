package keystone.model.io;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list that keeps its items encoded, and decodes one each time that it is asked for.
 * Decoded, a long list of small items takes twenty times its bytes.
 */
public final class EncodedList<T extends @Nullable Object> extends AbstractList<T> {
  /** Only every so many items' offsets are kept, since one may take more room than its item. */
  private static final int STRIDE = 32;

  private final byte[] bytes;
  private final int size;
  private final ByteReader whole;
  private final Function<ByteReader, T> reader;
  private final Consumer<ByteReader> skip;
  private volatile int @Nullable [] offsets;

  /** The index after the last one that was asked for, above its offset. */
  private volatile long following;

  /** Copies so many items from the input, which {@code skip} moves past one item. */
  public EncodedList(
      ByteReader in, int size, Consumer<ByteReader> skip, Function<ByteReader, T> reader) {
    int start = in.position();
    for (int i = 0; i < size; i++) {
      skip.accept(in);
    }
    this.bytes = Arrays.copyOfRange(in.array(), start, in.position());
    this.size = size;
    this.whole = in.atSameLevel(new ByteReader(bytes));
    this.reader = reader;
    this.skip = skip;
  }

  @Override
  public int size() {
    return size;
  }

  public int encodedBytes() {
    return bytes.length;
  }

  /** Writes the items as they were read, without their count. */
  public void writeItems(ByteWriter out) {
    out.writeRaw(bytes, 0, bytes.length);
  }

  @Override
  public T get(int index) {
    Objects.checkIndex(index, size);
    long known = following;
    int from = (int) (known >>> Integer.SIZE);
    int at = (int) known;
    if (from > index || index - from >= STRIDE) {
      from = index - index % STRIDE;
      at = from == 0 ? 0 : offsets()[index / STRIDE];
    }
    ByteReader in = whole.atSameLevel(new ByteReader(bytes, at, bytes.length - at));
    for (; from < index; from++) {
      skip.accept(in);
    }
    T item = reader.apply(in);
    following = (index + 1L) << Integer.SIZE | in.position();
    return item;
  }

  @Override
  public Iterator<T> iterator() {
    ByteReader in = whole.rest();
    return new Iterator<T>() {
      @Override
      public boolean hasNext() {
        return in.remaining() > 0;
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return reader.apply(in);
      }
    };
  }

  private int[] offsets() {
    int[] known = offsets;
    if (known == null) {
      known = new int[Math.ceilDiv(size, STRIDE)];
      ByteReader in = whole.rest();
      for (int i = 0; i < size; i++) {
        if (i % STRIDE == 0) {
          known[i / STRIDE] = in.position();
        }
        skip.accept(in);
      }
      offsets = known;
    }
    return known;
  }
}
