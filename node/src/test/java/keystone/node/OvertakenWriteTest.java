package keystone.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import keystone.directory.client.ReadVersion;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.node.replica.NodeSettings;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply.Status;
import org.junit.jupiter.api.Test;

/** A flush has passed a running transaction's snapshot, for lack of room (W2). */
final class OvertakenWriteTest {
  private static final int MEMORY_BYTES = 1 << 20;
  private static final NodeSettings SETTINGS =
      new NodeSettings(
          MEMORY_BYTES,
          16 << 10,
          1 << 20,
          1 << 20,
          Duration.ofMillis(500),
          Duration.ofSeconds(30),
          Duration.ofSeconds(30));
  private static final VertexId FAR = VertexId.of(3, 0);
  private static final PropertyMap ROW = PropertyMap.EMPTY.with(0, 1L);
  private static final List<Function<VertexId, Change>> KINDS =
      List.of(
          at -> new Change.PutVertex(at, ROW),
          at -> new Change.PatchVertex(at, ROW, false),
          at -> new Change.PatchVertex(at, ROW, true),
          Change.DeleteVertex::new,
          at -> new Change.AddEdge(at, Direction.OUT, 1, FAR, 7, ROW),
          at -> new Change.AddEdge(at, Direction.IN, 1, FAR, 7, ROW),
          at -> new Change.ReplaceEdge(at, Direction.OUT, 1, FAR, 7, ROW),
          at -> new Change.DeleteEdge(at, Direction.OUT, 1, FAR, 7),
          at -> new Change.HoldPair(at, 1, FAR, false),
          Change.HoldName::new);

  private final SimCluster cluster = new SimCluster(1, 3, 1, SETTINGS);
  private final TestClient slow = cluster.newClient();
  private final TestClient others = cluster.newClient();
  private long nextKey;

  @Test
  void itConflictsWithJustWhatItDidBefore() {
    List<Change> earlier = oneOfEachKind(1);
    write(earlier);
    ReadVersion start = begin();
    List<Change> rivals = oneOfEachKind(2);
    write(rivals);
    List<Status> before = tryEachKindOn(rivals, start);

    overtake();

    assertThat(tryEachKindOn(rivals, start))
        .isEqualTo(before)
        .contains(Status.PREPARED, Status.CONFLICT);
    assertThat(tryEachKindOn(earlier, start)).containsOnly(Status.PREPARED);
  }

  /** New edges conflict with nothing, so only its id shows that it has committed (W3). */
  @Test
  void aRepeatOfOneThatHasBeenFlushedIsRefused() {
    ReadVersion start = begin();
    Prepare prepare =
        new Prepare(
            0, slow.newId(start), start.version(), List.of(KINDS.get(4).apply(VertexId.of(1, 0))));
    assertThat(slow.await(slow.prepare(prepare))).isEqualTo(Status.PREPARED);
    slow.await(slow.outcome(new Outcome(0, prepare.id(), slow.await(slow.commit(prepare.id())))));

    overtake();

    assertThat(slow.await(slow.prepare(prepare))).isEqualTo(Status.TOO_OLD);
  }

  @Test
  void aNewPrimaryCannotCheckIt() {
    ReadVersion start = begin();
    overtake();
    cluster.primaryOf(0).restart();
    cluster.settle();

    assertThat(tryEachKindOn(oneOfEachKind(1), start)).containsOnly(Status.TOO_OLD);
  }

  @Test
  void whatIsRememberedIsBoundedAndGoesWithTheTransaction() {
    ReadVersion start = begin();
    while (nextKey < MEMORY_BYTES / 8 / Long.BYTES + 8_000) {
      fill();
      assertThat(rememberedBytes()).isLessThanOrEqualTo(MEMORY_BYTES / 8);
    }
    assertThat(rememberedBytes()).isPositive();
    assertThat(tryEachKindOn(oneOfEachKind(1), start)).containsOnly(Status.TOO_OLD);

    slow.holdSnapshot(Long.MAX_VALUE);
    cluster.runFor(1_000);
    assertThat(rememberedBytes()).isZero();
  }

  private ReadVersion begin() {
    slow.holdSnapshot(slow.await(slow.version()).version());
    return slow.await(slow.version());
  }

  private static List<Change> oneOfEachKind(int label) {
    List<Change> changes = new ArrayList<>();
    KINDS.forEach(kind -> changes.add(kind.apply(VertexId.of(label, changes.size()))));
    return changes;
  }

  private List<Status> tryEachKindOn(List<Change> others, ReadVersion start) {
    List<Status> answers = new ArrayList<>();
    for (Change other : others) {
      for (Function<VertexId, Change> kind : KINDS) {
        Prepare prepare =
            new Prepare(0, slow.newId(start), start.version(), List.of(kind.apply(other.vertex())));
        answers.add(slow.await(slow.prepare(prepare)));
        slow.await(slow.outcome(new Outcome(0, prepare.id(), Outcome.ABORTED)));
      }
    }
    return answers;
  }

  /** Leaves the partition flushed past all that has committed so far, and with room. */
  private void overtake() {
    long version = others.await(others.version()).version();
    while (cluster.primaryOf(0).node.replicas().get(0).heldCopy().data().manifest().version()
        < version) {
      fill();
    }
  }

  private void fill() {
    write(
        LongStream.range(nextKey, nextKey + 1_000)
            .<Change>mapToObj(key -> new Change.PutVertex(VertexId.of(4, key), ROW))
            .toList());
    nextKey += 1_000;
    cluster.runFor(300);
  }

  private void write(List<Change> changes) {
    assertThat(others.await(others.write(Map.of(0, changes)))).isPositive();
  }

  private long rememberedBytes() {
    return requireNonNull(cluster.primaryOf(0).node.primaries().get(0)).floor().memoryBytes();
  }
}
