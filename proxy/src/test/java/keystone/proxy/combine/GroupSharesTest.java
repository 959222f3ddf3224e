package keystone.proxy.combine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.change.UsedKeys;
import keystone.query.graph.WriteSet;
import org.junit.jupiter.api.Test;

final class GroupSharesTest {
  private static final VertexId BUSY = VertexId.of(1, 0);
  private static final Change ROW = new Change.PatchVertex(BUSY, PropertyMap.EMPTY, false);

  @Test
  void noEdgeFollowsAnotherStatementsWitness() {
    List<Layer> layers =
        List.of(
            layer(witness("a"), ROW),
            layer(witness("b"), ROW, edge(1)),
            layer(ROW, edge(2)),
            layer(witness("c"), ROW, edge(3)));

    assertThat(GroupShares.of(layers, List.of(ROW), 1).get(0))
        .containsExactly(ROW, edge(2), witness("b"), edge(1), witness("c"), edge(3), witness("a"));
  }

  private static Layer layer(Change... changes) {
    List<Change> all = List.of(changes);
    return new Layer(new WriteSet(), all, new TreeMap<>(Map.of(0, all)), new WriteSet(), null);
  }

  private static Change witness(String key) {
    return UsedKeys.witness(BUSY, VertexId.of(UsedKeys.LABEL, key), true);
  }

  private static Change edge(long id) {
    return new Change.AddEdge(BUSY, Direction.OUT, 0, VertexId.of(1, id), id, PropertyMap.EMPTY);
  }
}
