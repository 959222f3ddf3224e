package keystone.model.io;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list that keeps its items encoded, and decodes one each time that it is asked for.
 * Decoded, a long list of small items takes twenty times its bytes.
 */
public final class EncodedList<T extends @Nullable Object> extends AbstractList<T> {
  private final byte[] bytes;
  private final int size;
  private final Function<ByteReader, T> reader;
  private volatile int @Nullable [] offsets;

  /** Copies so many items from the input, which {@code skip} moves past one item. */
  public EncodedList(
      ByteReader in, int size, Consumer<ByteReader> skip, Function<ByteReader, T> reader) {
    int start = in.position();
    for (int i = 0; i < size; i++) {
      skip.accept(in);
    }
    this.bytes = Arrays.copyOfRange(in.array(), start, in.position());
    this.size = size;
    this.reader = reader;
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
    int at = index == 0 && size > 0 ? 0 : offsets()[index];
    return reader.apply(new ByteReader(bytes, at, bytes.length - at));
  }

  @Override
  public Iterator<T> iterator() {
    ByteReader in = new ByteReader(bytes);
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

  @SuppressWarnings("ReturnValueIgnored") // Reading an item is what moves past it.
  private int[] offsets() {
    int[] known = offsets;
    if (known == null) {
      known = new int[size];
      ByteReader in = new ByteReader(bytes);
      for (int i = 0; i < size; i++) {
        known[i] = in.position();
        reader.apply(in);
      }
      offsets = known;
    }
    return known;
  }
}
