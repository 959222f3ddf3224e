package keystone.directory;

import java.util.List;
import keystone.directory.consensus.MemoryLogGroup;
import keystone.directory.consensus.ReplicatedLog;
import keystone.directory.leader.Leader;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.model.io.ByteReader;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.ClusterStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of the directory, as a deterministic state machine on one loop. It applies the log,
 * and while it leads, serves the clients whose messages its owner passes to it. Followers ignore
 * them.
 */
public final class DirectoryCore implements Receiver, ReplicatedLog.Machine {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryCore.class);

  private final Loop loop;
  private final ReplicatedLog log;
  private final List<Address> members;
  private final int position;
  private final ClusterShape shape;
  private DirectoryState state = new DirectoryState();
  private @Nullable Leader leader;

  /** Makes a member, which begins once it is given to {@link ReplicatedLog#start}. */
  public DirectoryCore(
      Loop loop, ReplicatedLog log, List<Address> members, int position, ClusterShape shape) {
    this.loop = loop;
    this.log = log;
    this.members = members;
    this.position = position;
    this.shape = shape;
  }

  /**
   * Starts a member whose log needs no messages of its own, as a {@link MemoryLogGroup}'s does not.
   */
  public static DirectoryCore start(
      Loop loop,
      Network network,
      List<Address> members,
      ReplicatedLog log,
      int position,
      ClusterShape shape) {
    DirectoryCore core = new DirectoryCore(loop, log, members, position, shape);
    network.listen(members.get(position), core);
    log.start(core);
    return core;
  }

  /** What this member has applied, for checks of invariants. */
  public DirectoryState state() {
    return state;
  }

  /** The cluster as this member sees it, if it leads. */
  @Nullable ClusterStatus status() {
    return leader == null ? null : leader.status();
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    if (leader != null) {
      leader.receive(from, tag, body);
    }
  }

  @Override
  public void disconnected(Peer peer) {
    if (leader != null) {
      leader.disconnected(peer);
    }
  }

  @Override
  public void apply(long version, byte[] entry) {
    state.apply(version, entry);
    if (leader != null) {
      leader.applied();
    }
  }

  @Override
  public byte[] snapshot() {
    return state.snapshot();
  }

  @Override
  public void restore(byte[] snapshot) {
    lostLeadership();
    state = snapshot.length == 0 ? new DirectoryState() : DirectoryState.restore(snapshot);
  }

  @Override
  public void becameLeader() {
    lostLeadership();
    LOG.info("Member {} leads, from version {}", position, state.version());
    long clusterId = loop.random().nextLong() | 1;
    leader =
        new Leader(
            loop,
            log,
            state,
            members,
            position,
            new Command.Found(clusterId, shape.partitions(), shape.expectedNodes()));
  }

  @Override
  public void lostLeadership() {
    if (leader != null) {
      LOG.info("Member {} no longer leads", position);
      leader.stop();
      leader = null;
    }
  }
}
