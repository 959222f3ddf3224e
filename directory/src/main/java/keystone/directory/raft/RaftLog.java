package keystone.directory.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import keystone.directory.admission.LogEnd;
import keystone.directory.admission.StoredLog;
import keystone.directory.consensus.ClusterIds;
import keystone.directory.consensus.ReplicatedLog;
import keystone.model.io.ByteReader;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import org.jspecify.annotations.Nullable;

/** The real replicated log, on JRaft. Use it on its loop. */
public final class RaftLog implements ReplicatedLog, Receiver {
  private interface Blocking<T> {
    T run() throws IOException, InterruptedException;
  }

  private final Loop loop;
  private final String group;
  private final List<PeerId> peers;
  private final PeerId self;
  private final int snapshotSeconds;
  private final MemberFolder folder;
  private final RaftCaller caller;
  private final PacketLoss loss = new PacketLoss();
  private List<Peer> lastAppender = List.of();

  private final ExecutorService blocking =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("raft-blocking-", 0).factory());
  private @Nullable StoredLog found;

  private MemberFolder.@Nullable Generation generation;
  private @Nullable RaftRun run;
  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(true);
  private boolean closed;
  private @Nullable Machine driven;

  /** Completes a stored snapshot from the entries before it that are still on disk, by index. */
  public interface SnapshotUpgrade {
    byte[] apply(byte[] snapshot, SortedMap<Long, byte[]> covered);
  }

  /**
   * Reads the member's folder, and changes nothing in it yet.
   *
   * @param snapshotSeconds the time between snapshots. The log is cut at the last but one
   */
  public RaftLog(
      Loop loop,
      Network network,
      Path path,
      List<Address> members,
      int position,
      int snapshotSeconds,
      SnapshotUpgrade upgrade)
      throws IOException {
    this.loop = loop;
    this.snapshotSeconds = snapshotSeconds;
    group = "directory-" + members.get(position).port();
    peers = IntStream.range(0, members.size()).mapToObj(RpcPlugin::peer).toList();
    self = RpcPlugin.peer(position);
    folder = new MemberFolder(path, peers, self, upgrade);
    found = folder.read();
    caller =
        new RaftCaller(loop, network, members, position, this::clusterId, this::onceTermIsStored);
  }

  /** Whether a tag is that of a message of JRaft's, for {@link #receive}. */
  public static boolean takes(int tag) {
    return tag == RaftCall.REQUEST || tag == RaftCaller.KEEP_OPEN;
  }

  @Override
  public StoredLog found() {
    StoredLog log = requireNonNull(found);
    found = null;
    return log;
  }

  @Override
  public void replay(StoredLog log, ObjLongConsumer<byte[]> entries) {
    for (byte[] bytes : log.entries()) {
      LogEntry entry = FileLogStorage.CODEC.decoder().decode(bytes);
      commandsOf(entry).ifPresent(commands -> entries.accept(commands, entry.getId().getIndex()));
    }
  }

  /** Nothing for an entry that is Raft's own. */
  static Optional<byte[]> commandsOf(LogEntry entry) {
    return entry.getType() == EnumOutter.EntryType.ENTRY_TYPE_DATA && entry.getData().hasRemaining()
        ? Optional.of(RaftRun.toArray(entry.getData()))
        : Optional.empty();
  }

  @Override
  public void append(byte[] entry, Completion done) {
    if (run != null && run.leads()) {
      run.append(entry, done);
      caller.sendQueued();
    } else {
      loop.execute(() -> done.complete(false));
    }
  }

  @Override
  public LogEnd applied() {
    return requireNonNull(run).applied();
  }

  @Override
  public long term() {
    return run == null ? 0 : run.storedTerm();
  }

  @Override
  public long leadingTerm() {
    return run == null ? 0 : run.leadingTerm();
  }

  @Override
  public boolean isFed() {
    return run != null && run.isFed();
  }

  @Override
  public int absentMembers() {
    return peers.size() - (leadingTerm() == 0 ? 0 : 1 + caller.fedMembers());
  }

  @Override
  public long syncNanos() {
    return generation == null ? 0 : generation.log().syncNanos();
  }

  /** Only a leader's requests, and the answers to them, are many enough to judge by. */
  @Override
  public double lossShare() {
    return loss.share(leadingTerm() == 0 ? lastAppender : caller.linksToOthers());
  }

  @Override
  public void setElectionTimeout(int millis, int extraVoteMillis, int roundTripMillis) {
    caller.setRoundTripMillis(roundTripMillis);
    if (run != null) {
      run.setElectionTimeout(millis, extraVoteMillis, roundTripMillis);
    }
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    if (tag == RaftCaller.KEEP_OPEN) {
      return;
    }
    RaftCall call = RaftCall.read(tag, body);
    if (!ClusterIds.mayBeSame(call.clusterId(), clusterId())) {
      return;
    }
    Message request = call.message();
    if (request instanceof RpcRequests.AppendEntriesRequest && !lastAppender.contains(from)) {
      lastAppender = List.of(from);
    }
    Consumer<Message> reply =
        response ->
            from.send(requireNonNull(RaftCall.of(RaftCall.RESPONSE, call.number(), response)));
    if (run == null) {
      RaftResponder.serve(loop, blocking, null, request, reply);
    } else {
      run.serve(request, reply);
    }
  }

  private void onceTermIsStored(Runnable send) {
    if (run != null) {
      run.onceTermIsStored(send);
    }
  }

  private long clusterId() {
    return driven == null ? 0 : driven.clusterId();
  }

  @Override
  public void standForElection() {
    if (run != null) {
      run.standForElection();
    }
  }

  @Override
  public void store(StoredLog log, Runnable done) {
    inBackground(
        () -> folder.replace(log),
        written -> {
          generation = written;
          done.run();
        });
  }

  @Override
  public void start(Machine machine) {
    if (closed) {
      return;
    }
    machine.restore(new byte[0]);
    driven = machine;
    RaftRun started = new RaftRun(loop, blocking, machine, requireNonNull(generation), group, self);
    run = started;
    inBackground(
        () -> {
          started.start(caller, peers, snapshotSeconds);
          return started;
        },
        _ -> {});
  }

  @Override
  public void stop(Consumer<StoredLog> done) {
    stopRun();
    inBackground(folder::read, done);
  }

  /**
   * Stops Raft, which hands on the lead if it has it. The loop must run until the future is done.
   */
  public CompletableFuture<?> close() {
    stopRun();
    closed = true;
    return lastTask;
  }

  private void stopRun() {
    RaftRun stopping = run;
    run = null;
    if (stopping != null) {
      stopping.detach();
      inBackground(
          () -> {
            stopping.shutDown();
            return stopping;
          },
          _ -> {});
    }
  }

  /**
   * Runs tasks off the loop, one after another. A failure is thrown on the loop, to end the
   * process.
   */
  private <T> void inBackground(Blocking<T> task, Consumer<T> done) {
    if (closed) {
      return;
    }
    lastTask =
        lastTask.thenRunAsync(
            () -> {
              try {
                T result = task.run();
                loop.execute(() -> done.accept(result));
              } catch (IOException | InterruptedException | RuntimeException | LinkageError e) {
                loop.execute(() -> {
                  throw new IllegalStateException("the directory cannot use its folder", e);
                });
              }
            },
            blocking);
  }
}
