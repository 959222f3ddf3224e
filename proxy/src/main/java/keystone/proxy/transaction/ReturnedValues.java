package keystone.proxy.transaction;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keystone.query.result.ResultNode;
import keystone.query.result.ResultPath;
import keystone.query.result.ResultRelationship;
import org.jspecify.annotations.Nullable;

/** Compares values as a client sees them. Java compares the byte arrays in one by identity. */
final class ReturnedValues {
  private ReturnedValues() {}

  static boolean same(@Nullable Object one, @Nullable Object other) {
    return switch (one) {
      case List<?> a when other instanceof List<?> b -> sameItems(a, b);
      case Map<?, ?> a when other instanceof Map<?, ?> b ->
          a.keySet().equals(b.keySet())
              && a.keySet().stream().allMatch(key -> same(a.get(key), b.get(key)));
      case ResultNode a when other instanceof ResultNode b ->
          a.elementId().equals(b.elementId())
              && a.labels().equals(b.labels())
              && same(a.properties(), b.properties());
      case ResultRelationship a when other instanceof ResultRelationship b ->
          identity(a).equals(identity(b)) && same(a.properties(), b.properties());
      case ResultPath a when other instanceof ResultPath b ->
          same(a.nodes(), b.nodes()) && same(a.relationships(), b.relationships());
      case null, default -> Objects.deepEquals(one, other);
    };
  }

  private static List<String> identity(ResultRelationship edge) {
    return List.of(edge.elementId(), edge.type(), edge.startElementId(), edge.endElementId());
  }

  private static boolean sameItems(List<?> one, List<?> other) {
    Iterator<?> others = other.iterator();
    return one.size() == other.size() && one.stream().allMatch(item -> same(item, others.next()));
  }
}
