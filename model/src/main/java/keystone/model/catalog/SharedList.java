package keystone.model.catalog;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list in chunks of varying length. One that is built from runs of another shares the
 * chunks within those runs, wherever items have been put in or taken out.
 */
final class SharedList<T> extends AbstractList<T> implements RandomAccess {
  private static final int LONGEST_CHUNK = 128;

  /** A shorter one takes in its successor, so that changes leave no crumbs. */
  private static final int SHORTEST_CHUNK = 32;

  private final List<List<T>> chunks;

  /** The index of each chunk's first item, and then the size. */
  private final int[] starts;

  private SharedList(List<List<T>> chunks) {
    this.chunks = List.copyOf(chunks);
    starts = new int[chunks.size() + 1];
    for (int chunk = 0; chunk < chunks.size(); chunk++) {
      starts[chunk + 1] = starts[chunk] + chunks.get(chunk).size();
    }
  }

  static final class Builder<T> {
    private final List<List<T>> chunks = new ArrayList<>();
    private final List<T> loose = new ArrayList<>();

    void add(T item) {
      loose.add(item);
    }

    /** Adds another list's items from one index up to another. */
    void addRun(List<T> other, int from, int to) {
      Objects.checkFromToIndex(from, to, other.size());
      if (!(other instanceof SharedList<T> shared)) {
        loose.addAll(other.subList(from, to));
        return;
      }
      for (int at = from; at < to; ) {
        int index = shared.chunkOf(at);
        List<T> chunk = shared.chunks.get(index);
        int start = shared.starts[index];
        int end = Math.min(to, start + chunk.size());
        if (end - at == chunk.size() && (loose.isEmpty() || loose.size() >= SHORTEST_CHUNK)) {
          closeChunks();
          chunks.add(chunk);
        } else {
          loose.addAll(chunk.subList(at - start, end - start));
        }
        at = end;
      }
    }

    private void closeChunks() {
      long count = Math.ceilDiv(loose.size(), LONGEST_CHUNK);
      for (int chunk = 0; chunk < count; chunk++) {
        int from = (int) (chunk * (long) loose.size() / count);
        chunks.add(List.copyOf(loose.subList(from, (int) ((chunk + 1L) * loose.size() / count))));
      }
      loose.clear();
    }

    List<T> build() {
      closeChunks();
      return switch (chunks.size()) {
        case 0 -> List.of();
        case 1 -> chunks.getFirst();
        default -> new SharedList<>(chunks);
      };
    }
  }

  private int chunkOf(int index) {
    int found = Arrays.binarySearch(starts, index);
    return found >= 0 ? found : ~found - 1;
  }

  @Override
  public T get(int index) {
    int chunk = chunkOf(Objects.checkIndex(index, size()));
    return chunks.get(chunk).get(index - starts[chunk]);
  }

  @Override
  public int size() {
    return starts[chunks.size()];
  }

  @Override
  public Iterator<T> iterator() {
    return new Iterator<>() {
      private int chunk;
      private int index;

      @Override
      public boolean hasNext() {
        return index < size();
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        if (index == starts[chunk + 1]) {
          chunk++;
        }
        return chunks.get(chunk).get(index++ - starts[chunk]);
      }
    };
  }
}
