package keystone.monitor.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import keystone.cypher.function.Conversions;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.value.Point;
import keystone.query.result.ResultNode;
import keystone.query.result.ResultPath;
import keystone.query.result.ResultRelationship;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows as the Query API does.
 *
 * @param typed whether each value is an object that names its type
 */
record JsonWriter(JsonGenerator out, boolean typed) {
  /** A generator that writes to memory fails for nothing else. */
  static KeystoneException tooDeep() {
    return new KeystoneException(ErrorCode.LIMIT_EXCEEDED, "A query or value nests too deeply");
  }

  void writeRow(@Nullable Object[] row) {
    try {
      writeList(Arrays.asList(row));
    } catch (IOException _) {
      throw tooDeep();
    }
  }

  private void write(@Nullable Object value) throws IOException {
    if (typed) {
      out.writeStartObject();
      out.writeStringField("$type", typeOf(value));
      out.writeFieldName("_value");
    }
    switch (value) {
      case null -> out.writeNull();
      case Boolean truth -> out.writeBoolean(truth);
      case Long number when !typed -> out.writeNumber(number);
      case Double number when !typed -> out.writeNumber(number);
      case ZonedDateTime time when !typed ->
          out.writeString(Conversions.toText(time.withFixedOffsetZone()));
      case Point point -> out.writeString(PointText.of(point));
      case byte[] bytes -> out.writeBinary(bytes);
      case List<?> list -> writeList(list);
      case Map<?, ?> map -> writeMap(map);
      case ResultNode node -> writeNode(node);
      case ResultRelationship edge -> writeRelationship(edge);
      case ResultPath path -> writePath(path);
      default -> out.writeString(Conversions.toText(value));
    }
    if (typed) {
      out.writeEndObject();
    }
  }

  private static String typeOf(@Nullable Object value) {
    return switch (value) {
      case null -> "Null";
      case Boolean _ -> "Boolean";
      case Long _ -> "Integer";
      case Double _ -> "Float";
      case String _ -> "String";
      case byte[] _ -> "Base64";
      case List<?> _ -> "List";
      case Map<?, ?> _ -> "Map";
      case ResultNode _ -> "Node";
      case ResultRelationship _ -> "Relationship";
      case ResultPath _ -> "Path";
      case Point _ -> "Point";
      case LocalDate _ -> "Date";
      case OffsetTime _ -> "Time";
      case LocalTime _ -> "LocalTime";
      case LocalDateTime _ -> "LocalDateTime";
      case ZonedDateTime time ->
          time.getZone() instanceof ZoneOffset ? "OffsetDateTime" : "ZonedDateTime";
      default -> "Duration";
    };
  }

  private void writeList(List<?> list) throws IOException {
    out.writeStartArray();
    for (Object item : list) {
      write(item);
    }
    out.writeEndArray();
  }

  private void writeMap(Map<?, ?> map) throws IOException {
    out.writeStartObject();
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      out.writeFieldName((String) entry.getKey());
      write(entry.getValue());
    }
    out.writeEndObject();
  }

  private void writeNode(ResultNode node) throws IOException {
    startElement(node.elementId());
    out.writeFieldName(typed ? "_labels" : "labels");
    out.writeArray(node.labels().toArray(String[]::new), 0, node.labels().size());
    endElement(node.properties());
  }

  private void writeRelationship(ResultRelationship edge) throws IOException {
    startElement(edge.elementId());
    out.writeStringField(
        typed ? "_start_node_element_id" : "startNodeElementId", edge.startElementId());
    out.writeStringField(typed ? "_end_node_element_id" : "endNodeElementId", edge.endElementId());
    out.writeStringField(typed ? "_type" : "type", edge.type());
    endElement(edge.properties());
  }

  private void startElement(String id) throws IOException {
    out.writeStartObject();
    out.writeStringField(typed ? "_element_id" : "elementId", id);
  }

  private void endElement(Map<String, Object> properties) throws IOException {
    out.writeFieldName(typed ? "_properties" : "properties");
    writeMap(properties);
    out.writeEndObject();
  }

  private void writePath(ResultPath path) throws IOException {
    out.writeStartArray();
    write(path.nodes().getFirst());
    for (int step = 0; step < path.relationships().size(); step++) {
      write(path.relationships().get(step));
      write(path.nodes().get(step + 1));
    }
    out.writeEndArray();
  }
}
