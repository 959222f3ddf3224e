package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import keystone.model.catalog.LabelMarks;
import org.junit.jupiter.api.Test;

/** An imported vertex must be told from an earlier one with its key, as a created one is. */
class StampedImportTest extends ImportFixture {
  @Test
  void keyedVerticesGetAStampOnceItHasAName() throws IOException {
    nodes("P=" + file("first.csv", "id\n1\n"));
    load();
    nameTheStamp();
    nodes("P=" + file("second.csv", "id\n2\n"));
    load();

    assertThat(cluster.graph())
        .hasSize(2)
        .filteredOn(vertex -> vertex.contains(LabelMarks.CREATION_STAMP))
        .hasSize(1);
  }

  @Test
  void soDoThoseThatWereReadBeforeItHadOne() throws IOException {
    cluster.beforeFence = this::nameTheStamp;
    nodes("P=" + file("people.csv", "id\n1\n"));
    load();
    assertThat(cluster.graph()).singleElement().asString().contains(LabelMarks.CREATION_STAMP);
  }

  private void nameTheStamp() {
    cluster.defineNames(List.of(), List.of(), List.of(LabelMarks.CREATION_STAMP));
  }
}
