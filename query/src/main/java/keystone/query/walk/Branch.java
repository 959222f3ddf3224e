package keystone.query.walk;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import keystone.model.VertexId;
import keystone.model.value.EdgeValue;
import keystone.model.value.PathValue;
import org.jspecify.annotations.Nullable;

/** A path that a walk has reached. It shares all but its last step with its parent. */
public record Branch(@Nullable Branch parent, @Nullable EdgeValue edge, VertexId end, int depth) {

  Branch along(EdgeValue next) {
    return new Branch(this, next, next.start().equals(end) ? next.end() : next.start(), depth + 1);
  }

  /** Whether it or any shorter part of it passes. */
  boolean anyPart(Predicate<Branch> test) {
    for (Branch part = this; part != null; part = part.parent) {
      if (test.test(part)) {
        return true;
      }
    }
    return false;
  }

  public PathValue path() {
    List<VertexId> vertices = new ArrayList<>(depth + 1);
    List<EdgeValue> edges = new ArrayList<>(depth);
    for (Branch part = this; part != null; part = part.parent) {
      vertices.add(part.end);
      if (part.edge != null) {
        edges.add(part.edge);
      }
    }
    Collections.reverse(vertices);
    Collections.reverse(edges);
    return new PathValue(vertices, edges);
  }
}
