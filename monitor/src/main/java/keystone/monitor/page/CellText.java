package keystone.monitor.page;

import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import keystone.model.Strings;
import keystone.query.result.ResultNode;
import keystone.query.result.ResultPath;
import keystone.query.result.ResultRelationship;
import org.jspecify.annotations.Nullable;

/** A value as Cypher would write it, up to the length that a table's cell can show. */
final class CellText {
  static final int MAX_CHARS = 1000;

  private final StringBuilder out = new StringBuilder();

  private CellText() {}

  /** A text by itself has no quotes. One that was shortened ends in an ellipsis. */
  static String of(@Nullable Object value) {
    CellText cell = new CellText();
    if (value instanceof String text) {
      cell.append(text);
    } else {
      cell.write(value);
    }
    return cell.isFull() ? Strings.cut(cell.out, MAX_CHARS) + "…" : cell.out.toString();
  }

  private void write(@Nullable Object value) {
    switch (value) {
      case String text -> append("'").append(text).append("'");
      case byte[] bytes ->
          append("0x")
              .append(HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, MAX_CHARS)));
      case ResultNode node -> entity("(", String.join(":", node.labels()), node.properties(), ")");
      case ResultRelationship edge -> entity("[", edge.type(), edge.properties(), "]");
      case ResultPath path -> path(path);
      case Iterable<?> items -> sequence("[", items, "]");
      case Map<?, ?> map -> sequence("{", new TreeMap<>(map).entrySet(), "}");
      case Map.Entry<?, ?> entry -> append(entry.getKey() + ": ").write(entry.getValue());
      case null, default -> append(String.valueOf(value));
    }
  }

  private void sequence(String open, Iterable<?> items, String close) {
    append(open);
    String separator = "";
    for (Object item : items) {
      if (isFull()) {
        return;
      }
      append(separator).write(item);
      separator = ", ";
    }
    append(close);
  }

  private void entity(String open, String name, Map<String, Object> properties, String close) {
    append(open).append(name.isEmpty() ? "" : ":" + name);
    if (!properties.isEmpty()) {
      append(name.isEmpty() ? "" : " ").write(properties);
    }
    append(close);
  }

  private void path(ResultPath path) {
    write(path.nodes().getFirst());
    for (int step = 0; step < path.relationships().size() && !isFull(); step++) {
      ResultRelationship edge = path.relationships().get(step);
      boolean forwards = edge.startElementId().equals(path.nodes().get(step).elementId());
      append(forwards ? "-" : "<-").write(edge);
      append(forwards ? "->" : "-").write(path.nodes().get(step + 1));
    }
  }

  private CellText append(String text) {
    out.append(text, 0, Math.min(text.length(), MAX_CHARS + 1 - out.length()));
    return this;
  }

  private boolean isFull() {
    return out.length() > MAX_CHARS;
  }
}
