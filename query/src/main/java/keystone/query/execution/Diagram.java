package keystone.query.execution;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.value.EdgeValue;
import org.jspecify.annotations.Nullable;

/**
 * Vertices and edges that a procedure has made up to draw with. The rest of the executor takes them
 * for deleted ones, so they match no pattern and cannot be written to.
 */
public final class Diagram {
  private final Execution execution;
  private final Map<VertexId, String> labels = new HashMap<>();
  private final Map<Object, Map<String, Object>> properties = new HashMap<>();

  Diagram(Execution execution) {
    this.execution = execution;
  }

  /** There is one for each label. No stored vertex without a label has a text as its key. */
  public VertexId vertex(String label, Map<String, Object> values) {
    VertexId vertex = VertexId.of(Catalog.UNLABELLED, label);
    labels.put(vertex, label);
    add(vertex, values);
    execution.entities().markGone(vertex);
    return vertex;
  }

  public EdgeValue edge(int type, VertexId start, VertexId end, Map<String, Object> values) {
    EdgeValue edge = new EdgeValue(-1L - properties.size(), type, start, end, PropertyMap.EMPTY);
    add(edge, values);
    execution.entities().markGone(edge);
    return edge;
  }

  /** Null unless the value is part of it. */
  public @Nullable Map<String, Object> propertiesOf(@Nullable Object value) {
    return value instanceof VertexId || value instanceof EdgeValue ? properties.get(value) : null;
  }

  List<String> labelsOf(VertexId vertex) {
    String label = labels.get(vertex);
    return label == null ? List.of() : List.of(label);
  }

  private void add(Object element, Map<String, Object> values) {
    execution.checkpoint();
    execution.memory().holdToEnd(List.of(element, values));
    properties.put(element, values);
  }
}
