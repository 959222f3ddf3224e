package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.bulk.cell.EncodedValues;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Unique;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import makes the entries of unique constraints (U7). */
class UniqueImportTest extends ImportFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void entriesAreMadeFencedAndCheckedHoweverManyProcessesShareTheRows(int processes)
      throws IOException {
    parts = processes;
    cluster.declareUnique("P", "mail");
    cluster.declareUnique("P", "id", "bank");
    String rows =
        IntStream.range(0, 3_000)
            .mapToObj(i -> i + ",m" + i + "," + (i % 2 == 0 ? "b" : "") + "\n")
            .collect(Collectors.joining());
    nodes("P=" + file("first.csv", "id,mail,bank\n" + rows));
    assertThat(load().vertices()).isEqualTo(3_000);
    assertThat(cluster.entryCount()).isEqualTo(4_500);
    assertThat(cluster.fencedLabels)
        .contains(Unique.FIRST_ENTRY_LABEL, Unique.FIRST_ENTRY_LABEL + 1);

    nodes("P=" + file("second.csv", "id,mail\n-1,new\n-2,m7\n-3,new\n"));
    assertThatThrownBy(this::load).hasStackTraceContaining("Repeats: 2");
    assertThat(cluster.graph()).hasSize(3_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aUniqueConstraintDoesInPlaceOfAKey(int processes) throws IOException {
    parts = processes;
    cluster.declareUnique("P", "id");
    nodes("P=" + file("first.csv", "id,name\n1,a\n2,b\n,guest\n"));
    load();
    nodes("P=" + file("second.csv", "id,name\n3,c\n"));
    edges("E:P:P=" + file("mixed.csv", "from,to,n\n1,3,13\n"));
    load();
    edges("E:P:P=" + file("stored.csv", "from,to,n\n3,2,32\n"));
    load();

    assertThat(cluster.catalog().keys()).isEmpty();
    assertThat(cluster.entryCount()).isEqualTo(3);
    assertThat(cluster.graph()).contains("P(){id=1, name='a'}", "P(){name='guest'}");
    assertThat(cluster.endsOfEdges("id")).containsExactlyInAnyOrder("1->3", "3->2");

    nodes("P=" + file("again.csv", "id,name\n2,x\n"));
    assertRefusal().contains("is already in the cluster");
    edges("E:P:P=" + file("dangling.csv", "from,to\n1,4\n"));
    assertRefusal().contains("there is no 4");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void endsAreFoundByAnyUniqueProperty(int processes) throws IOException {
    parts = processes;
    cluster.declareUnique("P", "mail");
    nodes("P=" + file("first.csv", "id,mail\n1,a@x\n2,b@x\n"));
    load();
    nodes("P=" + file("second.csv", "id,mail\n3,c@x\n"));
    edges("E:P@mail:P@mail=" + file("mails.csv", "from,to\na@x,c@x\n"));
    edges("E:P@mail.payer:P@id.payee=" + file("mixed.csv", "payer,payee\nb@x,3\n"));
    edges("E=" + file("admin.csv", ":START_ID(P),:END_ID(P@mail)\n3,b@x\n"));
    load();

    assertThat(cluster.graph())
        .contains("P(id=1)-E->P(id=3)", "P(id=2)-E->P(id=3)", "P(id=3)-E->P(id=2)");
    edges("E:P@name:P=" + file("other.csv", "from,to\na,1\n"));
    assertRefusal().contains("such a unique constraint");
  }

  @Test
  void anEndThatCouldBeEitherOfTwoValuesIsRefused() throws IOException {
    cluster.declareUnique("P", "code");
    nodes("P=" + file("codes.csv", "id,code:long,code:string\n1,7,\n2,,7\n"));
    load();
    edges("E:P@code:P=" + file("edges.csv", "from,to\n7,1\n"));
    assertRefusal().contains("the number or the text");
  }

  @Test
  void aListRepeatsAByteArrayThatEqualsIt() throws IOException {
    cluster.declareUnique("P", "code");
    String bytes = EncodedValues.encode(new byte[] {1, 3});
    nodes("P=" + file("first.csv", "id,code:encoded\n1," + bytes + "\n"));
    load();
    assertThat(cluster.entryCount()).isEqualTo(1);

    String list = EncodedValues.encode(List.of(1L, 3L));
    nodes("P=" + file("second.csv", "id,code:encoded\n2," + list + "\n"));
    assertThatThrownBy(this::load).hasStackTraceContaining("is already in the cluster");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aConstraintThatComesWhileTheFilesAreReadHoldsForThem(int processes) throws IOException {
    parts = processes;
    beforeFirstFence(() -> cluster.declareUnique("P", "mail"));
    nodes("P=" + file("people.csv", "id,mail\n1,a\n"));
    load();
    assertThat(cluster.entryCount()).isEqualTo(1);

    beforeFirstFence(() -> cluster.declareUnique("Q", "mail"));
    nodes("Q=" + file("twins.csv", "id,mail\n1,a\n2,a\n"));
    assertRefusal().contains("Repeats: 1");
  }

  @Test
  void aSchemaThatNeverRestsFailsIt() throws IOException {
    cluster.beforeFence = () -> cluster.declareUnique("P", "mail");
    nodes("P=" + file("people.csv", "id,mail\n1,a\n"));
    assertRefusal().contains("each of 5 readings", "created or dropped");
  }

  @ParameterizedTest
  @CsvSource({"UNIQUE, false, 1", "UNIQUE, true, 3", "EXISTENCE, false, 3", "EXISTENCE, true, 1"})
  void anUnfinishedConstraintRefusesRowsOnlyIfItComesToHold(
      ConstraintType.Kind kind, boolean onEdges, int processes) throws IOException {
    parts = processes;
    for (Unique.State outcome : List.of(Unique.State.READY, Unique.State.DROPPING)) {
      cluster = new MemoryCluster();
      cluster.declare(new ConstraintType(kind, onEdges, List.of()), onEdges ? "T" : "P", "n");
      cluster.moveConstraintsTo(Unique.State.BUILDING);
      onNote =
          note -> {
            if (note.contains("unfinished")) {
              assertThat(cluster.fenced).as("a fence, which stops the build").isFalse();
              cluster.moveConstraintsTo(outcome);
            }
          };
      nodes("P=" + file("people.csv", "id,n\n1,7\n2,7\n3,\n"));
      edges("T:P:P=" + file("edges.csv", "from,to,n\n1,2,7\n2,3,7\n3,1,\n"));
      if (outcome == Unique.State.READY) {
        assertRefusal().contains("column n");
      } else {
        load();
        assertThat(cluster.graph()).hasSize(6);
        assertThat(cluster.entryCount()).isZero();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"P, 1, true", "P, 3, true", "T, 1, true", "Other, 1, false"})
  void itWaitsForItsOwnConstraintsThatLackEntriesAfterARebuild(
      String subject, int processes, boolean waits) throws IOException {
    parts = processes;
    cluster.declare(
        new ConstraintType(ConstraintType.Kind.UNIQUE, subject.equals("T"), List.of()),
        subject,
        "n");
    cluster.moveConstraintsTo(Unique.State.RESTORING);
    onNote =
        note -> {
          if (note.contains("built again")) {
            assertThat(cluster.fenced).as("a fence, which stops the build").isFalse();
            cluster.moveConstraintsTo(Unique.State.READY);
          }
        };
    nodes("P=" + file("people.csv", "id,n\n1,7\n2,8\n"));
    edges("T:P:P=" + file("edges.csv", "from,to,n\n1,2,7\n"));

    load();

    assertThat(cluster.catalog().uniques().getFirst().isReady()).isEqualTo(waits);
    assertThat(cluster.graph()).hasSize(3);
  }

  @Test
  void itWaitsForTheCheckOfAnInheritedConstraint() throws IOException {
    cluster.declare(ConstraintType.UNIQUE_VERTICES, "P", "n");
    cluster.leaveConstraintsUnchecked();
    onNote =
        note -> {
          if (note.contains("or checked")) {
            cluster.moveConstraintsTo(Unique.State.READY);
          }
        };
    nodes("P=" + file("people.csv", "id,n\n1,7\n2,8\n"));

    load();

    assertThat(cluster.catalog().uniques().getFirst().isComplete()).isTrue();
  }
}
