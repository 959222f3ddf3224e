package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.model.catalog.ConstraintType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import is held to constraints of existence and type, and to those on edges. */
class ConstrainedImportTest extends ImportFixture {
  @Test
  void aVertexWithoutARequiredValueIsNamed() throws IOException {
    cluster.declare(new ConstraintType(ConstraintType.Kind.EXISTENCE, false, List.of()), "A", "n");
    nodes("A=" + file("a.csv", "id,n\n1,5\n2,\n"));
    assertRefusal().contains("line 3, column n", "is missing");
  }

  @Test
  void anEdgeWithAValueOfAnotherTypeIsNamed() throws IOException {
    cluster.declare(
        new ConstraintType(ConstraintType.Kind.TYPE, true, List.of("INTEGER")), "T", "ref");
    nodes("A=" + file("a.csv", "id\n1\n"));
    edges("T:A:A=" + file("t.csv", "from,to,ref\n1,1,x\n"));
    assertRefusal().contains("line 2, column ref", "STRING, and not INTEGER");
  }

  @ParameterizedTest
  @CsvSource({"INTEGER, '', 5, 1", "FLOAT, 5, 5.5, 1", "FLOAT, 5, 5.5, 2"})
  void rowsAreJudgedByTheTypeOfTheirWholeColumn(
      String required, String early, String late, int processes) throws IOException {
    cluster.declare(
        new ConstraintType(ConstraintType.Kind.TYPE, false, List.of(required)), "A", "n");
    parts = processes;
    String rows =
        IntStream.range(0, 60_000)
            .mapToObj(id -> id + "," + (id < 50_000 ? early : late) + "\n")
            .collect(Collectors.joining());
    nodes("A=" + file("a.csv", "id,n\n" + rows));
    assertThat(load().vertices()).isEqualTo(60_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void edgesAreUniqueInTheFilesAndTheClusterUnlessTheyAreSkipped(int processes) throws IOException {
    cluster.declare(new ConstraintType(ConstraintType.Kind.UNIQUE, true, List.of()), "T", "ref");
    parts = processes;
    skipDangling = true;
    nodes("A=" + file("a.csv", "id\n1\n2\n"));
    edges("T:A:A=" + file("t.csv", "from,to,ref\n1,2,a\n1,2,b\n1,9,b\n9,1,c\n2,1,\n"));
    load();
    assertThat(cluster.entryCount()).isEqualTo(2);

    parts = 1;
    edges("T:A:A=" + file("u.csv", "from,to,ref\n2,2,a\n1,1,c\n2,1,c\n"));
    assertRefusal().contains("line 2, column ref", "already in the cluster", "line 4, column ref");
    assertThat(cluster.entryCount()).isEqualTo(2);
  }
}
