package keystone.directory.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.io.ByteReader;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.AdminReply;
import keystone.wire.directory.AdminRequest;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.Standstill;
import keystone.wire.directory.WrongLevel;
import org.jspecify.annotations.Nullable;

/** Asks the directory for the cluster's status, or to move partitions. Any thread may call. */
public final class AdminClient {
  private static final long RESEND_NANOS = MILLISECONDS.toNanos(100);

  /** A reply counts as still arriving for so long after its latest bytes. */
  private static final long GAP_NANOS = 20 * RESEND_NANOS;

  private record Call(AdminCommand command, CompletableFuture<ClusterStatus> result) {}

  private final Loop loop;
  private final List<Address> members;
  private final LeaderLink link;
  private final Map<Long, Call> calls = new HashMap<>();
  private long office;
  private long arrivingUntilNanos;
  private volatile @Nullable Standstill standstill;

  /** Call it on the loop, or before the loop has work. */
  public AdminClient(Loop loop, Network network, List<Address> members) {
    this.loop = loop;
    this.members = members;
    this.link = new LeaderLink(network, members, new Replies());
    arrivingUntilNanos = loop.nowNanos();
  }

  /** Why the directory does not serve, if a member has said so since a leader last answered. */
  public @Nullable Standstill standstill() {
    return standstill;
  }

  public CompletableFuture<ClusterStatus> status(Duration timeout) {
    return call(new AdminCommand.Status(), timeout);
  }

  /**
   * Applies a command, and gives the status just after it. The future fails with a {@link
   * KeystoneException} if the command is refused, or if no leader answers in time. The time in
   * which a large reply is arriving does not count.
   */
  public CompletableFuture<ClusterStatus> call(AdminCommand command, Duration timeout) {
    CompletableFuture<ClusterStatus> result = new CompletableFuture<>();
    loop.execute(() -> {
      long id = loop.random().nextLong();
      calls.put(id, new Call(command, result));
      send(id, loop.nowNanos() + timeout.toNanos());
    });
    return result;
  }

  /** Drops its connection. A later call makes a new one. Call it on the loop. */
  void close() {
    link.close();
  }

  private void send(long id, long deadlineNanos) {
    Call call = calls.get(id);
    if (call == null) {
      return;
    }
    if (loop.nowNanos() - arrivingUntilNanos < 0) {
      // Each resend would put another copy of the whole image on a slow link.
      loop.schedule(RESEND_NANOS, () -> send(id, deadlineNanos + RESEND_NANOS));
      return;
    }
    if (loop.nowNanos() - deadlineNanos > 0) {
      calls.remove(id);
      Standstill why = standstill;
      call.result.completeExceptionally(
          new KeystoneException(
              ErrorCode.UNAVAILABLE,
              "no leader of the directory answered, among "
                  + members
                  + (why == null ? "" : ": " + why.reason())));
      return;
    }
    link.doubtLeader();
    link.send(new AdminRequest(id, office, loop.level().supported(), call.command));
    loop.schedule(RESEND_NANOS, () -> send(id, deadlineNanos));
  }

  private final class Replies implements Receiver {
    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      arrivingUntilNanos = loop.nowNanos();
      take(from, tag, body);
    }

    @Override
    public void arriving(Peer from) {
      arrivingUntilNanos = loop.nowNanos() + GAP_NANOS;
    }
  }

  private void take(Peer from, int tag, ByteReader body) {
    if (tag == Standstill.TAG) {
      standstill = Standstill.read(body);
    }
    if (tag == WrongLevel.TAG) {
      KeystoneException refusal =
          new KeystoneException(
              ErrorCode.ARGUMENT, loop.level().refuse(WrongLevel.read(body).active()));
      List<Call> refused = List.copyOf(calls.values());
      calls.clear();
      refused.forEach(call -> call.result.completeExceptionally(refusal));
    }
    if (tag != AdminReply.TAG) {
      return;
    }
    standstill = null;
    AdminReply reply = AdminReply.read(body);
    Call call = calls.get(reply.id());
    if (call == null) {
      return;
    }
    loop.level().hear(reply.status().image().level());
    if (reply.resendTo() != 0) {
      office = reply.resendTo();
      from.send(new AdminRequest(reply.id(), office, loop.level().supported(), call.command));
      return;
    }
    calls.remove(reply.id());
    if (reply.error().isEmpty()) {
      call.result.complete(reply.status());
    } else {
      call.result.completeExceptionally(new KeystoneException(ErrorCode.ARGUMENT, reply.error()));
    }
  }
}
