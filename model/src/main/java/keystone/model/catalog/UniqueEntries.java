package keystone.model.catalog;

import static java.util.Objects.requireNonNull;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import keystone.model.Digests;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.io.ByteWriter;
import keystone.model.value.ByteLists;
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
 * as property 0, and the owner's key as property 1. If the owner is an edge, those are of its
 * start, and its id is property 2.
 */
public final class UniqueEntries {
  public static final int OWNER_LABEL = 0;
  public static final int OWNER_KEY = 1;
  public static final int OWNER_EDGE = 2;

  private static final int KEY_BYTES = 16;
  private static final int LIST = 255;

  /** Each doubles the entries that must be read. */
  private static final int MAX_BYTE_LISTS = 10;

  private UniqueEntries() {}

  public static boolean isEntry(int label) {
    return label >= Unique.FIRST_ENTRY_LABEL;
  }

  /**
   * The entry for a value of each of the constraint's properties. Values that are equal in Cypher
   * have the same one, except for a list and a byte array. Null if any of them can equal no stored
   * value, as null and NaN cannot.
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

  /**
   * The entries of all values that equal these. The first is the same whichever of those is given.
   */
  public static List<VertexId> ofAllEqual(Unique unique, List<? extends @Nullable Object> values) {
    if (values.stream().noneMatch(ByteLists::isListOrBytes)) {
      VertexId only = of(unique, values);
      return only == null ? List.of() : List.of(only);
    }
    List<List<@Nullable Object>> forms = new ArrayList<>();
    forms.add(values.stream().<@Nullable Object>map(ByteLists::listed).toList());
    for (int i = 0; i < values.size(); i++) {
      Object value = values.get(i);
      Object bytes = value instanceof byte[] ? value : ByteLists.otherForm(value);
      if (bytes == null) {
        continue;
      }
      if (forms.size() == 1 << MAX_BYTE_LISTS) {
        throw new KeystoneException(
            ErrorCode.LIMIT_EXCEEDED,
            "At most %d of a unique constraint's values may be byte arrays, or lists that equal one"
                .formatted(MAX_BYTE_LISTS));
      }
      for (List<@Nullable Object> form : List.copyOf(forms)) {
        forms.add(new ArrayList<>(form));
        forms.getLast().set(i, bytes);
      }
    }
    return forms.stream().flatMap(form -> Stream.ofNullable(of(unique, form))).toList();
  }

  public static PropertyMap rowFor(VertexId owner) {
    return new PropertyMap(
        new int[] {OWNER_LABEL, OWNER_KEY}, new Object[] {(long) owner.label(), owner.keyValue()});
  }

  /** For an edge. */
  public static PropertyMap rowFor(VertexId start, long edgeId) {
    return rowFor(start).with(OWNER_EDGE, edgeId);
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
