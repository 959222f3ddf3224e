package keystone.query.graph;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import org.junit.jupiter.api.Test;

final class OwnSightTest {
  @Test
  void aReadShowsOnlyWhatWasSetBeforeItBegan() {
    VertexId vertex = VertexId.of(1, 1);
    OwnSight sight = new OwnSight();
    sight.noteSetting(vertex, 3);
    long atRead = sight.settings();
    sight.noteSetting(vertex, 2);
    sight.noteSetting(vertex, 3);

    assertThat(sight.setIn(VertexColumn.of(vertex), 0, atRead)).containsExactly(3);
    assertThat(sight.setIn(VertexColumn.of(vertex), 0, sight.settings())).containsExactly(2, 3);
  }
}
