package keystone.directory.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import org.jspecify.annotations.Nullable;

/** Sends JRaft's requests over Keystone's network, and matches the responses to them. */
final class RaftCaller implements Receiver {
  /** The tag of an empty message, which needs no answer. */
  static final int KEEP_OPEN = 174;

  private static final long KEEP_OPEN_NANOS = SECONDS.toNanos(1);

  private record KeepOpen(int tag) implements keystone.wire.Message {
    @Override
    public void write(ByteWriter out) {}
  }

  private record Pending(int member, Message request, InvokeCallback callback, Loop.Timer timer) {}

  private final Loop loop;
  private final LongSupplier clusterId;
  private final List<Network.Link> links;
  private final List<Network.Link> others;
  private final List<Feeding> feedings;
  private final AtomicLong lastNumber = new AtomicLong();
  private final Queue<Runnable> queued = new ConcurrentLinkedQueue<>();
  private final Map<Long, Pending> pending = new LinkedHashMap<>();
  private final Executor gate;
  private int roundTripMillis;

  /** The gate lets each request leave, in order, or loses it. */
  RaftCaller(
      Loop loop,
      Network network,
      List<Address> members,
      int self,
      LongSupplier clusterId,
      Executor gate) {
    this.gate = gate;
    this.clusterId = clusterId;
    this.loop = loop;
    this.links = members.stream().map(member -> network.connect(member, this)).toList();
    this.feedings = members.stream().map(_ -> new Feeding()).toList();
    this.others = links.stream().filter(link -> !link.equals(links.get(self))).toList();
    loop.execute(this::keepOpen);
  }

  /**
   * Followers say nothing to each other until an election, which should not wait for a handshake.
   */
  private void keepOpen() {
    others.forEach(link -> link.send(new KeepOpen(KEEP_OPEN)));
    loop.schedule(KEEP_OPEN_NANOS, this::keepOpen);
  }

  /** JRaft fixes a leader's timeouts when its term begins, and some for good (T16). */
  void setRoundTripMillis(int millis) {
    roundTripMillis = millis;
  }

  List<Network.Link> linksToOthers() {
    return others;
  }

  /** How many other members this one has lately kept up to date. */
  int fedMembers() {
    return (int)
        feedings.stream()
            .filter(feeding -> feeding.isFed(loop.nowNanos(), roundTripMillis))
            .count();
  }

  /** Any thread may call. */
  void call(int member, Message request, InvokeCallback callback, long timeoutMillis)
      throws RemotingException {
    RaftCall call = RaftCall.of(RaftCall.REQUEST, lastNumber.incrementAndGet(), request);
    if (call == null) {
      throw new RemotingException("members do not exchange " + request.getClass().getSimpleName());
    }

    queued.add(() -> {
      Loop.Timer timer =
          loop.schedule(
              MILLISECONDS.toNanos(timeoutMillis + 2L * roundTripMillis),
              () -> end(call.number(), null, new InvokeTimeoutException("no response")));
      pending.put(call.number(), new Pending(member, request, callback, timer));
      gate.execute(() -> links.get(member).send(call.from(clusterId.getAsLong())));
    });
    loop.execute(this::sendQueued);
  }

  /** Call it on the loop, to have the calls that were made there leave in this turn. */
  void sendQueued() {
    for (Runnable send = queued.poll(); send != null; send = queued.poll()) {
      send.run();
    }
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    RaftCall response = RaftCall.read(tag, body);
    end(response.number(), response.message(), null);
  }

  @Override
  public void disconnected(Peer peer) {
    List<Long> lost =
        pending.entrySet().stream()
            .filter(entry -> links.get(entry.getValue().member).equals(peer))
            .map(Map.Entry::getKey)
            .toList();
    lost.forEach(number -> end(number, null, new RemotingException("not connected")));
  }

  private void end(long number, @Nullable Message response, @Nullable Throwable failure) {
    Pending call = pending.remove(number);
    if (call == null) {
      return;
    }
    call.timer.cancel();
    // What follows an append never waits for a disk, so it can skip the hand-off to a JRaft thread.
    if (call.request instanceof RpcRequests.AppendEntriesRequest append) {
      feedings.get(call.member).note(append, response, loop.nowNanos());
      call.callback.complete(response, failure);
      return;
    }
    try {
      call.callback.executor().execute(() -> call.callback.complete(response, failure));
    } catch (RejectedExecutionException stopped) {
      call.callback.complete(null, stopped);
    }
  }
}
