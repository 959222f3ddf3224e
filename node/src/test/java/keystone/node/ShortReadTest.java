package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.runtime.MemoryLedger;
import keystone.runtime.Readings;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.storage.CancelRead;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import keystone.wire.storage.SetAside;
import org.junit.jupiter.api.Test;

/** Reads at a node's core address (R13). */
class ShortReadTest {
  private final SimCluster cluster = new SimCluster(1, 3, 1);
  private final TestClient client = cluster.newClient();

  @Test
  void aReadThatTurnsOutLongIsCutShortThere() {
    write(6000, 1);

    ReadReply cut = read(NodeInfo::coreAddress, 6000);
    assertThat(cut.rows().size()).isBetween(1000, 5000);
    assertThat(cut.next()).isNotNull();
    assertThat(read(NodeInfo::readAddress, 6000).rows().size()).isEqualTo(6000);
  }

  @Test
  void aLargeWriteSendsReadsAwayFromEveryReplicasCoreLoopForAWhile() {
    write(1, 100);
    read(NodeInfo::coreAddress, 1);
    assertThat(client.busyNotices).isZero();

    write(1, 300 << 10);
    assertThat(read(NodeInfo::coreAddress, 1).rows().size()).isOne();
    read(NodeInfo::readAddress, 1);
    assertThat(client.busyNotices).isEqualTo(2);

    cluster.runFor(1_200);
    read(NodeInfo::readAddress, 1);
    assertThat(client.busyNotices).isEqualTo(2);
  }

  @Test
  void aReplyIsMadeOnlyWhenTheNodeHasRoomForIt() {
    write(1, 100);
    MemoryLedger.Share room = new MemoryLedger(1).newShare(0);
    MemoryLedger.Claim others = room.claim(1);
    List<Message> sent = new ArrayList<>();
    Peer proxy = new Proxy(sent, 0, room);
    SimCluster.Machine backup = cluster.backupOf(0, 1);
    Receiver service = backup.node.newReadService(backup.process, backup.process);
    for (long id = 0; id < 3; id++) {
      deliver(service, proxy, requestFor(1).apply(id));
    }
    cluster.runFor(100);
    assertThat(sent).noneMatch(ReadReply.class::isInstance);

    others.close();
    cluster.runFor(100);

    assertThat(sent.stream().filter(ReadReply.class::isInstance))
        .map(reply -> ((ReadReply) reply).rows().size())
        .containsExactly(1, 1, 1);
    assertThat(room.claim(1).isWaiting()).isFalse();
  }

  @Test
  void eachRefusalIsCountedUnderItsCause() {
    write(1, 100);
    SimCluster.Machine backup = cluster.backupOf(0, 1);
    Receiver service = backup.node.newReadService(backup.process, backup.process);
    MemoryLedger.Share room = new MemoryLedger(1 << 20).newShare(0);
    Read read = requestFor(1).apply(1L);
    deliver(service, new Proxy(new ArrayList<>(), 0, room), read);
    deliver(service, new Proxy(new ArrayList<>(), 64 << 20, room), read);
    cluster.runFor(100);
    read.serials()[0]++;
    deliver(service, new Proxy(new ArrayList<>(), 0, room), read);

    assertThat(refusalsOf(backup)).isEqualTo(Map.of("unsent_replies", 1.0, "wrong_copy", 1.0));
  }

  @Test
  void aBurstTakesOneTurnsShareOfTheCoreLoopAndTheReadLoopsAnswerTheRest() {
    write(1, 100);
    SimCluster.Machine backup = cluster.backupOf(0, 1);
    HeldLoop helper = new HeldLoop(backup.process);
    backup.node.newReadService(helper, backup.process);
    Proxy proxy = burst(backup, 10_000);
    assertThat(proxy.sent).hasSizeBetween(10, 200);

    cluster.runFor(1);
    assertThat(proxy.sent).hasSizeBetween(4000, 6000);
    helper.runTasks();
    cluster.runFor(1);

    assertThat(proxy.sent).hasSize(10_000).allMatch(ShortReadTest::hasOneRow);
  }

  @Test
  void onlyWhatNoLoopHasRoomForIsRefusedAndThatAtOnce() {
    write(1, 100);
    SimCluster.Machine backup = cluster.backupOf(0, 1);
    Proxy proxy = burst(backup, 10_000);
    double refused =
        10_000.0 - 8192 - (int) proxy.sent.stream().filter(ShortReadTest::hasOneRow).count();
    assertThat(refusalsOf(backup)).isEqualTo(Map.of("all_loops_full", refused));

    cluster.runFor(1);

    assertThat(proxy.sent).hasSize(10_000);
    assertThat(refusalsOf(backup)).isEqualTo(Map.of("all_loops_full", refused));
  }

  @Test
  void readsThatAreWithdrawnAfterTheyWereHandedOverAreNotAnswered() {
    write(1, 100);
    SimCluster.Machine backup = cluster.backupOf(0, 1);
    Proxy cancels = burst(backup, 500);
    int answered = cancels.sent.size();
    for (long id = 0; id < 499; id++) {
      deliver(backup.node.reads().core(), cancels, new CancelRead(id));
    }
    cluster.runFor(1);
    assertThat(cancels.sent).hasSize(answered + 1);

    Proxy leaves = burst(backup, 500);
    answered = leaves.sent.size();
    backup.node.reads().core().disconnected(leaves);
    cluster.runFor(1);
    assertThat(leaves.sent).hasSize(answered).hasSizeLessThan(500);
  }

  /** Gives the core loop so many reads in one turn, each of which seems to take some time. */
  private Proxy burst(SimCluster.Machine machine, int count) {
    Function<Long, Read> reads = requestFor(1);
    Proxy proxy = new Proxy(new ArrayList<>(), 0, new MemoryLedger(1 << 30).newShare(0));
    machine.process.setClockReadNanos(10_000);
    for (long id = 0; id < count; id++) {
      deliver(machine.node.reads().core(), proxy, reads.apply(id));
    }
    machine.process.setClockReadNanos(0);
    return proxy;
  }

  private static boolean hasOneRow(Message message) {
    return message instanceof ReadReply reply && reply.rows().size() == 1;
  }

  private static Map<String, Double> refusalsOf(SimCluster.Machine machine) {
    Readings readings = new Readings();
    machine.node.reads().refusals().addTo(readings);
    Map<String, Double> counts = readings.metrics().iterator().next().values();
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  private static final class Proxy implements Peer {
    private final List<Message> sent;
    private final long backlogBytes;
    private final MemoryLedger.Share room;

    Proxy(List<Message> sent, long backlogBytes, MemoryLedger.Share room) {
      this.sent = sent;
      this.backlogBytes = backlogBytes;
      this.room = room;
    }

    @Override
    public long backlogBytes() {
      return backlogBytes;
    }

    @Override
    public void send(Message message) {
      if (message instanceof ReadReply || message instanceof SetAside) {
        sent.add(message);
      }
    }

    @Override
    public MemoryLedger.Claim claimRoomFor(long replyBytes) {
      return room.claim(replyBytes);
    }
  }

  private static void deliver(Receiver service, Peer from, Message message) {
    ByteWriter out = ByteWriter.forMeasuring();
    message.write(out);
    ByteReader in = new ByteReader(out.toArray());
    in.setLevel(out.level());
    service.receive(from, message.tag(), in);
  }

  private void write(int vertices, int bytes) {
    PropertyMap properties = PropertyMap.EMPTY.with(0, new byte[bytes]);
    List<Change> changes =
        IntStream.range(0, vertices)
            .<Change>mapToObj(key -> new Change.PutVertex(VertexId.of(0, key), properties))
            .toList();
    assertThat(client.await(client.write(Map.of(0, changes)))).isPositive();
    cluster.runFor(200);
  }

  /** Asks a backup for the first vertices. */
  private ReadReply read(Function<NodeInfo, Address> address, int count) {
    CopyId copy = cluster.image().placement(0).inSync().getLast();
    return client.await(
        client.read(address.apply(cluster.image().node(copy.node())), requestFor(count)));
  }

  private Function<Long, Read> requestFor(int count) {
    long version = client.await(client.version()).version();
    CopyId copy = cluster.image().placement(0).inSync().getLast();
    VertexColumn vertices = new VertexColumn(count);
    IntStream.range(0, count).forEach(key -> vertices.add(0, key, null));
    int[] serials = new int[count];
    Arrays.fill(serials, copy.serial());
    return id ->
        new Read(
            id,
            version,
            0,
            1000,
            false,
            new ReadSpec.Fetch(List.of(), Projection.EVERYTHING),
            ReadInput.of(vertices),
            new int[0],
            cluster.image().process(copy),
            serials,
            Map.of(),
            List.of(),
            ReadCursor.START);
  }
}
