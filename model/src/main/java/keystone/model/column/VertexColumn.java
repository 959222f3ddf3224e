package keystone.model.column;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntConsumer;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A growing column of {@link VertexId}s. With one label and integer keys, the usual case, it is a
 * single array of longs.
 */
public final class VertexColumn implements Column {
  /** The label of a row that holds no vertex. */
  public static final int NO_VERTEX = -1;

  private long[] keys;
  private int onlyLabel = NO_VERTEX;
  private int @Nullable [] labels;
  private @Nullable String @Nullable [] texts;
  private int size;

  public VertexColumn(int capacity) {
    keys = new long[capacity];
  }

  public static VertexColumn of(VertexId... vertices) {
    VertexColumn column = new VertexColumn(vertices.length);
    for (VertexId vertex : vertices) {
      column.add(vertex);
    }
    return column;
  }

  @Override
  public int size() {
    return size;
  }

  /** Whether all rows share a label and have integer keys, so that a key alone identifies each. */
  public boolean isPlain() {
    return labels == null && texts == null;
  }

  /** Gives each label at least once, and only once if all rows share it. No row may be null. */
  public void forEachLabel(IntConsumer each) {
    for (int row = 0; row < (labels == null ? Math.min(1, size()) : size()); row++) {
      if (row == 0 || label(row) != label(row - 1)) {
        each.accept(label(row));
      }
    }
  }

  /** Each row's {@link VertexId#key()}. The array changes when the column grows. */
  public long[] keys() {
    return keys;
  }

  public int label(int row) {
    return labels == null ? onlyLabel : labels[row];
  }

  public long key(int row) {
    return keys[row];
  }

  public @Nullable String text(int row) {
    return texts == null ? null : texts[row];
  }

  @Override
  public @Nullable Object value(int row) {
    return isNull(row) ? null : get(row);
  }

  @Override
  public boolean isNull(int row) {
    return label(row) == NO_VERTEX;
  }

  public long hash(int row) {
    return VertexHash.of(label(row), keys[row]);
  }

  public VertexId get(int row) {
    return new VertexId(label(row), keys[row], text(row));
  }

  public boolean same(int row, VertexColumn other, int otherRow) {
    return keys[row] == other.keys[otherRow]
        && label(row) == other.label(otherRow)
        && Objects.equals(text(row), other.text(otherRow));
  }

  public void add(int label, long key, @Nullable String text) {
    int row = extend(label, 1);
    keys[row] = key;
    if (text != null) {
      setText(row, text);
    }
  }

  public void add(VertexId vertex) {
    add(vertex.label(), vertex.key(), vertex.text());
  }

  public void addNull() {
    add(NO_VERTEX, 0, null);
  }

  public void addFrom(VertexColumn source, int row) {
    add(source.label(row), source.keys[row], source.text(row));
  }

  /**
   * Adds rows of one label for the caller to fill in {@link #keys()}, and returns the first one.
   */
  public int extend(int label, int count) {
    int first = size;
    size += count;
    if (size > keys.length) {
      grow();
    }
    if (labels == null && label != onlyLabel) {
      if (first == 0) {
        onlyLabel = label;
      } else {
        labels = new int[keys.length];
        Arrays.fill(labels, 0, first, onlyLabel);
      }
    }
    if (labels != null) {
      Arrays.fill(labels, first, size, label);
    }
    return first;
  }

  /** Drops the rows from a position on. */
  public void truncate(int newSize) {
    if (newSize == 0) {
      labels = null;
      texts = null;
    }
    if (texts != null) {
      Arrays.fill(texts, newSize, size, null);
    }
    size = newSize;
  }

  /** Adds the source's rows from {@code from} up to {@code to}. */
  public void addRange(VertexColumn source, int from, int to) {
    if (source.isPlain() && from < to) {
      int first = extend(source.onlyLabel, to - from);
      System.arraycopy(source.keys, from, keys, first, to - from);
    } else {
      for (int row = from; row < to; row++) {
        addFrom(source, row);
      }
    }
  }

  @Override
  public VertexColumn gather(int[] rows, int count) {
    VertexColumn result = new VertexColumn(count);
    if (isPlain()) {
      result.extend(onlyLabel, count);
      for (int i = 0; i < count; i++) {
        result.keys[i] = keys[rows[i]];
      }
    } else {
      for (int i = 0; i < count; i++) {
        result.addFrom(this, rows[i]);
      }
    }
    return result;
  }

  public void write(ByteWriter out) {
    out.writeVarInt(size);
    if (size == 0) {
      return;
    }
    out.writePackedLongs(keys, size);
    out.writeByte((labels == null ? 0 : 1) | (texts == null ? 0 : 2));
    for (int row = 0; row < (labels == null ? 1 : size); row++) {
      out.writeVarInt(label(row) + 1);
    }
    for (int row = 0; texts != null && row < size; row++) {
      String text = texts[row];
      out.writeBoolean(text != null);
      if (text != null) {
        out.writeString(text);
      }
    }
  }

  public static VertexColumn read(ByteReader in) {
    int size = in.readVarInt();
    VertexColumn column = new VertexColumn(size);
    if (size == 0) {
      return column;
    }
    in.readPackedLongs(column.keys, size);
    int parts = in.readByte();
    if ((parts & 1) == 0) {
      column.extend(in.readVarInt() - 1, size);
    }
    while (column.size < size) {
      column.extend(in.readVarInt() - 1, 1);
    }
    for (int row = 0; (parts & 2) != 0 && row < size; row++) {
      if (in.readBoolean()) {
        column.setText(row, in.readString());
      }
    }
    return column;
  }

  private void setText(int row, String text) {
    if (texts == null) {
      texts = new String[keys.length];
    }
    texts[row] = text;
  }

  private void grow() {
    int capacity = Math.max(size, Math.max(8, keys.length * 2));
    keys = Arrays.copyOf(keys, capacity);
    if (labels != null) {
      labels = Arrays.copyOf(labels, capacity);
    }
    if (texts != null) {
      texts = Arrays.copyOf(texts, capacity);
    }
  }
}
