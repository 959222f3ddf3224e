package keystone.model.value;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;

/** Decides which values a vertex or an edge can hold. */
public final class PropertyValues {
  private PropertyValues() {}

  /**
   * The value as it will be stored, or a type error. A list must hold simple values of one type and
   * no null, but integers beside floats become floats. Null passes: it removes a property.
   */
  public static @Nullable Object storable(@Nullable Object value) {
    if (value instanceof List<?> list) {
      return storableList(list);
    }
    ValueType type = ValueType.of(value);
    if (!isSimple(type) && type != ValueType.BYTES && type != ValueType.NULL) {
      throw refuse("a " + type.displayName());
    }
    return value;
  }

  private static List<?> storableList(List<?> list) {
    if (list.size() > ValueLimits.LIST_ELEMENTS) {
      throw ValueLimits.listTooLong();
    }
    Set<ValueType> types = EnumSet.noneOf(ValueType.class);
    list.forEach(element -> types.add(ValueType.of(element)));
    for (ValueType type : types) {
      if (!isSimple(type)) {
        throw refuse("a list that holds a " + type.displayName());
      }
    }
    if (types.equals(EnumSet.of(ValueType.INTEGER, ValueType.FLOAT))) {
      return list.stream().map(number -> ((Number) number).doubleValue()).toList();
    }
    if (types.size() > 1) {
      throw refuse("a list of mixed types");
    }
    if (types.contains(ValueType.POINT)
        && list.stream().mapToInt(point -> ((Point) point).srid()).distinct().count() > 1) {
      throw refuse("a list of points in different coordinate reference systems");
    }
    return list;
  }

  private static boolean isSimple(ValueType type) {
    return switch (type) {
      case MAP, NODE, RELATIONSHIP, LIST, BYTES, PATH, NULL -> false;
      default -> true;
    };
  }

  private static KeystoneException refuse(String what) {
    return new KeystoneException(
        ErrorCode.TYPE,
        "Property values can only be of primitive types or lists of one such type, not " + what);
  }
}
