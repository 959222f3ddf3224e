package keystone.store.testing;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;

/** What a partition should hold at one version, in plain maps. */
public final class ModelGraph {
  public final Map<VertexId, PropertyMap> vertices = new LinkedHashMap<>();
  private final Map<HalfId, Change.AddEdge> halves = new LinkedHashMap<>();

  private record HalfId(VertexId vertex, Direction direction, long edgeId) {
    HalfId(Change.EdgeChange edge) {
      this(edge.vertex(), edge.direction(), edge.edgeId());
    }
  }

  public ModelGraph copy() {
    ModelGraph copy = new ModelGraph();
    copy.vertices.putAll(vertices);
    copy.halves.putAll(halves);
    return copy;
  }

  public List<Change.AddEdge> halves() {
    return new ArrayList<>(halves.values());
  }

  public List<Change.AddEdge> halvesOf(VertexId vertex) {
    return halves.values().stream().filter(half -> half.vertex().equals(vertex)).toList();
  }

  public void apply(Change change) {
    switch (change) {
      case Change.PutVertex put -> vertices.put(put.vertex(), put.properties());
      case Change.PatchVertex patch ->
          vertices.computeIfPresent(patch.vertex(), (_, row) -> row.patched(patch.patch()));
      case Change.DeleteVertex delete -> vertices.remove(delete.vertex());
      case Change.AddEdge add -> halves.put(new HalfId(add), add);
      case Change.ReplaceEdge edge ->
          apply(
              new Change.AddEdge(
                  edge.vertex(),
                  edge.direction(),
                  edge.type(),
                  edge.far(),
                  edge.edgeId(),
                  edge.properties()));
      case Change.DeleteEdge delete -> halves.remove(new HalfId(delete));
      case Change.HoldPair _, Change.HoldName _, Change.AttachSegment _, Change.Capture _ -> {}
    }
  }
}
