package keystone.blob.schedule;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;

/** Every {@link Fetch} that is queued or in flight, by object. For the scheduler's loop. */
final class Reads {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Only an object's latest fetches are candidates to join, which bounds the cost of a read. */
  private static final int MAX_CANDIDATES = 256;

  final BlobStore store;
  final Dispatcher dispatcher;
  final BlobCounts counts;
  Consumer<String> onMissing = _ -> {};
  final Hedging hedging;
  private final Map<String, List<Fetch>> byObject = new LinkedHashMap<>();
  private final boolean failTogether;
  private boolean checking;
  private boolean failing;
  private long failingSinceNanos;
  private long failedAtNanos;

  Reads(BlobStore store, Dispatcher dispatcher, BlobCounts counts, boolean failTogether) {
    this.failTogether = failTogether;
    this.store = store;
    this.dispatcher = dispatcher;
    hedging = new Hedging(dispatcher.queue);
    this.counts = counts;
  }

  void add(String name, Lane lane, Fetch.Waiter waiter) {
    List<Fetch> fetches = byObject.computeIfAbsent(name, _ -> new ArrayList<>(2));
    for (int i = fetches.size() - 1; i >= Math.max(0, fetches.size() - MAX_CANDIDATES); i--) {
      if (fetches.get(i).tryJoin(lane, waiter)) {
        counts.joined.increment();
        return;
      }
    }
    Fetch fetch = new Fetch(this, lane, name, waiter);
    fetches.add(fetch);
    dispatcher.submit(fetch);
    planCheck(CHECK_INTERVAL_NANOS);
  }

  void remove(Fetch fetch) {
    List<Fetch> fetches = byObject.get(fetch.name);
    if (fetches != null && fetches.remove(fetch) && fetches.isEmpty()) {
      byObject.remove(fetch.name);
    }
  }

  /** A command has then failed, and its queued reads would each be tried for as long again. */
  void gaveUp(BlobException reason) {
    if (failTogether) {
      for (Fetch fetch :
          byObject.values().stream().flatMap(List::stream).filter(Fetch::isQueued).toList()) {
        fetch.lane.remove(fetch);
        fetch.fail(reason);
      }
    }
  }

  /** Learns of the store's queue from a small read that has just been sent. */
  void time(CompletableFuture<byte[]> request) {
    long sentNanos = dispatcher.nowNanos();
    StoreQueue.Group group = dispatcher.queue.send();
    request.whenCompleteAsync(
        (_, failure) -> {
          if (failure == null) {
            group.answered(dispatcher.nowNanos() - sentNanos, dispatcher.nowNanos());
          } else if (BlobException.of(failure).kind() == BlobException.Kind.THROTTLED) {
            dispatcher.queue.throttled();
          }
        },
        dispatcher.loop);
  }

  void noteAnswer() {
    failing = false;
  }

  /** Returns for how long every attempt has failed, with no gap between them as long as this. */
  long noteFailure(long gapNanos) {
    long nowNanos = dispatcher.nowNanos();
    failingSinceNanos =
        failing && nowNanos - failedAtNanos < gapNanos ? failingSinceNanos : nowNanos;
    failing = true;
    failedAtNanos = nowNanos;
    return nowNanos - failingSinceNanos;
  }

  /** One timer serves all reads, and stops when there are none. */
  private void planCheck(long delayNanos) {
    if (!checking && !byObject.isEmpty()) {
      checking = true;
      dispatcher.loop.schedule(delayNanos, this::check);
    }
  }

  private void check() {
    checking = false;
    long nowNanos = dispatcher.nowNanos();
    List<Fetch> all = new ArrayList<>();
    byObject.values().forEach(all::addAll);
    all.forEach(fetch -> fetch.check(nowNanos));
    planCheck(CHECK_INTERVAL_NANOS * (1 + all.size() / 4096));
  }
}
