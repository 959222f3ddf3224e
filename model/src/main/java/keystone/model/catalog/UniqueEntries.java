package keystone.model.catalog;

import static java.util.Objects.requireNonNull;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import keystone.model.Digests;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.io.ByteWriter;
import keystone.model.value.ValueCodec;
import keystone.model.value.ValueType;
import keystone.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link Unique} constraint's entries. An entry is a hidden vertex, so it is
 * partitioned, replicated, flushed and backed up as any other is.
 *
 * <p>Its key is the first 128 bits of the SHA-256 of its values, in unpadded base 64. Each value is
 * encoded by {@link ValueCodec}, except that a float which equals an integer is encoded as that,
 * and a list as the byte 255, its size as a varint, and its elements. Its row has the owner's label
 * as property 0, and the owner's key as property 1.
 */
public final class UniqueEntries {
  public static final int OWNER_LABEL = 0;
  public static final int OWNER_KEY = 1;

  private static final int KEY_BYTES = 16;
  private static final int LIST = 255;

  private UniqueEntries() {}

  public static boolean isEntry(int label) {
    return label >= Unique.FIRST_ENTRY_LABEL;
  }

  /**
   * The entry for a value of each of the constraint's properties. Values that are equal in Cypher
   * have the same one. Null if any of them can equal no stored value, as null and NaN cannot.
   */
  public static @Nullable VertexId of(Unique unique, List<? extends @Nullable Object> values) {
    MessageDigest digest = Digests.sha256();
    ByteWriter scratch = new ByteWriter();
    for (Object value : values) {
      List<?> parts = Collections.singletonList(value);
      if (value instanceof List<?> list) {
        parts = list;
        scratch.writeByte(LIST);
        scratch.writeVarInt(list.size());
      }
      for (Object part : parts) {
        if (!canBeEqual(part)) {
          return null;
        }
        ValueCodec.write(scratch, part instanceof Double ? Values.groupingKey(part) : part);
        digest.update(scratch.toArray());
        scratch.truncate(0);
      }
    }
    byte[] key = Arrays.copyOf(digest.digest(scratch.toArray()), KEY_BYTES);
    return VertexId.of(
        unique.entryLabel(), Base64.getEncoder().withoutPadding().encodeToString(key));
  }

  public static PropertyMap rowFor(VertexId owner) {
    return new PropertyMap(
        new int[] {OWNER_LABEL, OWNER_KEY}, new Object[] {(long) owner.label(), owner.keyValue()});
  }

  /** The owner that an entry's two properties name. */
  public static VertexId ownerOf(@Nullable Object label, @Nullable Object key) {
    return requireNonNull(VertexId.ofValue(Math.toIntExact((Long) requireNonNull(label)), key));
  }

  private static boolean canBeEqual(@Nullable Object value) {
    return switch (ValueType.of(value)) {
      case NULL, LIST, MAP, NODE, RELATIONSHIP, PATH -> false;
      default -> !(value instanceof Double real && real.isNaN());
    };
  }
}
