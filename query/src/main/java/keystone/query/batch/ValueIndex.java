package keystone.query.batch;

import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.column.VertexColumn;
import keystone.model.value.Values;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * Numbers distinct values from 0, in the order first seen, by Cypher's equivalence: 1 is 1.0, and
 * null is null. Integers, and vertices with integer keys, are never boxed.
 */
public final class ValueIndex {
  private static final int ABSENT = -1;

  private @Nullable LongIndex integers;
  private @Nullable LongIndex[] verticesByLabel = new LongIndex[0];
  private @Nullable Map<@Nullable Object, Integer> others;
  private int nullNumber = ABSENT;
  private int size;
  private long objectBytes;

  public int size() {
    return size;
  }

  /** An estimate of its memory. */
  public long sizeBytes() {
    return 32L * size + objectBytes;
  }

  /** Each row's number, adding the values that are new. */
  public int[] addAll(Column column) {
    int count = column.size();
    int[] numbers = new int[count];
    long[] longs = Columns.longs(column);
    if (longs != null) {
      size = integers(count).addAll(longs, numbers, size);
    } else if (column instanceof VertexColumn vertices) {
      addVertices(vertices, numbers);
    } else {
      // A join repeats one list over many rows, and hashing it takes as long as it is.
      IdentityHashMap<Object, Integer> shared = new IdentityHashMap<>(0);
      for (int row = 0; row < count; row++) {
        Object value = column.value(row);
        numbers[row] =
            Values.isLarge(value)
                ? shared.computeIfAbsent(value, large -> add(large, count))
                : add(value, count);
      }
    }
    return numbers;
  }

  /** The value's number, or -1. */
  public int find(@Nullable Object value) {
    if (value == null) {
      return nullNumber;
    }
    Object key = canonical(value);
    if (key instanceof Long integer) {
      return integers == null ? ABSENT : integers.find(integer);
    }
    if (key instanceof VertexId vertex && vertex.text() == null) {
      return vertices(vertex.label(), 0).find(vertex.key());
    }
    return others == null ? ABSENT : others.getOrDefault(key, ABSENT);
  }

  private void addVertices(VertexColumn vertices, int[] numbers) {
    if (vertices.isPlain() && numbers.length > 0 && !vertices.isNull(0)) {
      size = vertices(vertices.label(0), numbers.length).addAll(vertices.keys(), numbers, size);
      return;
    }
    for (int row = 0; row < numbers.length; row++) {
      int label = vertices.label(row);
      if (label == VertexColumn.NO_VERTEX) {
        numbers[row] = addNull();
      } else if (vertices.text(row) != null) {
        numbers[row] = add(vertices.get(row), 0);
      } else {
        numbers[row] = taken(vertices(label, 0).add(vertices.key(row), size));
      }
    }
  }

  private int add(@Nullable Object value, int expected) {
    if (value == null) {
      return addNull();
    }
    Object key = canonical(value);
    if (key instanceof Long integer) {
      return taken(integers(expected).add(integer, size));
    }
    if (key instanceof VertexId vertex && vertex.text() == null) {
      return taken(vertices(vertex.label(), 0).add(vertex.key(), size));
    }
    if (others == null) {
      others = new HashMap<>();
    }
    Integer known = others.putIfAbsent(key, size);
    if (known != null) {
      return known;
    }
    objectBytes +=
        Footprint.of(value) * (Footprint.isShared(key, value) ? 1 : 2) + Footprint.NUMBER_BYTES;
    return size++;
  }

  private int addNull() {
    nullNumber = nullNumber == ABSENT ? size++ : nullNumber;
    return nullNumber;
  }

  private int taken(int number) {
    size += number == size ? 1 : 0;
    return number;
  }

  private static @Nullable Object canonical(Object value) {
    return switch (value) {
      case Long _, String _, VertexId _ -> value;
      case Double real when real == Math.rint(real) && real >= -0x1p63 && real < 0x1p63 ->
          real.longValue();
      default -> Values.groupingKey(value);
    };
  }

  private LongIndex integers(int expected) {
    if (integers == null) {
      integers = new LongIndex(expected);
    }
    return integers;
  }

  private LongIndex vertices(int label, int expected) {
    if (label >= verticesByLabel.length) {
      verticesByLabel = Arrays.copyOf(verticesByLabel, label + 1);
    }
    LongIndex index = verticesByLabel[label];
    if (index == null) {
      index = new LongIndex(expected);
      verticesByLabel[label] = index;
    }
    return index;
  }
}
