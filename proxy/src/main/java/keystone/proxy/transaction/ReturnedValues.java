package keystone.proxy.transaction;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.query.result.ResultNode;
import keystone.query.result.ResultPath;
import keystone.query.result.ResultRelationship;
import org.jspecify.annotations.Nullable;

/** Compares values as a client sees them. Java compares the byte arrays in one by identity. */
final class ReturnedValues {
  private ReturnedValues() {}

  /** Something that is equal for two values exactly if they look the same. */
  static @Nullable Object key(@Nullable Object value) {
    return switch (value) {
      case byte[] bytes -> ByteBuffer.wrap(bytes);
      case List<?> list -> list.stream().<@Nullable Object>map(ReturnedValues::key).toList();
      case Map<?, ?> map -> {
        Map<Object, @Nullable Object> keys = new HashMap<>();
        map.forEach((name, entry) -> keys.put(name, key(entry)));
        yield keys;
      }
      case ResultNode node ->
          key(List.of(ResultNode.class, node.elementId(), node.labels(), node.properties()));
      case ResultRelationship edge ->
          key(List.of(ResultRelationship.class, identity(edge), edge.properties()));
      case ResultPath path -> key(List.of(ResultPath.class, path.nodes(), path.relationships()));
      case null, default -> value;
    };
  }

  private static List<String> identity(ResultRelationship edge) {
    return List.of(edge.elementId(), edge.type(), edge.startElementId(), edge.endElementId());
  }
}
