package keystone.blob.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.blob.BlobException.Kind;
import keystone.blob.Endpoint;
import keystone.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the endpoints that have stopped answering while most others do, and fails the writes that
 * wait for them, so that their jobs can start again under other names.
 *
 * <p>A write may take long only because it is large, so it prompts a probe of its endpoint and is
 * no evidence itself. The others are probed only when one newly fails that. For the scheduler's
 * loop, but any thread may call {@link #isSilent}.
 */
final class SilentEndpoints {
  private static final Logger LOG = LoggerFactory.getLogger(SilentEndpoints.class);

  /** Several times an object store's p99, both for a write to prompt probes and for those. */
  private static final long PATIENCE_MILLIS = 500;

  private final Loop loop;
  private final List<Endpoint> endpoints;
  private final Set<Write> writes = new LinkedHashSet<>();
  private volatile BitSet silent = new BitSet();
  private BitSet unanswering = new BitSet();
  private boolean reviewing;

  private record Write(int endpoint, long sinceNanos, CompletableFuture<?> result) {}

  SilentEndpoints(Loop loop, List<Endpoint> endpoints) {
    this.loop = loop;
    this.endpoints = endpoints;
  }

  boolean isSilent(int endpoint) {
    return silent.get(endpoint);
  }

  void watch(int endpoint, CompletableFuture<?> result) {
    if (endpoints.size() > 1) {
      Write write = new Write(endpoint, loop.nowNanos(), result);
      writes.add(write);
      result.whenCompleteAsync((_, _) -> writes.remove(write), loop);
      planReview();
    }
  }

  private void planReview() {
    if (!reviewing && !(writes.isEmpty() && silent.isEmpty())) {
      reviewing = true;
      loop.schedule(MILLISECONDS.toNanos(PATIENCE_MILLIS), this::review);
    }
  }

  private void review() {
    long dueNanos = loop.nowNanos() - MILLISECONDS.toNanos(PATIENCE_MILLIS);
    BitSet suspects = (BitSet) unanswering.clone();
    writes.stream()
        .filter(write -> write.sinceNanos - dueNanos <= 0)
        .forEach(write -> suspects.set(write.endpoint));
    probe(suspects.stream())
        .thenCompose(found ->
            found.stream().allMatch(unanswering::get)
                ? CompletableFuture.completedFuture(found)
                : probe(IntStream.range(0, endpoints.size()).filter(at -> !found.get(at)))
                    .thenApply(others -> {
                      others.or(found);
                      return others;
                    }))
        .thenAccept(found -> judge(found, !suspects.isEmpty()));
  }

  /** Completes, on the loop, with those that do not answer. */
  private CompletableFuture<BitSet> probe(IntStream positions) {
    BitSet found = new BitSet();
    return CompletableFuture.allOf(
            positions
                .mapToObj(at ->
                    endpoints
                        .get(at)
                        .answersWithin(PATIENCE_MILLIS)
                        .thenAcceptAsync(did -> found.set(at, !did), loop))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> found);
  }

  private void judge(BitSet failed, boolean hasProbed) {
    unanswering = failed;
    BitSet found = 2 * failed.cardinality() > endpoints.size() ? new BitSet() : failed;
    if (!found.equals(silent)) {
      LOG.warn(
          "Blob endpoints that new objects avoid: {}",
          found.stream().mapToObj(endpoints::get).toList());
    }
    silent = found;
    for (Write write : List.copyOf(writes)) {
      if (found.get(write.endpoint)) {
        write.result.completeExceptionally(
            new BlobException(Kind.UNAVAILABLE, endpoints.get(write.endpoint) + " is silent"));
      }
    }
    // No endpoint is probed more than once a second.
    loop.schedule(
        hasProbed ? MILLISECONDS.toNanos(PATIENCE_MILLIS) : 0,
        () -> {
          reviewing = false;
          planReview();
        });
  }
}
