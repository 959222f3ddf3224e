package keystone.cypher.function;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.model.VertexId;
import keystone.model.value.EdgeValue;
import keystone.model.value.PathValue;
import keystone.model.value.Point;
import org.jspecify.annotations.Nullable;

/** The JSON functions of {@code apoc.convert}. */
final class ApocJson {
  /** APOC takes names without quotes, single quotes, comments and NaN. */
  private static final JsonFactory LENIENT =
      new JsonFactoryBuilder(JsonValues.JSON)
          .enable(
              JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES,
              JsonReadFeature.ALLOW_SINGLE_QUOTES,
              JsonReadFeature.ALLOW_JAVA_COMMENTS,
              JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();

  private final Apoc call;
  private final JsonGenerator out;

  private ApocJson(Apoc call, JsonGenerator out) {
    this.call = call;
    this.out = out;
  }

  static @Nullable Object apply(Apoc call) {
    try {
      return call.function == ScalarFunction.CONVERT_TO_JSON
          ? text(call)
          : call.optional(0, String.class, "").isEmpty() ? null : parsed(call);
    } catch (IOException | IllegalArgumentException e) {
      throw call.failure(e.getMessage());
    }
  }

  private static @Nullable Object parsed(Apoc call) {
    Object value = JsonValues.read(LENIENT, new StringReader(call.text(0)), call.growth::add);
    Class<?> wanted =
        call.function == ScalarFunction.CONVERT_FROM_JSON_MAP ? Map.class : List.class;
    return value == null ? null : call.as(wanted, value);
  }

  private static String text(Apoc call) throws IOException {
    StringWriter text =
        new StringWriter() {
          @Override
          public void write(char[] chars, int from, int count) {
            ApocText.grow(call, getBuffer().length(), count);
            super.write(chars, from, count);
          }
        };
    try (JsonGenerator out = JsonValues.JSON.createGenerator(text)) {
      new ApocJson(call, out).write(call.value(0));
    }
    return text.toString();
  }

  private void write(@Nullable Object value) throws IOException {
    switch (value) {
      case null -> out.writeNull();
      case Boolean truth -> out.writeBoolean(truth);
      case Long number -> out.writeNumber(number);
      case Double number -> out.writeNumber(number);
      case byte[] bytes -> out.writeBinary(bytes);
      case List<?> list -> {
        out.writeStartArray();
        for (Object item : list) {
          write(item);
        }
        out.writeEndArray();
      }
      case Map<?, ?> map -> {
        out.writeStartObject();
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          out.writeFieldName((String) entry.getKey());
          write(entry.getValue());
        }
        out.writeEndObject();
      }
      case Point point -> write(fieldsOf(point));
      case VertexId vertex ->
          writeElement(
              vertex,
              call.environment.idOf(vertex),
              "node",
              List.of(Map.entry("labels", call.environment.labels(vertex))));
      case EdgeValue edge ->
          writeElement(
              edge,
              edge.id(),
              "relationship",
              List.of(
                  Map.entry("label", call.environment.typeName(edge.type())),
                  Map.entry("start", edge.start()),
                  Map.entry("end", edge.end())));
      case PathValue path ->
          write(
              IntStream.rangeClosed(0, 2 * path.edges().size())
                  .<Object>mapToObj(
                      at -> at % 2 == 0 ? path.vertices().get(at / 2) : path.edges().get(at / 2))
                  .toList());
      default -> out.writeString(value.toString());
    }
  }

  private static Map<String, @Nullable Object> fieldsOf(Point point) {
    boolean geographic = point.crs().isGeographic();
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("crs", point.crs().toString());
    fields.put(geographic ? "latitude" : "x", geographic ? point.y() : point.x());
    fields.put(geographic ? "longitude" : "y", geographic ? point.x() : point.y());
    fields.put(geographic ? "height" : "z", point.crs().hasZ() ? point.z() : null);
    return fields;
  }

  /** An element without labels or properties has no such field. */
  private void writeElement(
      Object element, long id, String type, List<Map.Entry<String, Object>> own)
      throws IOException {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("id", Long.toString(id));
    fields.put("type", type);
    own.forEach(field -> fields.put(field.getKey(), field.getValue()));
    fields.put("properties", call.mapOf(element));
    fields.values().removeAll(List.of(List.of(), Map.of()));
    write(fields);
  }
}
