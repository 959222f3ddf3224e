package keystone.model;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.StringJoiner;
import java.util.function.IntPredicate;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/**
 * Immutable properties, sorted by token. A whole row holds no nulls; in a patch, a null removes the
 * property.
 */
public sealed class PropertyMap {
  public static final PropertyMap EMPTY = new PropertyMap(new int[0], new Object[0]);

  private final int[] keys;
  private final @Nullable Object[] values;

  /** Takes ownership of the arrays. The keys must be ascending. */
  public PropertyMap(int[] keys, @Nullable Object[] values) {
    this.keys = keys;
    this.values = values;
  }

  public static PropertyMap read(ByteReader in) {
    return read(in, false);
  }

  /** Reads as a storage node does: see {@link ValueCodec#readPacked}. */
  public static PropertyMap readPacked(ByteReader in) {
    return read(in, true);
  }

  private static PropertyMap read(ByteReader in, boolean packed) {
    int size = in.readCount();
    if (size == 0) {
      return EMPTY;
    }
    int[] keys = new int[size];
    @Nullable Object[] values = new Object[size];
    for (int i = 0; i < size; i++) {
      keys[i] = in.readVarInt();
      values[i] = packed ? ValueCodec.readPacked(in) : ValueCodec.read(in);
    }
    return new PropertyMap(keys, values);
  }

  /** Tests the keys of an encoded map, and decodes no value. */
  public static boolean allKeysMatch(ByteReader in, IntPredicate test) {
    for (int left = in.readCount(); left > 0; left--) {
      if (!test.test(in.readVarInt())) {
        return false;
      }
      ValueCodec.skip(in);
    }
    return true;
  }

  public void write(ByteWriter out) {
    out.writeVarInt(keys.length);
    for (int i = 0; i < keys.length; i++) {
      out.writeVarInt(keys[i]);
      ValueCodec.write(out, values[i]);
    }
  }

  public int size() {
    return keys.length;
  }

  public int keyAt(int index) {
    return keys[index];
  }

  public @Nullable Object valueAt(int index) {
    return values[index];
  }

  /** The position of a key, or a negative number. */
  public int indexOf(int key) {
    return Arrays.binarySearch(keys, key);
  }

  public @Nullable Object get(int key) {
    int index = indexOf(key);
    return index < 0 ? null : values[index];
  }

  /** Sets one entry, keeping a null as a removal. */
  public PropertyMap with(int key, @Nullable Object value) {
    return then(new PropertyMap(new int[] {key}, new @Nullable Object[] {value}));
  }

  /** This map with no entry for a key that it has. */
  public PropertyMap without(int key) {
    int index = indexOf(key);
    int[] keptKeys = Arrays.copyOf(keys, keys.length - 1);
    @Nullable Object[] keptValues = Arrays.copyOf(values, keptKeys.length);
    System.arraycopy(keys, index + 1, keptKeys, index, keptKeys.length - index);
    System.arraycopy(values, index + 1, keptValues, index, keptKeys.length - index);
    return new PropertyMap(keptKeys, keptValues);
  }

  /** The patch that has the effect of this patch followed by the other. */
  public PropertyMap then(PropertyMap patch) {
    return merge(patch, true);
  }

  /** This row after a patch. */
  public PropertyMap patched(PropertyMap patch) {
    return merge(patch, false);
  }

  /** The entries whose keys pass. */
  public PropertyMap only(IntPredicate kept) {
    int[] keptKeys = new int[keys.length];
    @Nullable Object[] keptValues = new Object[keys.length];
    int count = 0;
    for (int i = 0; i < keys.length; i++) {
      if (kept.test(keys[i])) {
        keptKeys[count] = keys[i];
        keptValues[count++] = values[i];
      }
    }
    return count == keys.length
        ? this
        : new PropertyMap(Arrays.copyOf(keptKeys, count), Arrays.copyOf(keptValues, count));
  }

  /** This row as a user sees it who may read only some properties. */
  public PropertyMap redacted(IntPredicate readable) {
    PropertyMap shown = only(readable);
    return shown.size() == size() ? this : new Redacted(shown, this);
  }

  /**
   * The row with what {@link #redacted} left out. It is for storing the row again and for checking
   * constraints, and must not reach the user.
   */
  public PropertyMap unredacted() {
    return this;
  }

  private static final class Redacted extends PropertyMap {
    private final PropertyMap whole;

    Redacted(PropertyMap shown, PropertyMap whole) {
      super(shown.keys, shown.values);
      this.whole = whole;
    }

    @Override
    public PropertyMap patched(PropertyMap patch) {
      return new Redacted(super.patched(patch), whole.patched(patch));
    }

    @Override
    public PropertyMap unredacted() {
      return whole;
    }
  }

  private PropertyMap merge(PropertyMap patch, boolean keepNulls) {
    int[] mergedKeys = new int[size() + patch.size()];
    @Nullable Object[] mergedValues = new Object[mergedKeys.length];
    int count = 0;
    int mine = 0;
    int theirs = 0;
    while (mine < size() || theirs < patch.size()) {
      if (theirs == patch.size() || (mine < size() && keys[mine] < patch.keys[theirs])) {
        mergedKeys[count] = keys[mine];
        mergedValues[count] = values[mine++];
      } else {
        if (mine < size() && keys[mine] == patch.keys[theirs]) {
          mine++;
        }
        mergedKeys[count] = patch.keys[theirs];
        mergedValues[count] = patch.values[theirs++];
      }
      if (keepNulls || mergedValues[count] != null) {
        count++;
      }
    }
    return new PropertyMap(Arrays.copyOf(mergedKeys, count), Arrays.copyOf(mergedValues, count));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PropertyMap map
        && Arrays.equals(keys, map.keys)
        && Arrays.deepEquals(values, map.values);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(keys) + Arrays.deepHashCode(values);
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    for (int i = 0; i < keys.length; i++) {
      text.add(
          keys[i]
              + ": "
              + (values[i] instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : values[i]));
    }
    return text.toString();
  }
}
