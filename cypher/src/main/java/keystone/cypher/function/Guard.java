package keystone.cypher.function;

import java.util.Collection;
import java.util.IllegalFormatException;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.VertexId;
import keystone.model.value.EdgeValue;
import keystone.model.value.PathValue;
import org.jspecify.annotations.Nullable;

/**
 * {@code apoc.util.validate} and {@code validatePredicate}, which end a statement on a condition.
 */
public final class Guard {
  /** A width or a precision of over three digits, for which a formatter would take any memory. */
  private static final Pattern HUGE =
      Pattern.compile("%[^a-zA-Z%]{0,20}?[1-9]\\d{3}|%[^a-zA-Z%]{20}");

  private static final int MAX_CHARS = 10_000;

  private final StringBuilder text = new StringBuilder();
  private final Environment environment;

  private Guard(Environment environment) {
    this.environment = environment;
  }

  /**
   * Throws unless the predicate is false.
   *
   * @param caller such as "function `name`"
   */
  public static void check(
      String caller,
      @Nullable Object predicate,
      @Nullable Object message,
      @Nullable Object values,
      Environment environment) {
    if (Boolean.FALSE.equals(predicate)) {
      return;
    }
    // Neo4j's GraphQL library knows its own errors by these words before their message.
    String why =
        predicate == null
            ? "its predicate is null"
            : "java.lang.RuntimeException: "
                + new Guard(environment)
                    .format(
                        Strings.cut(String.valueOf(message), MAX_CHARS), Operators.asList(values));
    throw new KeystoneException(
        ErrorCode.PROCEDURE_CALL_FAILED, "Failed to invoke " + caller + ": Caused by: " + why);
  }

  private String format(String message, List<?> values) {
    if (values.isEmpty() || HUGE.matcher(message).find()) {
      return message;
    }
    Object[] shown = values.stream().limit(message.length()).map(this::argument).toArray();
    try {
      return Strings.cut(String.format(Locale.ROOT, message, shown), MAX_CHARS);
    } catch (IllegalFormatException _) {
      return message;
    }
  }

  private @Nullable Object argument(@Nullable Object value) {
    environment.checkpoint();
    if (!(value instanceof String
        || value instanceof List
        || value instanceof Map
        || value instanceof VertexId
        || value instanceof EdgeValue
        || value instanceof PathValue)) {
      return value;
    }
    text.setLength(0);
    append(value);
    return Strings.cut(text, MAX_CHARS / 10);
  }

  /** An element is shown by its id, since its own text could hold what is hidden from the user. */
  private void append(@Nullable Object value) {
    switch (value) {
      case VertexId vertex -> text.append("Node[").append(environment.idOf(vertex)).append(']');
      case EdgeValue edge -> text.append("Relationship[").append(edge.id()).append(']');
      case PathValue path -> append(path.elements());
      case List<?> list -> appendAll('[', list, ']');
      case Map<?, ?> map -> appendAll('{', map.entrySet(), '}');
      case Map.Entry<?, ?> entry -> {
        append(entry.getKey());
        text.append('=');
        append(entry.getValue());
      }
      case null, default -> text.append(Strings.cut(String.valueOf(value), MAX_CHARS));
    }
  }

  private void appendAll(char open, Collection<?> items, char close) {
    text.append(open);
    for (Iterator<?> each = items.iterator(); each.hasNext() && text.length() < MAX_CHARS; ) {
      append(each.next());
      text.append(each.hasNext() ? ", " : "");
    }
    text.append(close);
  }
}
