package keystone.model;

import java.util.Comparator;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * A vertex's identity: its label and its key, which is an integer or a string.
 *
 * @param key the integer key or, for a string key, {@link VertexHash#ofText} of it
 * @param text the string key, or null for an integer key
 */
public record VertexId(int label, long key, @Nullable String text) implements Comparable<VertexId> {
  /** By unsigned hash, so also by partition, and then by identity. */
  public static final Comparator<VertexId> BY_HASH =
      (a, b) -> {
        int byHash = Long.compareUnsigned(a.hash(), b.hash());
        return byHash != 0 ? byHash : a.compareTo(b);
      };

  /** As ORDER BY has their keys. */
  public static final Comparator<VertexId> BY_KEY =
      (a, b) ->
          a.text == null && b.text == null
              ? Long.compare(a.key, b.key)
              : Values.order(a.keyValue(), b.keyValue());

  public static VertexId of(int label, long key) {
    return new VertexId(label, key, null);
  }

  public static VertexId of(int label, String text) {
    return new VertexId(label, VertexHash.ofText(text), text);
  }

  /** The vertex whose key equals the value as Cypher compares (1 = 1.0), or null if no key can. */
  public static @Nullable VertexId ofValue(int label, @Nullable Object value) {
    return switch (value) {
      case Long number -> of(label, number.longValue());
      case String text -> of(label, text);
      case Double number when number == Math.rint(number) && number >= -0x1p63 && number < 0x1p63 ->
          of(label, number.longValue());
      case null, default -> null;
    };
  }

  public static VertexId read(ByteReader in) {
    int head = in.readVarInt();
    return (head & 1) == 0 ? of(head >>> 1, in.readLong()) : of(head >>> 1, in.readString());
  }

  public void write(ByteWriter out) {
    out.writeVarInt(label << 1 | (text == null ? 0 : 1));
    if (text == null) {
      out.writeLong(key);
    } else {
      out.writeString(text);
    }
  }

  /** The key as a Cypher value. */
  public Object keyValue() {
    return text != null ? text : (Object) key;
  }

  public long hash() {
    return VertexHash.of(label, key);
  }

  public int partition(int partitionCount) {
    return VertexHash.partition(hash(), partitionCount);
  }

  @Override
  public int hashCode() {
    return (int) hash();
  }

  /** Orders by label, then the 64-bit key, then text. This is not Cypher's order for strings. */
  @Override
  public int compareTo(VertexId other) {
    if (label != other.label) {
      return Integer.compare(label, other.label);
    }
    if (key != other.key) {
      return Long.compare(key, other.key);
    }
    if (text == null || other.text == null) {
      return Boolean.compare(text != null, other.text != null);
    }
    return text.compareTo(other.text);
  }
}
