package keystone.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Release 0.2.0 could log an edge whose type had no token. */
final class NamelessTypeTest {
  @ParameterizedTest
  @EnumSource(Direction.class)
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void itsFlushFailsInPlaceOfLoopingOrStoringSomethingElse(Direction direction) {
    TestStore store = new TestStore(StoreSettings.defaults());
    VertexId vertex = VertexId.of(1, 1);
    store.commit(
        List.of(
            new Change.PutVertex(vertex, PropertyMap.EMPTY),
            new Change.AddEdge(vertex, direction, Catalog.UNKNOWN, vertex, 7, PropertyMap.EMPTY)));
    assertThatThrownBy(store::flush).hasStackTraceContaining("an edge whose type has no name");
  }
}
