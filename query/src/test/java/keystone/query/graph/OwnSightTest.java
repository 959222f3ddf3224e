package keystone.query.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import org.junit.jupiter.api.Test;

final class OwnSightTest {
  @Test
  void aReadShowsOnlyWhatWasSetBeforeItBegan() {
    VertexId vertex = VertexId.of(1, 1);
    ReadSpec fetch = new ReadSpec.Fetch(List.of(), Projection.VERTICES);
    WriteSet writes = new WriteSet();
    writes.beginStatement(_ -> false);
    writes.patchVertex(vertex, PropertyMap.EMPTY.with(3, 1L));
    writes.noteValue(vertex, 3);
    OwnSight.Values atRead = writes.ownValuesIn(fetch, VertexColumn.of(vertex));
    writes.noteValue(vertex, 2);
    writes.noteValue(vertex, 3);

    assertThat(atRead.of(vertex)).containsExactly(3);
    assertThat(writes.ownValuesIn(fetch, VertexColumn.of(vertex)).of(vertex)).containsExactly(2, 3);
  }
}
