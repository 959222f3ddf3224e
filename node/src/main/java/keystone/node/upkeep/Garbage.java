package keystone.node.upkeep;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keystone.blob.BlobException;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.node.replica.Copy;
import keystone.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes objects that no manifest can name again, after a grace time for reads under way (F3).
 *
 * <p>The queue is only in memory. What a crash forgets, and what a deposed primary uploaded in
 * vain, {@link Sweeps} finds later. Call it on the node's loop only.
 */
public final class Garbage {
  private static final Logger LOG = LoggerFactory.getLogger(Garbage.class);
  private static final int MAX_DELETES = 16;
  private static final long WARNING_GAP_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Loop loop;
  private final BlobStore blobs;
  private final BooleanSupplier permitted;
  private final long graceNanos;
  private final Predicate<String> mayDelete;
  private final ArrayDeque<Doomed> queue = new ArrayDeque<>();
  private final LateUploads lateUploads = new LateUploads();
  private final Map<String, String> refusals = new LinkedHashMap<>();
  private long warnedAtNanos;
  private long lateRoundAtNanos;
  private long tickedAtNanos;
  private int deleting;

  /** By how much deletes are put off, since an outage has held them back. */
  private long lagNanos;

  private record Doomed(String name, long dueNanos, Runnable onDeleted) {}

  /**
   * Makes an empty queue.
   *
   * @param permitted whether the bucket is known to be this cluster's now (B2)
   * @param mayDelete false for the objects that an earlier cluster's history still needs (K8)
   */
  public Garbage(
      Loop loop,
      BlobStore blobs,
      BooleanSupplier permitted,
      Predicate<String> mayDelete,
      long graceNanos) {
    this.mayDelete = mayDelete;
    this.permitted = permitted;
    this.loop = loop;
    this.blobs = blobs;
    this.graceNanos = graceNanos;
    lateRoundAtNanos = loop.nowNanos();
    tickedAtNanos = loop.nowNanos();
    warnedAtNanos = loop.nowNanos() - WARNING_GAP_NANOS;
  }

  /** Why the store will not delete some object, until it has done so. */
  public Optional<String> setAside() {
    return refusals.values().stream().findFirst().map(why -> "the deletion of garbage: " + why);
  }

  /** How many objects wait to be deleted. */
  public int size() {
    return queue.size() + deleting;
  }

  /** For {@link WriteGuard#unanswered}. Any thread may call. */
  public void unanswered(String name) {
    loop.execute(() -> lateUploads.unanswered(name));
  }

  /** How many deleted objects may yet be brought back by an upload that was given up. */
  int mayReturn() {
    return lateUploads.doomedCount();
  }

  public void tick() {
    if (loop.nowNanos() - lateRoundAtNanos >= graceNanos && permitted.getAsBoolean()) {
      lateRoundAtNanos = loop.nowNanos();
      lateUploads.nextRound().forEach(blobs::delete);
    }
    reviewLag(loop.nowNanos());
    deleteDue();
  }

  /** What was held back goes at twice the rate at which it fell due, with no pause before it. */
  private void reviewLag(long nowNanos) {
    long elapsedNanos = nowNanos - tickedAtNanos;
    tickedAtNanos = nowNanos;
    long overdueNanos = queue.isEmpty() ? 0 : Math.max(0, nowNanos - queue.peek().dueNanos);
    lagNanos =
        permitted.getAsBoolean()
            ? Math.clamp(lagNanos - elapsedNanos, 0, overdueNanos)
            : overdueNanos;
  }

  private void deleteDue() {
    while (deleting < MAX_DELETES
        && !queue.isEmpty()
        && permitted.getAsBoolean()
        && loop.nowNanos() - queue.peek().dueNanos >= lagNanos) {
      Doomed doomed = queue.remove();
      deleting++;
      blobs
          .delete(doomed.name)
          .whenCompleteAsync(
              (_, failure) -> {
                deleting--;
                if (failure == null) {
                  refusals.remove(doomed.name);
                  lateUploads.doom(doomed.name);
                  doomed.onDeleted.run();
                  deleteDue();
                } else {
                  if (!BlobException.of(failure).retryable()) {
                    refusals.put(
                        doomed.name, String.valueOf(BlobException.of(failure).getMessage()));
                  }
                  warn("delete an object", failure);
                  add(List.of(doomed.name), doomed.onDeleted);
                }
              },
              loop);
    }
  }

  private void warn(String action, Throwable failure) {
    if (loop.nowNanos() - warnedAtNanos >= WARNING_GAP_NANOS) {
      warnedAtNanos = loop.nowNanos();
      LOG.warn("Cannot {}: {}", action, BlobException.of(failure).getMessage());
    }
  }

  /** Every object that the copy's manifests name, the installed one and all later ones. */
  static Set<String> namedBy(Copy copy) {
    Set<String> names = new HashSet<>(copy.data().manifest().objectNames());
    copy.uninstalled().forEach(logged -> names.addAll(logged.manifest().objectNames()));
    return names;
  }

  void add(Collection<String> names) {
    add(names, () -> {});
  }

  void add(Collection<String> unused, Runnable onAllDeleted) {
    addFromAnyFolder(unused.stream().filter(mayDelete).toList(), onAllDeleted);
  }

  /** For objects that no cluster can use, even the one in whose folder they are (K14). */
  void addFromAnyFolder(List<String> names, Runnable onAllDeleted) {
    long dueNanos = loop.nowNanos() + graceNanos;
    int[] left = {names.size()};
    Runnable onDeleted =
        () -> {
          if (--left[0] == 0) {
            onAllDeleted.run();
          }
        };
    names.stream().sorted().forEach(name -> queue.add(new Doomed(name, dueNanos, onDeleted)));
    if (names.isEmpty()) {
      onAllDeleted.run();
    }
  }

  /** Clears up after a job that failed, and so logged nothing. */
  void addAllUnder(String prefix) {
    lateUploads.doom(prefix);
    list(prefix, this::add);
  }

  private void list(String prefix, Consumer<List<String>> then) {
    list(List.of(prefix), then, () -> {});
  }

  /** Gives the names under all of the prefixes, or else fails. */
  void list(Collection<String> prefixes, Consumer<List<String>> then, Runnable onFailure) {
    List<CompletableFuture<List<BlobInfo>>> listings = prefixes.stream().map(blobs::list).toList();
    CompletableFuture.allOf(listings.toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, failure) -> {
          if (failure == null) {
            List<String> found =
                listings.stream().flatMap(one -> one.join().stream()).map(BlobInfo::name).toList();
            loop.execute(() -> then.accept(found));
          } else {
            loop.execute(() -> warn("list a folder for its garbage", failure));
            loop.execute(onFailure);
          }
        });
  }
}
