package keystone.directory.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.google.protobuf.Message;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keystone.directory.admission.LogEnd;
import keystone.directory.admission.StoredLog;
import keystone.directory.consensus.ElectionTimeout;
import keystone.directory.consensus.ReplicatedLog;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One JRaft node, from an admission until it stops. JRaft calls the {@code on} methods on its own
 * thread; they pass everything to the loop, in order, where the rest of this class runs.
 */
final class RaftRun extends StateMachineAdapter {

  private static final Logger LOG = LoggerFactory.getLogger(RaftRun.class);
  private static final int HEARTBEAT_MILLIS = 50;
  private static final int ELECTION_JITTER_MILLIS = 60;
  private static final int APPEND_TIMEOUT_MILLIS = 2_000;
  private static final int SNAPSHOT_TIMEOUT_MILLIS = 20_000;

  /** Few enough entries that applying them hardly holds up a follower's answers. */
  private static final int FOLLOWERS_BATCH = 8;

  private final Loop loop;
  private final Executor blocking;
  private final ReplicatedLog.Machine machine;
  private final MemberFolder.Generation files;
  private final NodeImpl node;
  private final Proposer proposer;
  private final TermGate gate;
  private final RaftOptions raftOptions = new RaftOptions();
  private final Feeding feeding = new Feeding();
  private final StallWatch stalls = new StallWatch();
  private volatile LogEnd snapshotEnd;
  private int electionMillis = ElectionTimeout.SHORTEST_MILLIS;
  private int roundTripMillis;
  private LogEnd applied = LogEnd.NONE;
  private long leadingTerm;
  private long followedTerm;
  private boolean following;
  private boolean stopped;
  private volatile boolean started;

  RaftRun(
      Loop loop,
      Executor blocking,
      ReplicatedLog.Machine machine,
      MemberFolder.Generation files,
      String group,
      PeerId self) {
    this.loop = loop;
    this.blocking = blocking;
    this.machine = machine;
    this.files = files;
    node = new NodeImpl(group, self);
    proposer = Proposer.of(group);
    gate = new TermGate(loop, files.term());
    snapshotEnd = files.snapshotEnd();
  }

  /** Blocks until the node has loaded its snapshot. */
  void start(RaftCaller caller, List<PeerId> peers, int snapshotSeconds) throws IOException {
    raftOptions.setSyncMeta(true);
    raftOptions.setEnableLogEntryChecksum(true);
    raftOptions.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
    raftOptions.setMaxElectionDelayMs(ELECTION_JITTER_MILLIS);
    raftOptions.setElectionHeartbeatFactor(ElectionTimeout.SHORTEST_MILLIS / HEARTBEAT_MILLIS);
    raftOptions.setDisruptorBufferSize(4096);
    RpcPlugin.Options options = new RpcPlugin.Options(caller);
    options.setRaftOptions(raftOptions);
    options.setFsm(this);
    options.setServiceFactory(files);
    options.setSnapshotUri(files.snapshots().toString());
    options.setSnapshotIntervalSecs(snapshotSeconds);
    options.setInitialConf(new Configuration(peers));
    options.setElectionTimeoutMs(ElectionTimeout.SHORTEST_MILLIS);
    options.setRpcDefaultTimeout(APPEND_TIMEOUT_MILLIS);
    options.setRpcInstallSnapshotTimeout(SNAPSHOT_TIMEOUT_MILLIS);
    options.setRpcProcessorThreadPoolSize(6);
    options.setTimerPoolSize(1);
    NodeManager.getInstance().addAddress(node.getNodeId().getPeerId().getEndpoint());
    if (!node.init(options)) {
      throw new IOException("Raft cannot start from " + files.snapshots().getParent());
    }
    // A release of JRaft that has renamed it then fails every start.
    var _ = voteTimer();
    started = true;
  }

  boolean leads() {
    return leadingTerm != 0;
  }

  boolean isFed() {
    return leads() || (following && feeding.isFed(loop.nowNanos(), roundTripMillis));
  }

  /** The last entry applied. */
  LogEnd applied() {
    return applied;
  }

  /** An empty entry is kept from the machine. */
  void append(byte[] entry, ReplicatedLog.Completion done) {
    proposer.propose(node, entry, new Proposal(loop, done), leadingTerm);
  }

  /** The one that JRaft is in. */
  private long term() {
    return files.term().getTerm();
  }

  /** The one that the other members may know it to be in. */
  long storedTerm() {
    return files.term().storedTerm();
  }

  /** Every message of JRaft's leaves through this. */
  void onceTermIsStored(Runnable send) {
    gate.execute(send);
  }

  /**
   * The term in which the loop knows itself to lead, or 0 if there has been a later one. All that
   * any leader acknowledged up to that term has been applied here.
   */
  long leadingTerm() {
    return leadingTerm == term() ? leadingTerm : 0;
  }

  /** Takes another member's request. The reply runs on the loop. */
  void serve(Message request, Consumer<Message> reply) {
    NodeImpl server = started ? node : null;
    if (request instanceof RpcRequests.AppendEntriesRequest whole) {
      watchForStall(whole);
      RpcRequests.AppendEntriesRequest append =
          withCommitsBatched(CoveredAppends.trim(whole, snapshotEnd));
      serveGated(
          server,
          append,
          response -> {
            // A deposed leader's appends say nothing of how its successor feeds this member.
            if (whole.getTerm() >= term()) {
              feeding.note(whole, response, loop.nowNanos());
            }
            reply.accept(response);
          });
    } else {
      serveGated(
          server,
          request,
          response -> {
            reply.accept(response);
            if (!stopped
                && request instanceof RpcRequests.RequestVoteRequest vote
                && response instanceof RpcRequests.RequestVoteResponse answer
                && !answer.getGranted()) {
              reportRefusal(vote);
            }
          });
    }
  }

  private void serveGated(@Nullable NodeImpl server, Message request, Consumer<Message> reply) {
    RaftResponder.serve(
        loop, blocking, server, request, response -> gate.execute(() -> reply.accept(response)));
  }

  /**
   * JRaft wakes its applying thread before it acknowledges entries, and nobody waits for a follower
   * to apply them. So it hears of commits from heartbeats, or once there are several.
   */
  private RpcRequests.AppendEntriesRequest withCommitsBatched(
      RpcRequests.AppendEntriesRequest append) {
    return append.getEntriesCount() == 0
            || append.getCommittedIndex() - applied.index() >= FOLLOWERS_BATCH
        ? append
        : append.toBuilder().setCommittedIndex(0).build();
  }

  /** A new term would not help a member whose own disk is what holds it up. */
  private void watchForStall(RpcRequests.AppendEntriesRequest append) {
    if (started
        && following
        && append.getTerm() == term()
        && append.getEntriesCount() == 0
        && !append.hasData()
        && files.log().syncNanos() < ReplicatedLog.STALLED_SYNC_NANOS
        && stalls.isStalled(append.getCommittedIndex(), node.getLastAppliedLogIndex())) {
      LOG.warn("The leader has stopped sending entries; forcing an election");
      standForElection();
    }
  }

  /** A pre-vote names the term that its sender would begin. */
  private void reportRefusal(RpcRequests.RequestVoteRequest vote) {
    if (vote.getPreVote()) {
      PeerId candidate = PeerId.parsePeer(vote.getServerId());
      if (candidate != null && vote.getTerm() == term() + 1) {
        machine.refusedPreVote(RpcPlugin.position(candidate.getEndpoint()));
      }
    } else if (vote.getTerm() == term() && files.term().getVotedFor().isEmpty()) {
      machine.refusedCandidate();
    }
  }

  /** Skips the election timeout, unless this member has just voted in an election under way. */
  void standForElection() {
    if (!started || (followedTerm != term() && !files.term().getVotedFor().isEmpty())) {
      return;
    }
    String self = node.getNodeId().getPeerId().toString();
    RpcRequests.TimeoutNowRequest request =
        RpcRequests.TimeoutNowRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(self)
            .setPeerId(self)
            .setTerm(files.term().getTerm())
            .build();
    RaftResponder.serve(loop, blocking, node, request, _ -> {});
  }

  /** From now on the machine hears nothing from this run. */
  void detach() {
    stopped = true;
    leadingTerm = 0;
    machine.leaderChanged(ReplicatedLog.NOBODY);
  }

  /** Blocks until JRaft has let go of the files. */
  void shutDown() throws InterruptedException {
    node.shutdown();
    node.join();
    files.term().awaitStored();
  }

  /** The pace of heartbeats stays, so that members may disagree about the timeout. */
  void setElectionTimeout(int millis, int extraVoteMillis, int roundTripMillis) {
    if (started && !stopped && roundTripMillis != this.roundTripMillis) {
      this.roundTripMillis = roundTripMillis;
      voteTimer().reset(ElectionTimeout.SHORTEST_MILLIS + 2 * roundTripMillis);
    }
    raftOptions.setMaxElectionDelayMs(ELECTION_JITTER_MILLIS + extraVoteMillis);
    if (started && !stopped && millis != electionMillis) {
      electionMillis = millis;
      raftOptions.setElectionHeartbeatFactor(millis / HEARTBEAT_MILLIS);
      node.resetElectionTimeoutMs(millis);
    }
  }

  /** JRaft offers no way to change how long a candidate waits, but for the random part. */
  private RepeatedTimer voteTimer() {
    try {
      Field timer = NodeImpl.class.getDeclaredField("voteTimer");
      timer.setAccessible(true);
      return (RepeatedTimer) timer.get(node);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of JRaft times votes in another way", e);
    }
  }

  /** JRaft runs it only if the entry fails; {@link #onApply} sees to success. */
  private record Proposal(Loop loop, ReplicatedLog.Completion done) implements Closure {
    @Override
    public void run(Status status) {
      loop.execute(() -> done.complete(false));
    }
  }

  @Override
  public void onApply(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      byte[] entry = toArray(entries.getData());
      LogEnd end = new LogEnd(entries.getTerm(), entries.getIndex());
      Closure done = entries.done();
      onLoop(() -> {
        applied = end;
        if (entry.length > 0) {
          machine.apply(end.index(), entry);
        }
        if (done instanceof Proposal proposal) {
          proposal.done.complete(true);
        }
      });
    }
  }

  static byte[] toArray(ByteBuffer data) {
    byte[] bytes = new byte[data.remaining()];
    data.duplicate().get(bytes);
    return bytes;
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    CompletableFuture<Supplier<byte[]>> state = new CompletableFuture<>();
    loop.execute(() -> {
      if (stopped) {
        state.cancel(false);
      } else {
        state.complete(machine.captureSnapshot());
      }
    });
    state
        .orTimeout(SNAPSHOT_TIMEOUT_MILLIS, MILLISECONDS)
        .thenApplyAsync(Supplier::get, blocking)
        .whenCompleteAsync(
            (bytes, failure) ->
                done.run(
                    failure == null
                        ? save(writer, bytes)
                        : new Status(RaftError.ESTOP, "stopping")),
            blocking);
  }

  private Status save(SnapshotWriter writer, byte[] state) {
    try {
      RaftOutter.SnapshotMeta meta = writer.getCurrentMeta();
      LogEnd end = new LogEnd(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
      MemberFolder.writeState(writer, end, state);
      snapshotEnd = end;
      return Status.OK();
    } catch (IOException e) {
      return new Status(RaftError.EIO, "cannot write a snapshot: %s", e);
    }
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    try {
      StoredLog state = MemberFolder.readState(Path.of(reader.getPath()));
      if (state != null) {
        snapshotEnd = state.end();
        onLoop(() -> machine.restore(state.snapshot()));
      }
      return state != null;
    } catch (IOException e) {
      fail(e);
      return false;
    }
  }

  @Override
  public void onLeaderStart(long term) {
    onLoop(() -> {
      leadingTerm = term;
      machine.leaderChanged(RpcPlugin.position(node.getNodeId().getPeerId().getEndpoint()));
    });
  }

  @Override
  public void onLeaderStop(Status status) {
    onLoop(() -> {
      leadingTerm = 0;
      machine.leaderChanged(ReplicatedLog.NOBODY);
    });
  }

  @Override
  public void onStartFollowing(LeaderChangeContext context) {
    int leader = RpcPlugin.position(context.getLeaderId().getEndpoint());
    onLoop(() -> {
      following = true;
      followedTerm = context.getTerm();
      machine.leaderChanged(leader);
    });
  }

  @Override
  public void onStopFollowing(LeaderChangeContext context) {
    onLoop(() -> {
      following = false;
      machine.leaderChanged(ReplicatedLog.NOBODY);
    });
  }

  @Override
  public void onError(RaftException failure) {
    fail(failure);
  }

  private void fail(Throwable cause) {
    onLoop(() -> {
      throw new IllegalStateException("Raft has failed, and this member must restart", cause);
    });
  }

  private void onLoop(Runnable task) {
    loop.execute(() -> {
      if (!stopped) {
        task.run();
      }
    });
  }
}
