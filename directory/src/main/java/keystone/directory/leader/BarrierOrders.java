package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.runtime.Loop;
import keystone.wire.Peer;
import keystone.wire.directory.BarrierOrder;
import keystone.wire.directory.BarrierReply;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.BucketNews;
import keystone.wire.directory.UploadBarrier;
import org.jspecify.annotations.Nullable;

/**
 * Has one of the processes that wait for an upload barrier write it, and logs it (B8). It serves
 * all that had asked before the order, so the whole cluster writes one upload barrier at a time on
 * each endpoint.
 */
final class BarrierOrders {
  /** One that still waits repeats its request many times in this. */
  private static final long FORGET_NANOS = SECONDS.toNanos(2);

  private static final class Asker {
    final long id;
    final int endpoint;
    Peer peer;
    long heardNanos;
    long ticket;
    long servedTicket;
    @Nullable UploadBarrier barrier;
    @Nullable Issued issued;
    boolean proposed;

    Asker(BarrierRequest request, Peer peer) {
      id = request.asker();
      endpoint = request.endpoint();
      this.peer = peer;
    }

    boolean waits() {
      return ticket > servedTicket;
    }
  }

  /** An order, with each asker's ticket as it was then. */
  private record Issued(BarrierOrder order, long atNanos, Map<Long, Long> tickets) {}

  private final Loop loop;
  private final DirectoryState state;
  private final Rounds rounds;
  private final NewestReports newest;

  /** Every node may ask at every endpoint several times a second, so no request may walk these. */
  private final Map<Integer, Map<Long, Asker>> askersByEndpoint = new HashMap<>();

  private final Map<Integer, Asker> lastOrderedByEndpoint = new HashMap<>();

  BarrierOrders(Loop loop, DirectoryState state, Rounds rounds, NewestReports newest) {
    this.loop = loop;
    this.state = state;
    this.rounds = rounds;
    this.newest = newest;
  }

  void request(Peer from, BarrierRequest request) {
    Map<Long, Asker> askers = askersAt(request.endpoint());
    Asker asker = askers.computeIfAbsent(request.asker(), _ -> new Asker(request, from));
    asker.peer = from;
    asker.heardNanos = loop.nowNanos();
    asker.ticket = Math.max(asker.ticket, request.ticket());
    Issued issued = openOrderOf(asker);
    BarrierRequest.Written written = request.written();
    if (issued != null && written != null && written.order() == issued.order.id()) {
      propose(asker, issued, issued.order.next(written.nonce()));
    }
    answer(asker);
  }

  void check() {
    for (Map<Long, Asker> askers : askersByEndpoint.values()) {
      askers.values().removeIf(asker -> loop.nowNanos() - asker.heardNanos > FORGET_NANOS);
    }
  }

  private void propose(Asker writer, Issued issued, UploadBarrier barrier) {
    if (!writer.proposed) {
      writer.proposed = true;
      rounds.propose(new Command.AddBarrier(barrier));
      rounds.afterNext(_ -> {
        writer.proposed = false;
        if (barrier.equals(state.barriers().latest(barrier.endpoint()))) {
          logged(barrier, issued);
        }
      });
    }
  }

  private void logged(UploadBarrier barrier, Issued issued) {
    for (Asker asker : waitingAt(barrier.endpoint())) {
      asker.servedTicket = Math.max(asker.servedTicket, issued.tickets.getOrDefault(asker.id, 0L));
      asker.barrier = barrier;
      answer(asker);
    }
  }

  private void answer(Asker asker) {
    if (asker.waits() && openOrderOf(asker) == null && !isAnotherAtWork(asker.endpoint)) {
      asker.issued = issue(asker.endpoint);
      lastOrderedByEndpoint.put(asker.endpoint, asker);
    }
    Issued issued = openOrderOf(asker);
    asker.peer.send(
        new BarrierReply(
            asker.id,
            asker.servedTicket,
            asker.barrier,
            issued == null ? null : issued.order,
            issued == null ? BucketNews.NONE : newest.newsOf(asker.endpoint)));
  }

  private Issued issue(int endpoint) {
    return new Issued(
        new BarrierOrder(
            loop.random().nextLong(), endpoint, ownerEpoch(), state.barriers().latest(endpoint)),
        loop.nowNanos(),
        waitingAt(endpoint).stream().collect(Collectors.toMap(at -> at.id, at -> at.ticket)));
  }

  private boolean isAnotherAtWork(int endpoint) {
    Asker writer = lastOrderedByEndpoint.get(endpoint);
    Issued issued = writer != null && writer.waits() ? openOrderOf(writer) : null;
    return issued != null && loop.nowNanos() - issued.atNanos < BarrierOrder.PATIENCE_NANOS;
  }

  /** An order is void once any upload barrier has followed the one that it names. */
  private @Nullable Issued openOrderOf(Asker asker) {
    Issued issued = asker.issued;
    return issued != null
            && issued.order.ownerEpoch() == ownerEpoch()
            && Objects.equals(issued.order.latest(), state.barriers().latest(asker.endpoint))
        ? issued
        : null;
  }

  private List<Asker> waitingAt(int endpoint) {
    return askersAt(endpoint).values().stream().filter(Asker::waits).toList();
  }

  private Map<Long, Asker> askersAt(int endpoint) {
    return askersByEndpoint.computeIfAbsent(endpoint, _ -> new LinkedHashMap<>());
  }

  private int ownerEpoch() {
    return state.image().ownerRecord().ownerEpoch();
  }
}
