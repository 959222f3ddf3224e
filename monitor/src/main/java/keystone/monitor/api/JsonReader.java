package keystone.monitor.api;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import keystone.cypher.function.JsonValues;
import keystone.cypher.temporal.DurationText;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.admission.MemoryBudget;
import keystone.runtime.Fiber;
import org.jspecify.annotations.Nullable;

/** Reads a request's JSON as Cypher's values. It runs on a fiber, and lets others run meanwhile. */
final class JsonReader {
  private static final int BYTES_PER_PAUSE = 1 << 20;

  private JsonReader() {}

  static KeystoneException invalid(String message) {
    return new KeystoneException(ErrorCode.INVALID_REQUEST, message);
  }

  /** An empty body has no fields. */
  static Map<String, @Nullable Object> fieldsOf(byte[] body, MemoryBudget.Account memory) {
    LongConsumer meter =
        bytes -> {
          memory.charge(bytes);
          if (memory.usedBytes() % BYTES_PER_PAUSE < bytes) {
            Fiber.giveWay();
          }
        };
    try {
      if ((body.length == 0 ? Map.of() : JsonValues.read(body, meter))
          instanceof Map<?, ?> fields) {
        return entriesOf(fields, false);
      }
      throw invalid("The request must be a JSON object");
    } catch (IllegalArgumentException e) {
      throw invalid("The request is not valid JSON in UTF-8: " + e.getMessage());
    }
  }

  /** Takes whether each value is an object that names its type. */
  static Map<String, @Nullable Object> entriesOf(Map<?, ?> map, boolean typed) {
    Map<String, @Nullable Object> entries = new LinkedHashMap<>();
    map.forEach((key, value) -> entries.put((String) key, typed ? typed(value) : value));
    return entries;
  }

  private static @Nullable Object typed(@Nullable Object json) {
    if (!(json instanceof Map<?, ?> pair && pair.get("$type") instanceof String type)) {
      throw invalid("A typed value is an object with $type and _value");
    }
    Object value = pair.get("_value");
    if (value == null && type.equals("Null")) {
      return null;
    }
    return switch (value) {
      case Boolean truth when type.equals("Boolean") -> truth;
      case List<?> items when type.equals("List") ->
          items.stream().<@Nullable Object>map(JsonReader::typed).toList();
      case Map<?, ?> map when type.equals("Map") -> entriesOf(map, true);
      case String _, Number _ -> parsed(type, String.valueOf(value));
      case null, default -> throw invalid("That _value is no " + type);
    };
  }

  private static Object parsed(String type, String text) {
    try {
      return switch (type) {
        case "String" -> text;
        case "Integer" -> Long.valueOf(text);
        case "Float" -> Double.valueOf(text);
        case "Base64" -> Base64.getDecoder().decode(text);
        case "Date" -> LocalDate.parse(text);
        case "Time" -> OffsetTime.parse(text);
        case "LocalTime" -> LocalTime.parse(text);
        case "LocalDateTime" -> LocalDateTime.parse(text);
        case "OffsetDateTime", "ZonedDateTime" -> ZonedDateTime.parse(text);
        case "Point" -> PointText.parse(text);
        case "Duration" -> DurationText.parse(text);
        default -> throw invalid("A parameter cannot be text with the $type " + type);
      };
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException _) {
      throw invalid("That _value is no " + type);
    }
  }
}
