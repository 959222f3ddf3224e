package keystone.blob.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.BlobException.Kind;
import keystone.blob.Endpoint;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the endpoints that have stopped answering while most others do, and fails the writes that
 * wait for them, so that their jobs can start again under other names.
 *
 * <p>A write may take long only because it is large, so it prompts a probe of every endpoint and is
 * no evidence itself. For the scheduler's loop, but any thread may call {@link #isSilent}.
 */
final class SilentEndpoints {
  private static final Logger LOG = LoggerFactory.getLogger(SilentEndpoints.class);

  /** Several times an object store's p99, both for a write to prompt probes and for those. */
  private static final long PATIENCE_MILLIS = 500;

  private final Loop loop;
  private final List<Endpoint> endpoints;
  private final Set<Write> writes = new LinkedHashSet<>();
  private volatile BitSet silent = new BitSet();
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
    if (silent.isEmpty() && writes.stream().allMatch(write -> write.sinceNanos - dueNanos > 0)) {
      reviewing = false;
      planReview();
      return;
    }
    List<CompletableFuture<Boolean>> probes =
        endpoints.stream().map(SilentEndpoints::answers).toList();
    CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .thenRunAsync(() -> judge(probes), loop);
  }

  /** That there is no such object is as good an answer as any. */
  private static CompletableFuture<Boolean> answers(Endpoint endpoint) {
    return endpoint
        .store()
        .get("probe", 0, 1, new Urgency(Priority.LOOKUP, PATIENCE_MILLIS))
        .handle((_, failure) -> {
          Kind kind = failure == null ? Kind.MISSING : BlobException.of(failure).kind();
          return kind != Kind.TIMED_OUT && kind != Kind.UNAVAILABLE;
        });
  }

  private void judge(List<CompletableFuture<Boolean>> probes) {
    BitSet found = new BitSet();
    for (int at = 0; at < probes.size(); at++) {
      found.set(at, !probes.get(at).join());
    }
    if (2 * found.cardinality() > probes.size()) {
      found.clear();
    }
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
    reviewing = false;
    planReview();
  }
}
