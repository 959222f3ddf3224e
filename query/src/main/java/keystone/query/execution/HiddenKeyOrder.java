package keystone.query.execution;

import java.util.Comparator;
import keystone.model.VertexId;
import keystone.model.value.ElementIds;
import keystone.query.graph.Visibility;

/**
 * The usual order of vertices, but that of their {@code id()} among those whose keys are hidden.
 */
record HiddenKeyOrder(Visibility visibility, long secret) implements Comparator<VertexId> {
  @Override
  public int compare(VertexId one, VertexId other) {
    int byId =
        one.label() != other.label() || visibility.showsKey(one.label())
            ? 0
            : Long.compare(ElementIds.hashedId(one, secret), ElementIds.hashedId(other, secret));
    return byId != 0 ? byId : one.compareTo(other);
  }
}
