package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import keystone.directory.client.ReadVersion;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.wire.Address;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;

/**
 * A workload whose every effect can be checked. Each transaction makes two new vertices and an edge
 * between them, so each vertex must show exactly one edge if it committed, and none otherwise.
 */
final class Ledger {
  private static final int LABEL = 1;
  private static final int TYPE = 1;
  private static final ReadSpec DEGREE =
      new ReadSpec.Expand(
          true,
          true,
          new int[0],
          ReadSpec.ANY_LABEL,
          List.of(),
          null,
          null,
          Limit.NONE,
          Projection.COUNT);

  final TestClient client;
  private final SimCluster cluster;
  private final List<CompletableFuture<Long>> versions = new ArrayList<>();
  private final List<CompletableFuture<?>> shownEarly = new ArrayList<>();
  private final List<CompletableFuture<?>> notShownYet = new ArrayList<>();
  private boolean writing;

  Ledger(SimCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.newClient();
  }

  /** The changes of a numbered transaction, by partition. */
  static Map<Integer, List<Change>> changes(long number, int partitionCount) {
    Map<Integer, List<Change>> changes = new TreeMap<>();
    for (Direction direction : Direction.values()) {
      VertexId near = VertexId.of(LABEL, 2 * number + direction.ordinal());
      VertexId far = VertexId.of(LABEL, near.key() ^ 1);
      List<Change> share =
          changes.computeIfAbsent(near.partition(partitionCount), _ -> new ArrayList<>());
      share.add(new Change.PutVertex(near, PropertyMap.EMPTY));
      share.add(new Change.AddEdge(near, direction, TYPE, far, number, PropertyMap.EMPTY));
    }
    return changes;
  }

  CompletableFuture<Long> startWrite() {
    return track(client.write(changes(versions.size(), cluster.image().partitionCount())));
  }

  /** Takes the next number for a transaction that the test runs by hand. */
  CompletableFuture<Long> track(CompletableFuture<Long> version) {
    versions.add(version);
    return version;
  }

  /** Writes one at a time, and demands that each commit. */
  void write(int count) {
    for (int i = 0; i < count; i++) {
      assertThat(client.await(startWrite())).isPositive();
    }
  }

  /** Keeps some writers going in the background, until {@link #stopWriting}. */
  void keepWriting(int writers) {
    writing = true;
    for (int i = 0; i < writers; i++) {
      writeAgain();
    }
  }

  void stopWriting() {
    writing = false;
    versions.forEach(client::await);
  }

  long committed() {
    return versions.stream().filter(version -> version.getNow(0L) > 0).count();
  }

  /** Demands the right answer from every replica. */
  void checkAll() {
    cluster.settle();
    assertThat(check()).as("copies that refused").isZero();
  }

  /**
   * Asks every in-sync copy whose process runs, at a new version. Any answer must be right. Returns
   * how many refused.
   */
  int check() {
    client.holdSnapshot(client.await(client.version()).version());
    return check(client.await(client.version()));
  }

  /** The same, at a given version. */
  int check(ReadVersion at) {
    Map<Integer, VertexColumn> byPartition = new TreeMap<>();
    for (long key = 0; key < 2L * versions.size(); key++) {
      VertexId vertex = VertexId.of(LABEL, key);
      byPartition
          .computeIfAbsent(vertex.partition(at.image().partitionCount()), _ -> new VertexColumn(8))
          .add(vertex);
    }
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    byPartition.forEach((partition, vertices) -> {
      for (CopyId copy : at.image().placement(partition).inSync()) {
        SimCluster.Machine machine = cluster.machineOf(copy);
        if (machine.process.isAlive() && !machine.process.isPaused()) {
          answers.add(ask(at, copy, vertices, Map.of()));
        }
      }
    });
    int refused = (int) answers.stream().filter(answer -> !client.await(answer)).count();
    client.holdSnapshot(Long.MAX_VALUE);
    shownEarly.forEach(client::await);
    notShownYet.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
    return refused;
  }

  CompletableFuture<ReadReply> read(
      ReadVersion at, CopyId copy, VertexColumn vertices, Map<TransactionId, Long> verdicts) {
    return read(at, copy, NodeInfo::readAddress, vertices, verdicts);
  }

  CompletableFuture<ReadReply> read(
      ReadVersion at,
      CopyId copy,
      Function<NodeInfo, Address> address,
      VertexColumn vertices,
      Map<TransactionId, Long> verdicts) {
    return client.read(
        address.apply(at.image().node(copy.node())), degreesOf(at, copy, vertices, verdicts));
  }

  /** Makes the read for a request id. */
  static Function<Long, Read> degreesOf(
      ReadVersion at, CopyId copy, VertexColumn vertices, Map<TransactionId, Long> verdicts) {
    int[] serials = new int[vertices.size()];
    Arrays.fill(serials, copy.serial());
    return id ->
        new Read(
            id,
            at.version(),
            0,
            10_000,
            false,
            DEGREE,
            ReadInput.of(vertices),
            new int[0],
            at.image().process(copy),
            serials,
            verdicts,
            List.of(),
            ReadCursor.START);
  }

  private CompletableFuture<Boolean> ask(
      ReadVersion at, CopyId copy, VertexColumn vertices, Map<TransactionId, Long> verdicts) {
    return read(at, copy, vertices, verdicts)
        .thenCompose(reply -> {
          Map<TransactionId, Long> more = new HashMap<>(verdicts);
          reply.pending().stream()
              .filter(id -> at.commitVersion(id) != 0)
              .forEach(id -> more.put(id, at.commitVersion(id)));
          if (more.size() > verdicts.size()) {
            return ask(at, copy, vertices, more);
          }
          if (reply.refused().isEmpty()) {
            compare(at, copy, vertices, reply);
          }
          return CompletableFuture.completedFuture(reply.refused().isEmpty());
        });
  }

  private void compare(ReadVersion at, CopyId copy, VertexColumn vertices, ReadReply reply) {
    assertThat(reply.next()).isNull();
    int[] degrees = new int[vertices.size()];
    Rows rows = reply.rows();
    for (int group = 0; group < rows.groupCount(); group++) {
      degrees[rows.input(group)] += rows.end(group) - rows.start(group);
    }
    for (int row = 0; row < degrees.length; row++) {
      long key = vertices.key(row);
      int degree = degrees[row];
      CompletableFuture<Long> write = versions.get((int) (key / 2));
      if (write.isDone()) {
        compare(at, copy, key, degree, write.join());
      } else {
        // A reader may learn of a commit before its writer does.
        CompletableFuture<?> later =
            write.thenAccept(version -> compare(at, copy, key, degree, version));
        (degree > 0 ? shownEarly : notShownYet).add(later);
      }
    }
  }

  private static void compare(ReadVersion at, CopyId copy, long key, int degree, long version) {
    if (degree != (version > 0 && version <= at.version() ? 1 : 0)) {
      throw new AssertionError(
          "copy %s shows %d edges at %d for key %d, which committed at %d"
              .formatted(copy, degree, at.version(), key, version));
    }
  }

  private void writeAgain() {
    if (writing) {
      startWrite()
          .thenRun(
              () -> client.process.schedule(TimeUnit.MILLISECONDS.toNanos(20), this::writeAgain));
    }
  }
}
