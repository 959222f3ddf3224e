package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.bulk.cell.ScalarType;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.junit.jupiter.api.Test;

/** Keys, ends, and all or nothing. */
class ImporterTest extends ImportFixture {
  @Test
  void loadsPlainFilesWithParallelEdgesLoopsAndIdsThatRepeatAcrossLabels() throws IOException {
    nodes("Account.no=" + file("a.csv", "name,no\nAda,1\n,2\n"));
    nodes("Device=" + file("d.csv", "id\n1\n"));
    edges("PAID:Account:Account=" + file("p.csv", "from,to,sum\n1,2,5\n1,2,5\n2,2,\n"));
    edges("USED:Account.who:Device.what=" + file("u.csv", "what,who\n1,2\n"));
    assertThat(load())
        .extracting(ImportSummary::vertices, ImportSummary::edges)
        .containsExactly(3L, 4L);
    assertThat(cluster.graph())
        .containsExactlyInAnyOrder(
            "Account(no=1){name='Ada'}",
            "Account(no=2)",
            "Device(id=1)",
            "Account(no=1)-PAID->Account(no=2){sum=5}",
            "Account(no=1)-PAID->Account(no=2){sum=5}",
            "Account(no=2)-PAID->Account(no=2)",
            "Account(no=2)-USED->Device(id=1)");
  }

  @Test
  void aColumnNamedIdIsTheKeyWhereverItIs() throws IOException {
    assertThat(graphOf("name,ID\nAda,1\n")).containsExactly("A(ID=1){name='Ada'}");
  }

  @Test
  void readsNeo4jAdminHeadersWithOneIdSpaceForAllLabels() throws IOException {
    nodes(
        file("h.csv", "id:ID,year:int,tags:string[],:LABEL,x:IGNORE\n")
            + ","
            + file("n.csv", "1,1999,a;b,Movie,z\n2,,,Actor,z\n"));
    edges(file("e.csv", ":START_ID,role,:END_ID,:TYPE\n2,007,1,ACTED_IN\n"));
    load();
    assertThat(cluster.graph())
        .containsExactlyInAnyOrder(
            "Movie(id='1'){tags=['a', 'b'], year=1999}",
            "Actor(id='2')",
            "Actor(id='2')-ACTED_IN->Movie(id='1'){role='007'}");
  }

  @Test
  void anUnnamedIdColumnGivesGeneratedKeys() throws IOException {
    idType = ScalarType.LONG;
    nodes("Note=" + file("n.csv", ":ID(N),text\n1,x\n"));
    nodes("Account=" + file("a.csv", "id:ID(A)\n1\n"));
    edges("ON=" + file("e.csv", ":START_ID(N),:END_ID(A)\n1,1\n"));
    load();
    assertThat(cluster.graph())
        .containsExactlyInAnyOrder("Note(){text='x'}", "Account(id=1)", "Note()-ON->Account(id=1)");
    nodes("Note=" + file("n.csv", ":ID(N)\n1\n1\n"));
    assertRefusal().contains("n.csv, line 3", "more than once");
    nodes("Note=" + file("n.csv", "id\n1\n"));
    assertRefusal().contains("already has Note vertices without a key");
  }

  @Test
  void laterFilesMayRepeatReorderOrOmitTheHeader() throws IOException {
    nodes(
        "A="
            + String.join(
                ",",
                file("1.csv", "id,n\n1,10\n"),
                file("2.csv", "n;id\n20;2\n"),
                file("3.csv", "3,30\n"),
                file("4.csv", "")));
    load();
    assertThat(cluster.graph()).containsExactly("A(id=1){n=10}", "A(id=2){n=20}", "A(id=3){n=30}");
  }

  @Test
  void refusesALaterFileWhoseFirstLineCouldBeAHeaderOrData() throws IOException {
    String first = "A=" + file("1.csv", "user,role\nana,admin\n") + ",";
    nodes(first + file("2.csv", "ben,user\ncho,admin\n"));
    assertRefusal().contains("2.csv: cannot tell whether its first line, [ben, user]");
    nodes(first + file("3.csv", "account,note\ny,q\n"));
    assertRefusal().contains("3.csv: cannot tell");

    nodes("A=" + file("header.csv", "user,role\n") + "," + file("rows.csv", "ben,user\n"));
    load();
    assertThat(cluster.graph()).containsExactly("A(user='ben'){role='user'}");
  }

  @Test
  void namesDuplicateKeys() throws IOException {
    assertRefusalOf("id\n7\n8\n7\n")
        .contains("a.csv, line 4, column id: A 7 is also in", "a.csv, line 2");
    graphOf("id\n7\n");
    nodes("A=" + file("more.csv", "id\n6\n7\n"));
    assertRefusal().contains("more.csv, line 3, column id: A 7 is already in the cluster");
    nodes("A=" + file("more.csv", "number\n6\n"));
    assertRefusal().contains("its key in the cluster is id");
  }

  @Test
  void namesDanglingEdgesOrSkipsBothOfTheirHalves() throws IOException {
    String vertices = "A=" + file("a.csv", "id\n1\n2\n");
    String dangling = "T:A:A=" + file("t.csv", "s,t\n1,2\n9,2\n1,8\n7,7\n1,\n01,2\n");
    nodes(vertices);
    edges(dangling);
    assertRefusal()
        .contains("line 3, column s: there is no A 9", "line 4, column t: there is no A 8")
        .contains("there is no A '01'", "missing end: 5", "--skip-dangling-edges");
    skipDangling = true;
    nodes(vertices);
    edges(dangling);
    assertThat(load())
        .extracting(ImportSummary::edges, ImportSummary::skippedEdges)
        .containsExactly(1L, 5L);
    assertThat(cluster.graph()).containsExactly("A(id=1)", "A(id=1)-T->A(id=2)", "A(id=2)");
  }

  @Test
  void linksToStoredVerticesByTheTypeOfTheirKeys() throws IOException {
    graphOf("id,n\n007,1\n12,2\n");
    nodes("A=" + file("more.csv", "n,ID\n3,13\n"));
    edges("T:A:A=" + file("t.csv", "s,t\n12,13\n"));
    load();
    edges("U:A:A=" + file("u.csv", "s,t\n13,12\n"));
    load();
    assertThat(cluster.graph())
        .containsExactlyInAnyOrder(
            "A(id='007'){n=1}",
            "A(id='12'){n=2}",
            "A(id='13'){n=3}",
            "A(id='12')-T->A(id='13')",
            "A(id='13')-U->A(id='12')");
  }

  @Test
  void anIdThatCouldBeAnIntegerOrTextIsRefusedUntilItsTypeIsDeclared() throws IOException {
    String integers = "A=" + file("n.csv", "id:ID(N){id-type:long}\n7\n8\n");
    String texts = "A=" + file("s.csv", "id:ID(S),text:boolean\n7,true\nx,true\n");
    String ambiguous = "T:A.s:A.t=" + file("t.csv", "s,t\nx,x\nx,7\n");
    nodes(integers);
    nodes(texts);
    edges(ambiguous);
    assertRefusal().contains("t.csv", "both integer and text keys", "--type s=long");

    nodes(integers);
    nodes(texts);
    load();
    skipDangling = true;
    edges(ambiguous);
    assertRefusal().contains("t.csv, line 3, column t: it could mean A 7 or A '7'", "--type t=");
    edges("T=" + file("u.csv", ":START_ID(A),:END_ID(A)\n7,x\n"));
    assertRefusal().contains("u.csv, line 2, column :START_ID(A): it could mean", "{id-type:long}");

    types.putAll(Map.of("s", "long", "t", "string"));
    edges("T:A:A=" + file("t.csv", "s,t\n7,7\n"));
    load();
    assertThat(cluster.graph()).contains("A(id=7)-T->A(id='7')").hasSize(5);
  }

  @Test
  void aSkewedGraphManyTimesTheMemoryComesOutTheSame() throws IOException {
    Random random = new Random(3);
    List<String> expected = new ArrayList<>();
    StringBuilder vertices = new StringBuilder("id\n");
    StringBuilder edges = new StringBuilder("s,t,n\n");
    for (int id = 0; id < 3000; id++) {
      vertices.append(id).append('\n');
      expected.add("A(id=" + id + ")");
    }
    for (int n = 0; n < 90_000; n++) {
      int from = n % 3 == 0 ? 1 : random.nextInt(3010);
      int to = n % 4 == 0 ? 2 : random.nextInt(3010);
      edges.append(from).append(',').append(to).append(',').append(n).append('\n');
      if (from < 3000 && to < 3000) {
        expected.add("A(id=" + from + ")-T->A(id=" + to + "){n=" + n + "}");
      }
    }
    memoryBytes = 512 << 10;
    skipDangling = true;
    nodes("A=" + file("a.csv", vertices.toString()));
    edges("T:A:A=" + file("t.csv", edges.toString()));
    load();
    expected.sort(null);
    assertThat(cluster.graph()).isEqualTo(expected);
    assertThat(folder).isDirectoryNotContaining("glob:**.spill");
  }

  @Test
  void aFailedUploadLoadsNothingAndLeavesNoObjects() throws IOException {
    blobs =
        new ForwardingBlobStore(cluster.blobs) {
          @Override
          public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
            return name.matches(".*/3-[0-9]+")
                ? CompletableFuture.failedFuture(
                    new BlobException(BlobException.Kind.UNAVAILABLE, "it is down"))
                : super.put(name, content, priority);
          }
        };
    nodes("A=" + file("a.csv", "id\n1\n2\n3\n4\n5\n6\n7\n8\n9\n10\n11\n12\n"));
    assertRefusal().contains("cannot upload: it is down");
  }

  @Test
  void deletesItsObjectsOnlyIfTheCommitCertainlyFailed() throws IOException {
    for (ErrorCode code : List.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN)) {
      cluster.beforeAttach =
          () -> {
            throw new KeystoneException(code, "injected");
          };
      nodes("A=" + file("a.csv", "id\n1\n"));
      assertThatThrownBy(this::load).hasMessage("injected");
      assertThat(cluster.blobs.names()).hasSize(code == ErrorCode.UNAVAILABLE ? 0 : 1);
    }
  }
}
