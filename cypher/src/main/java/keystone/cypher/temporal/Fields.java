package keystone.cypher.temporal;

import java.time.DateTimeException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import org.jspecify.annotations.Nullable;

/** The entries of a map that describes a temporal value. Names may be in any letter case. */
final class Fields {
  private final Map<String, @Nullable Object> left = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  Fields(Map<?, ?> map) {
    map.forEach((name, value) -> {
      if (has((String) name)) {
        throw new DateTimeException("The field " + name + " is given twice");
      }
      left.put((String) name, value);
    });
  }

  static Fields withoutNulls(Map<?, ?> map) {
    Map<?, ?> present = new LinkedHashMap<>(map);
    present.values().removeIf(Objects::isNull);
    return new Fields(present);
  }

  int size() {
    return left.size();
  }

  boolean has(String name) {
    return left.containsKey(name);
  }

  /** Removes and returns an entry, which cannot be null if it is there. */
  @Nullable Object take(String name) {
    if (has(name) && left.get(name) == null) {
      throw new DateTimeException("The field " + name + " cannot be null");
    }
    return left.remove(name);
  }

  /** Gives an entry this value if it is there and null. */
  void replaceNull(String name, long value) {
    left.replace(name, null, value);
  }

  /** Removes and returns an entry that must be an integer, if it is there. */
  @Nullable Long takeInteger(String name) {
    Object value = take(name);
    if (value != null && !(value instanceof Long)) {
      throw new BadField(
          ErrorCode.TYPE,
          GqlStatus.TEMPORAL_FIELD_VALUE,
          "The field " + name + " must be an integer");
    }
    return (Long) value;
  }

  /** Refuses any entry that nobody took. */
  void finish(GqlStatus refusal) {
    if (!left.isEmpty()) {
      throw new BadField(refusal, "These fields are unknown or do not fit here: " + left.keySet());
    }
  }
}
