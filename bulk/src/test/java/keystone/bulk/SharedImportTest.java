package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.blob.BlobException.Kind;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Urgency;
import keystone.bulk.crew.Share;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three processes pass every test that one does, and agree on what only one of them has read. */
class SharedImportTest extends ImporterTest {
  /** Enough for several chunks. */
  private static final int ROWS = 60_000;

  @BeforeEach
  void share() {
    parts = 3;
  }

  @Test
  void oneCellDecidesAColumnsTypeForAll() throws IOException {
    List<String> graph = graphOf("id,zip\n" + rows(n -> n + (n == ROWS / 2 ? ",007" : ",123")));
    assertThat(graph).hasSize(ROWS).contains("A(id=0){zip='123'}", "A(id=59999){zip='123'}");
  }

  @Test
  void problemsAreListedWhoeverFindsThem() throws IOException {
    assertRefusalOf("id,n\n" + rows(n -> n % 20_000 == 5 ? "1" : n + ",1234"))
        .contains("line 7,", "line 20007,", "line 40007,");
    assertRefusalOf("id,n\n" + rows(n -> n % (ROWS - 1) + ",1234"))
        .contains("line 60001, column id: A 0 is also in", "Repeats: 1.");
  }

  @Test
  void labelsTypesAndIdsThatOnlyRowsGiveReachAll() throws IOException {
    nodes(file("n.csv", ":ID,n:long,:LABEL\n" + rows(n -> "v" + n + "," + n + ",L" + n / 20_000)));
    edges(file("e.csv", ":START_ID,:END_ID,:TYPE\nv0,v59999,T\nv30000,v1,U\n"));
    load();
    assertThat(cluster.graph()).hasSize(ROWS + 2).contains("L0()-T->L2()", "L1()-U->L0()");

    nodes(file("n.csv", ":ID,:LABEL\n" + rows(n -> "vertex" + n % (ROWS - 1) + ",L0")));
    assertRefusal().contains("'vertex0' is used more than once");
  }

  @Test
  void manySmallFilesAreEachReadOnce() throws IOException {
    List<String> files = new ArrayList<>();
    for (int n = 0; n < 40; n++) {
      files.add(file(n + ".csv", "id\n" + n + "\n"));
    }
    nodes("A=" + String.join(",", files));
    assertThat(load().vertices()).isEqualTo(40);
  }

  @Test
  void aMessageIsReadAgainIfTheBlobStoreTimesOut() throws IOException {
    AtomicInteger reads = new AtomicInteger();
    blobs =
        new ForwardingBlobStore(cluster.blobs) {
          @Override
          public CompletableFuture<byte[]> get(
              String name, long offset, int length, Urgency urgency) {
            return reads.incrementAndGet() <= 3
                ? CompletableFuture.failedFuture(new BlobException(Kind.TIMED_OUT, "injected"))
                : super.get(name, offset, length, urgency);
          }
        };
    nodes("A=" + file("a.csv", "id\n1\n2\n"));
    assertThat(load().vertices()).isEqualTo(2);
    assertThat(reads).hasValueGreaterThan(3);
  }

  @Test
  void partsThatWereGivenDifferentThingsLoadNothing() throws IOException {
    nodes("A=" + file("a.csv", "id\n1\n"));
    CompletableFuture<?> first = start(new Share("job", 0, 2));
    skipDangling = true;
    CompletableFuture<?> second = start(new Share("job", 1, 2));
    assertThatThrownBy(first::join).hasMessageContaining("were given different flags");
    assertThatThrownBy(second::join).hasMessageContaining("were given different flags");
    assertThat(cluster.graph()).isEmpty();
  }

  @Test
  void partsThatListFilesOfOneSizeInDifferentOrdersLoadNothing() throws IOException {
    List<String> files = new ArrayList<>();
    for (int n = 0; n < 8; n++) {
      files.add(file(n + ".csv", "from,to,n\n1,1," + n + "\n"));
    }
    String vertices = file("a.csv", "id\n1\n");
    List<CompletableFuture<?>> both = new ArrayList<>();
    for (List<String> order : List.of(files, files.reversed())) {
      nodes("A=" + vertices);
      edges("T:A:A=" + String.join(",", order));
      both.add(start(new Share("job", both.size(), 2)));
      forgetFlags();
    }
    for (CompletableFuture<?> part : both) {
      assertThatThrownBy(part::join).hasMessageContaining("in their order");
    }
    assertThat(cluster.graph()).isEmpty();
  }

  @Test
  void allPartsEndIfTheBucketIsTakenOverWhileTheyRead() throws IOException {
    cluster.bucketTaken = true;
    nodes("A=" + file("a.csv", "id\n1\n"));
    CompletableFuture<?> first = start(new Share("job", 0, 2));
    CompletableFuture<?> second = start(new Share("job", 1, 2));
    assertThatThrownBy(() -> first.get(1, TimeUnit.MINUTES)).hasMessageContaining("take-bucket");
    assertThatThrownBy(second::join).hasMessageContaining("part 1");
    assertThat(cluster.graph()).isEmpty();
  }

  @Test
  void nothingIsAttachedOnceAnUploadersSessionHasEnded() throws IOException {
    cluster.beforeAttach = () -> cluster.enlisted.remove(cluster.enlisted.iterator().next());
    nodes("A=" + file("a.csv", "id\n" + rows(Integer::toString)));
    assertThatThrownBy(this::load).hasMessageContaining("a session has expired");
    assertThat(cluster.graph()).isEmpty();
  }

  @Test
  void partsThatHaveOutlivedTheirSessionsTakeBackTheirMessages() throws IOException {
    cluster.beforeAttach = cluster.enlisted::clear;
    nodes("A=" + file("a.csv", "id\n1\n"));
    for (CompletableFuture<?> part :
        List.of(start(new Share("job", 0, 2)), start(new Share("job", 1, 2)))) {
      assertThatThrownBy(part::join).isInstanceOf(CompletionException.class);
    }
    assertThat(cluster.blobs.names()).noneMatch(name -> name.matches(".*-[a-z].*"));
  }

  @Test
  void ifTheLeaderDoesNotKnowTheOutcomeNobodyClaimsTo() throws IOException {
    cluster.beforeAttach =
        () -> {
          throw new KeystoneException(ErrorCode.OUTCOME_UNKNOWN, "injected");
        };
    nodes("A=" + file("a.csv", "id\n" + rows(Integer::toString)));
    for (CompletableFuture<?> part :
        List.of(start(new Share("job", 0, 2)), start(new Share("job", 1, 2)))) {
      assertThatThrownBy(part::join)
          .cause()
          .isInstanceOfSatisfying(
              KeystoneException.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
    }
  }

  private static String rows(IntFunction<String> row) {
    return IntStream.range(0, ROWS).mapToObj(row).collect(Collectors.joining("\n"));
  }
}
