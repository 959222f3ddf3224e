package keystone.query.graph;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.read.ReadSpec;
import org.jspecify.annotations.Nullable;

/** One transaction's changes to one vertex and the edge halves that it stores, in order. */
final class VertexChanges {
  private static final int NOWHERE = -1;

  private final VertexId vertex;
  // An entry is null where an edge was added and then deleted.
  private final List<@Nullable Change> changes = new ArrayList<>(2);
  // The put or patch that a further property write merges into.
  private int rowAt = NOWHERE;
  // Made on the first change of an existing edge, since most transactions only add edges.
  private @Nullable Map<Half, Integer> halfAt;
  private @Nullable Set<Change> holds;

  private record Half(long edgeId, Direction direction) {
    static Half of(Change.EdgeChange change) {
      return new Half(change.edgeId(), change.direction());
    }
  }

  VertexChanges(VertexId vertex) {
    this.vertex = vertex;
  }

  void put(PropertyMap properties) {
    setRow(new Change.PutVertex(vertex, properties));
  }

  void patch(PropertyMap patch) {
    setRow(
        switch (rowAt == NOWHERE ? null : changes.get(rowAt)) {
          case Change.PutVertex put ->
              new Change.PutVertex(vertex, put.properties().patched(patch));
          case Change.PatchVertex earlier ->
              new Change.PatchVertex(vertex, earlier.patch().then(patch), false);
          case null, default -> new Change.PatchVertex(vertex, patch, false);
        });
  }

  void delete() {
    changes.add(new Change.DeleteVertex(vertex));
    rowAt = NOWHERE;
  }

  void edge(Change.EdgeChange change) {
    if (halfAt == null && change instanceof Change.AddEdge) {
      changes.add(change);
      return;
    }
    Integer at = halves().putIfAbsent(Half.of(change), changes.size());
    if (at == null) {
      changes.add(change);
    } else if (!(changes.get(at) instanceof Change.AddEdge added)) {
      changes.set(at, change);
    } else if (change instanceof Change.ReplaceEdge replaced) {
      changes.set(
          at,
          new Change.AddEdge(
              vertex,
              added.direction(),
              added.type(),
              added.far(),
              added.edgeId(),
              replaced.properties()));
    } else {
      changes.set(at, null);
    }
  }

  void hold(Change hold) {
    if (holds == null) {
      holds = new HashSet<>();
    }
    if (holds.add(hold)) {
      changes.add(hold);
    }
  }

  /** Whether they conflict with a concurrent creation or deletion of the vertex. */
  boolean holdExistence() {
    for (Change change : changes) {
      if (change != null && !isHold(change)) {
        return true;
      }
    }
    return false;
  }

  /** Whether they only hold, or delete the vertex that they created. */
  boolean cancelOut() {
    List<Change> writes =
        changes.stream().filter(Objects::nonNull).filter(change -> !isHold(change)).toList();
    return writes.isEmpty()
        || (writes.getFirst() instanceof Change.PutVertex
            && writes.getLast() instanceof Change.DeleteVertex);
  }

  private static boolean isHold(Change change) {
    return change instanceof Change.HoldPair || change instanceof Change.HoldName;
  }

  boolean haveAdded(long outgoingEdge) {
    Integer at = halves().get(new Half(outgoingEdge, Direction.OUT));
    return at != null && changes.get(at) instanceof Change.AddEdge;
  }

  boolean onlyCreate() {
    return changes.size() == 1 && changes.getFirst() instanceof Change.PutVertex;
  }

  void addAllTo(List<Change> out, boolean sharedPatches) {
    for (Change change : changes) {
      if (sharedPatches && change instanceof Change.PatchVertex patch) {
        out.add(new Change.PatchVertex(vertex, patch.patch(), true));
      } else if (change != null) {
        out.add(change);
      }
    }
  }

  void addVisibleTo(List<Change> out, ReadSpec spec) {
    for (Change change : changes) {
      if (change != null && isVisible(change, spec)) {
        out.add(change);
      }
    }
  }

  private static boolean isVisible(Change change, ReadSpec spec) {
    return switch (change) {
      case Change.PutVertex _, Change.PatchVertex _, Change.DeleteVertex _ -> true;
      case Change.EdgeChange edge ->
          spec instanceof ReadSpec.Expand
              || (spec instanceof ReadSpec.EdgeScan scan
                  && (edge.type() == scan.type() || scan.type() == ReadSpec.ANY_LABEL)
                  && edge.direction() == scan.halves().direction());
      default -> false;
    };
  }

  private void setRow(Change row) {
    if (rowAt == NOWHERE) {
      rowAt = changes.size();
      changes.add(row);
    } else {
      changes.set(rowAt, row);
    }
  }

  private Map<Half, Integer> halves() {
    if (halfAt == null) {
      halfAt = new HashMap<>();
      for (int at = 0; at < changes.size(); at++) {
        if (changes.get(at) instanceof Change.EdgeChange edge) {
          halfAt.put(Half.of(edge), at);
        }
      }
    }
    return halfAt;
  }
}
