package keystone.node.primary;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import keystone.directory.client.NodeAgent;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.node.log.RecordKind;
import keystone.node.log.Records;
import keystone.node.replica.Agenda;
import keystone.node.replica.MemoryPressure;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.node.wal.WriteAheadLog;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.LogPosition;
import keystone.wire.directory.Placement;
import keystone.wire.health.CoreShortage;
import keystone.wire.health.PeerHealth;
import keystone.wire.storage.AppendReply;
import keystone.wire.storage.ImageReply;
import keystone.wire.storage.JoinReply;
import keystone.wire.storage.StorageTags;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of which this node is the primary, and the rounds in which their new records go
 * out, as one message to each peer that has answered its last. Call it on the node's loop only.
 */
public final class Primaries {
  private static final int MAX_KEPT_BUFFER_BYTES = 1 << 20;

  private final NodeParts parts;
  private final NodeAgent agent;
  private final Peers peers;
  private final Joins joins = new Joins(this);
  private final Complaints complaints;
  private final Removals removals = new Removals(this);
  private final WriteRoom room = new WriteRoom();
  private final Runnable round = this::round;
  private final Agenda agenda;
  private final BitSet led = new BitSet();
  // A pass that only loads each partition's state lets the cache misses of a batch overlap.
  private final long[] touched = new long[1];
  private @Nullable Primary[] byPartition = new Primary[0];
  private List<Primary> queued = new ArrayList<>();
  private List<Primary> inRound = new ArrayList<>();

  private boolean roundDue;
  private long ticks;
  private boolean ownDiskStalled;
  private ByteWriter body = new ByteWriter();
  private ByteWriter record = new ByteWriter();

  public Primaries(NodeParts parts, Network network, NodeAgent agent) {
    this.parts = parts;
    this.agent = agent;
    this.complaints = new Complaints(this, parts);
    this.agenda = parts.replicas().agendas().add("replication", this::dueAt);
    this.peers =
        new Peers(parts.loop(), network, complaints.monitor(), this::receive, this::requestRound);
  }

  /** The primary for a partition, if this node is it. Any number may be asked for. */
  public @Nullable Primary get(int partition) {
    return partition >= 0 && partition < byPartition.length ? byPartition[partition] : null;
  }

  public void forEach(Consumer<Primary> action) {
    for (int at = led.nextSetBit(0); at >= 0; at = led.nextSetBit(at + 1)) {
      action.accept(inOffice(at));
    }
  }

  /** The primary for a partition that this node is known to lead. */
  public Primary inOffice(int partition) {
    return requireNonNull(byPartition[partition]);
  }

  public int count() {
    return led.cardinality();
  }

  /**
   * The first partition after this one that the node leads, going round, or -1 if it leads none.
   */
  public int after(int partition) {
    int next = led.nextSetBit(partition + 1);
    return next >= 0 ? next : led.nextSetBit(0);
  }

  /** No log that is this short is asked for by this node or any other. */
  public int leastFlushAboveBytes() {
    int least = pressure().flushAboveBytes();
    for (PeerNode peer : peers.all()) {
      least = Math.min(least, peer.flushAboveBytes());
    }
    return least;
  }

  public void swappedOut(int partition) {
    Primary primary = get(partition);
    if (primary != null) {
      primary.swappedOut();
    }
  }

  public int runningJoins() {
    return joins.running();
  }

  /** Where the logs of the peers that have answered an append had reached (P7). */
  public List<LogPosition> peerPositions() {
    return peers.all().stream().map(PeerNode::logPosition).filter(at -> at.end() > 0).toList();
  }

  /** Call it before acting on any placement of a new image. */
  public void imageChanged(ClusterImage image) {
    if (byPartition.length == 0) {
      byPartition = new Primary[image.partitionCount()];
    }
    peers.update(image, agent().node());
  }

  /** Takes office, or goes on in it, under a placement that names this replica as the primary. */
  public void lead(Replica replica, Placement placement) {
    Primary current = byPartition[replica.partition()];
    if (current != null && current.term() == placement.term()) {
      current.follow(placement);
      removals.check(current);
      joins.consider(current);
    } else {
      leaveOffice(replica.partition());
      byPartition[replica.partition()] = new Primary(this, replica, placement);
      led.set(replica.partition());
      replica.setLed(true);
    }
  }

  public void leaveOffice(int partition) {
    Primary primary = get(partition);
    if (primary != null) {
      byPartition[partition] = null;
      led.clear(partition);
      parts.replicas().get(partition).setLed(false);
      primary.leaveOffice();
    }
  }

  /**
   * Notes that another node's primary is taking writes. It is probed unless it is sent some in
   * turn, since only its backups can tell that it is slow.
   */
  public void heardFromPrimaryOf(int partition) {
    if (partition >= 0 && partition < byPartition.length) {
      int node = image().placement(partition).primary().node();
      if (node != agent.node()) {
        peers.ofNode(node).probe();
      }
    }
  }

  /** Times another node at once, unless it owes an answer already. */
  public void probeNow(int node) {
    if (node < peers.all().size()
        && image().node(node).alive()
        && !peers.ofNode(node).health().owesAnswer()) {
      peers.ofNode(node).probeNow();
      requestRound();
    }
  }

  /** Resends, starts joins and probes peers. The timer that calls it was this late. */
  public void tick(long lateNanos) {
    complaints.tick(lateNanos);

    joins.beginTick();
    ticks++;
    ownDiskStalled = removals.isOwnDiskStalled();
    agenda.dependOn(List.of(image().nodes(), ownDiskStalled));
    for (int partition : agenda.due()) {
      Primary primary = inOffice(partition);
      primary.tick();
      removals.check(primary);
      joins.consider(primary);
    }
    // Which copies have been swapped out is chance, so each counts as if all were alike.
    room.tick((long) ((double) parts.replicas().ledBytes() * parts.pressure().shareOnHeap()));
    for (int node = 0; node < peers.all().size(); node++) {
      if (image().node(node).alive()) {
        peers.ofNode(node).poll();
      }
    }
    requestRound();
  }

  private long dueAt(int partition) {
    Primary primary = get(partition);
    return Agenda.nowIf(primary != null && (ownDiskStalled || !primary.isAtRest()));
  }

  long ticks() {
    return ticks;
  }

  /** Its followers or its join have changed, which nothing but this tick cares about. */
  void wake(Primary primary) {
    agenda.wake(primary.partition());
  }

  void queue(Primary primary) {
    queued.add(primary);
    requestRound();
  }

  void requestRound() {
    if (!roundDue) {
      roundDue = true;
      parts.loop().atEndOfTurn(round);
    }
  }

  /** An empty buffer for a record's body, valid until the next call. */
  ByteWriter body() {
    body = emptied(body);
    body.setLevel(parts.loop().level().number());
    return body;
  }

  /** An encoded record, valid until the next call. */
  ByteWriter record(long term, RecordKind kind, ByteWriter recordBody) {
    record = emptied(record);
    Records.write(record, term, kind, recordBody);
    return record;
  }

  Peers peers() {
    return peers;
  }

  public void setFlushesStalled(boolean stalled) {
    room.setFlushesStalled(stalled);
  }

  WriteRoom room() {
    return room;
  }

  Removals removals() {
    return removals;
  }

  CoreShortage shortage() {
    return complaints.shortage();
  }

  PeerHealth disk() {
    return complaints.disk();
  }

  Joins joins() {
    return joins;
  }

  NodeAgent agent() {
    return agent;
  }

  ClusterImage image() {
    return agent.image();
  }

  WriteAheadLog wal() {
    return parts.wal();
  }

  MemoryPressure pressure() {
    return parts.pressure();
  }

  RandomGenerator random() {
    return parts.loop().random();
  }

  int transferBytes() {
    return parts.settings().transferBytes();
  }

  private void round() {
    roundDue = false;
    List<Primary> due = queued;
    queued = inRound;
    inRound = due;
    for (int i = 0; i < due.size(); i++) {
      touched[0] += due.get(i).touch();
    }
    due.forEach(Primary::round);
    due.clear();
    if (peers.sendIfRoom()) {
      wal().sync();
    } else {
      wal().syncLater();
    }
    joins.startQueued();
  }

  private void receive(Peer from, int tag, ByteReader in) {
    switch (tag) {
      case StorageTags.APPEND_REPLY -> heard(AppendReply.read(in));
      case StorageTags.JOIN_REPLY -> {
        JoinReply reply = JoinReply.read(in);
        withJoin(reply.partition(), join -> join.heard(reply));
      }
      case StorageTags.IMAGE_REPLY -> {
        ImageReply reply = ImageReply.read(in);
        withJoin(reply.partition(), join -> join.heard(reply));
      }
      default -> throw new FormatException("a primary takes no reply with the tag " + tag);
    }
  }

  private void heard(AppendReply reply) {
    int node = peers.nodeOf(reply.process());
    if (node < 0) {
      return;
    }
    PeerNode peer = peers.ofNode(node);
    peer.heard(reply);
    // It runs now, and unless it is asked again it stays late into its next stall (P10d).
    if (peer.health().isLate()) {
      probeNow(node);
    }
    for (AppendReply.Entry entry : reply.entries()) {
      Primary primary = get(entry.partition());
      touched[0] += primary == null ? 0 : primary.touch();
    }
    for (AppendReply.Entry entry : reply.entries()) {
      Primary primary = get(entry.partition());
      if (primary != null) {
        primary.heard(new CopyId(node, peer.incarnation(), entry.serial()), entry);
      }
    }
    if (peer.hasWaiting()) {
      requestRound();
    }
  }

  private void withJoin(int partition, Consumer<Join> action) {
    Primary primary = get(partition);
    Join join = primary == null ? null : primary.join();
    if (join != null) {
      action.accept(join);
    }
  }

  private static ByteWriter emptied(ByteWriter buffer) {
    if (buffer.array().length > MAX_KEPT_BUFFER_BYTES) {
      return new ByteWriter();
    }
    buffer.truncate(0);
    return buffer;
  }
}
