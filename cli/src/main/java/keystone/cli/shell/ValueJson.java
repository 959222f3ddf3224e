package keystone.cli.shell;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.Record;
import org.neo4j.driver.types.Entity;
import org.neo4j.driver.types.Node;
import org.neo4j.driver.types.Path;
import org.neo4j.driver.types.Point;
import org.neo4j.driver.types.Relationship;

/** Rows as JSON. Temporal values become ISO 8601 text, and byte arrays Base64. */
final class ValueJson {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private ValueJson() {}

  static String of(Record row) {
    ObjectNode object = NODES.objectNode();
    row.fields().forEach(field -> object.set(field.key(), json(field.value().asObject())));
    return object.toString();
  }

  private static JsonNode json(@Nullable Object value) {
    return switch (value) {
      case null -> NODES.nullNode();
      case Boolean truth -> NODES.booleanNode(truth);
      case Long number -> NODES.numberNode(number);
      case Double number -> NODES.numberNode(number);
      case byte[] bytes -> NODES.binaryNode(bytes);
      case Node node -> entity(node).set("labels", json(node.labels()));
      case Relationship edge ->
          entity(edge)
              .put("type", edge.type())
              .put("start", edge.startNodeElementId())
              .put("end", edge.endNodeElementId());
      case Path path -> json(Map.of("nodes", path.nodes(), "relationships", path.relationships()));
      case Point point -> json(ValueText.fieldsOf(point));
      case Iterable<?> items -> {
        ArrayNode array = NODES.arrayNode();
        items.forEach(item -> array.add(json(item)));
        yield array;
      }
      case Map<?, ?> map -> {
        ObjectNode object = NODES.objectNode();
        new TreeMap<>(map).forEach((key, item) -> object.set((String) key, json(item)));
        yield object;
      }
      default -> NODES.textNode(value.toString());
    };
  }

  private static ObjectNode entity(Entity entity) {
    return NODES
        .objectNode()
        .put("elementId", entity.elementId())
        .set("properties", json(entity.asMap()));
  }
}
