package keystone.cli.shell;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.Value;
import org.neo4j.driver.types.Entity;
import org.neo4j.driver.types.Node;
import org.neo4j.driver.types.Path;
import org.neo4j.driver.types.Point;
import org.neo4j.driver.types.Relationship;

/** Values as Cypher writes them. */
final class ValueText {
  private ValueText() {}

  static String literal(Value value) {
    return text(value.asObject());
  }

  /** As {@link #literal}, but a string is only itself. */
  static String plain(Value value) {
    return value.asObject() instanceof String text ? text : literal(value);
  }

  /** Escapes control characters, so that stored text cannot drive the terminal. */
  static String printable(String text) {
    StringBuilder safe = new StringBuilder();
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      switch (next) {
        case '\n' -> safe.append("\\n");
        case '\t' -> safe.append("\\t");
        default ->
            safe.append(Character.isISOControl(next) ? "\\u%04x".formatted((int) next) : next);
      }
    }
    return safe.toString();
  }

  private static String text(@Nullable Object value) {
    return switch (value) {
      case String text -> '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
      case List<?> list ->
          list.stream().map(ValueText::text).collect(Collectors.joining(", ", "[", "]"));
      case Map<?, ?> map ->
          new TreeMap<>(map)
              .entrySet().stream()
                  .map(entry -> entry.getKey() + ": " + text(entry.getValue()))
                  .collect(Collectors.joining(", ", "{", "}"));
      case byte[] bytes -> "0x" + HexFormat.of().formatHex(bytes);
      case Node node -> "(" + entity(node.labels(), node) + ")";
      case Relationship edge -> "[" + entity(List.of(edge.type()), edge) + "]";
      case Path path -> path(path);
      case Point point -> "point(" + text(fieldsOf(point)) + ")";
      case null, default -> String.valueOf(value);
    };
  }

  static Map<String, Object> fieldsOf(Point point) {
    Map<String, Object> fields =
        new TreeMap<>(
            Map.of("srid", (long) point.srid(), "x", point.x(), "y", point.y(), "z", point.z()));
    fields.remove("z", Double.NaN);
    return fields;
  }

  private static String entity(Iterable<String> names, Entity entity) {
    StringBuilder text = new StringBuilder();
    names.forEach(name -> text.append(':').append(name));
    if (entity.size() > 0) {
      text.append(text.isEmpty() ? "" : " ").append(text(entity.asMap()));
    }
    return text.toString();
  }

  private static String path(Path path) {
    StringBuilder text = new StringBuilder(text(path.start()));
    for (Path.Segment step : path) {
      boolean forwards = step.relationship().startNodeElementId().equals(step.start().elementId());
      text.append(forwards ? "-" : "<-")
          .append(text(step.relationship()))
          .append(forwards ? "->" : "-")
          .append(text(step.end()));
    }
    return text.toString();
  }
}
