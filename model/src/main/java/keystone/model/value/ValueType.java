package keystone.model.value;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/** The kinds of value, in the order in which ORDER BY sorts values of different kinds. */
public enum ValueType {
  /** A {@link Map} with String keys. */
  MAP,
  /** A {@link VertexId}. */
  NODE,
  /** An {@link EdgeValue}. */
  RELATIONSHIP,
  LIST,
  /** A {@code byte[]}. It compares and sorts as a list of integers. */
  BYTES,
  /** A {@link PathValue}. */
  PATH,
  POINT,
  /** A {@link ZonedDateTime}. Its zone is a named one or a bare offset. */
  DATE_TIME,
  LOCAL_DATE_TIME,
  /** A {@link LocalDate}. */
  DATE,
  /** An {@link OffsetTime}. */
  TIME,
  LOCAL_TIME,
  /** A {@link CypherDuration}. */
  DURATION,
  STRING,
  BOOLEAN,
  /** A Long. Integers and floats sort together. */
  INTEGER,
  /** A Double. */
  FLOAT,
  NULL;

  public static ValueType of(@Nullable Object value) {
    return switch (value) {
      case null -> NULL;
      case Long _ -> INTEGER;
      case String _ -> STRING;
      case Double _ -> FLOAT;
      case Boolean _ -> BOOLEAN;
      case VertexId _ -> NODE;
      case EdgeValue _ -> RELATIONSHIP;
      case List<?> _ -> LIST;
      case Map<?, ?> _ -> MAP;
      case PathValue _ -> PATH;
      case ZonedDateTime _ -> DATE_TIME;
      case LocalDateTime _ -> LOCAL_DATE_TIME;
      case LocalDate _ -> DATE;
      case OffsetTime _ -> TIME;
      case LocalTime _ -> LOCAL_TIME;
      case CypherDuration _ -> DURATION;
      case byte[] _ -> BYTES;
      case Point _ -> POINT;
      default -> throw new IllegalArgumentException("not a value: " + value.getClass());
    };
  }

  /** The name that messages use, such as LocalDateTime. */
  public String displayName() {
    StringBuilder name = new StringBuilder();
    for (String word : name().split("_", -1)) {
      name.append(word.charAt(0)).append(word.substring(1).toLowerCase(Locale.ROOT));
    }
    return name.toString();
  }
}
