package keystone.proxy.packstream;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import keystone.query.result.ResultNode;
import keystone.query.result.ResultPath;
import keystone.query.result.ResultRelationship;

/** Bolt's structures for nodes, relationships and paths. They are only ever sent to clients. */
final class GraphStructures {
  private static final int NODE = 'N';
  private static final int RELATIONSHIP = 'R';
  private static final int UNBOUND_RELATIONSHIP = 'r';
  private static final int PATH = 'P';

  private GraphStructures() {}

  static void write(PackStreamWriter out, ResultNode node) {
    out.writeStructureHeader(NODE, hasElementIds(out) ? 4 : 3);
    out.writeInteger(node.id());
    out.writeValue(node.labels());
    out.writeValue(node.properties());
    writeElementId(out, node.elementId());
  }

  static void write(PackStreamWriter out, ResultRelationship relationship) {
    out.writeStructureHeader(RELATIONSHIP, hasElementIds(out) ? 8 : 5);
    out.writeInteger(relationship.id());
    out.writeInteger(relationship.startId());
    out.writeInteger(relationship.endId());
    writeTypeAndContent(out, relationship);
    writeElementId(out, relationship.startElementId());
    writeElementId(out, relationship.endElementId());
  }

  /**
   * A path is its distinct nodes, its distinct relationships, and two numbers for each step: the
   * relationship's, from 1 and negative if it is walked backwards, and the next node's, from 0.
   */
  static void write(PackStreamWriter out, ResultPath path) {
    Map<String, Numbered<ResultNode>> nodes = number(path.nodes(), ResultNode::elementId);
    Map<String, Numbered<ResultRelationship>> relationships =
        number(path.relationships(), ResultRelationship::elementId);
    out.writeStructureHeader(PATH, 3);
    out.writeListHeader(nodes.size());
    nodes.values().forEach(node -> write(out, node.element()));
    out.writeListHeader(relationships.size());
    for (Numbered<ResultRelationship> relationship : relationships.values()) {
      out.writeStructureHeader(UNBOUND_RELATIONSHIP, hasElementIds(out) ? 4 : 3);
      out.writeInteger(relationship.element().id());
      writeTypeAndContent(out, relationship.element());
    }
    out.writeListHeader(2 * path.relationships().size());
    for (int step = 0; step < path.relationships().size(); step++) {
      ResultRelationship relationship = path.relationships().get(step);
      boolean forwards = relationship.startElementId().equals(path.nodes().get(step).elementId());
      long number = numberOf(relationships, relationship.elementId()) + 1;
      out.writeInteger(forwards ? number : -number);
      out.writeInteger(numberOf(nodes, path.nodes().get(step + 1).elementId()));
    }
  }

  private record Numbered<T>(int number, T element) {}

  private static <T> Map<String, Numbered<T>> number(List<T> elements, Function<T, String> id) {
    Map<String, Numbered<T>> distinct = new LinkedHashMap<>();
    for (T element : elements) {
      distinct.putIfAbsent(id.apply(element), new Numbered<>(distinct.size(), element));
    }
    return distinct;
  }

  private static <T> long numberOf(Map<String, Numbered<T>> distinct, String id) {
    return requireNonNull(distinct.get(id)).number();
  }

  private static void writeTypeAndContent(PackStreamWriter out, ResultRelationship relationship) {
    out.writeString(relationship.type());
    out.writeValue(relationship.properties());
    writeElementId(out, relationship.elementId());
  }

  private static void writeElementId(PackStreamWriter out, String id) {
    if (hasElementIds(out)) {
      out.writeString(id);
    }
  }

  private static boolean hasElementIds(PackStreamWriter out) {
    return out.dialect() == Dialect.BOLT_5;
  }
}
