package keystone.store.tier;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.CachingBlobStore;
import keystone.store.page.Footer;
import org.jspecify.annotations.Nullable;

/**
 * Reads footers, and keeps them in their handles while there is room. Whoever asked for one that is
 * not kept holds it for as long as it needs it. Thread-safe.
 */
public final class Footers {
  private final CachingBlobStore blobs;
  private final Map<StoredObject, Flight> flights = new HashMap<>();
  private long limitBytes;
  private long sizeBytes;

  private record Flight(Priority priority, CompletableFuture<Footer> footer) {
    /** It must be as urgent. A query's request may be refused, which must not fail a load. */
    boolean canServe(Priority other) {
      return priority.compareTo(other) <= 0 && priority.isAwaited() == other.isAwaited();
    }
  }

  Footers(CachingBlobStore blobs, long limitBytes) {
    this.blobs = blobs;
    this.limitBytes = limitBytes;
  }

  /**
   * After a failover thousands of reads want the same footers at once, so they share one request
   * and one decoding.
   */
  public CompletableFuture<Footer> fetch(StoredObject object, Urgency urgency) {
    Flight flight = new Flight(urgency.priority(), new CompletableFuture<>());
    synchronized (this) {
      Footer kept = object.keptFooter;
      if (kept != null) {
        return CompletableFuture.completedFuture(kept);
      }
      Flight earlier = flights.get(object);
      if (earlier != null && earlier.canServe(flight.priority)) {
        return earlier.footer.copy();
      }
      flights.put(object, flight);
    }
    CompletableFuture<byte[]> page =
        blobs.get(object.name(), object.bodyBytes(), object.footerBytes(), urgency);
    object
        .checked(page, object.bodyBytes(), object::footerOfPage, blobs, urgency)
        .whenComplete((footer, failure) -> land(object, flight, footer, failure));
    return flight.footer.copy();
  }

  private void land(
      StoredObject object, Flight flight, @Nullable Footer footer, @Nullable Throwable failure) {
    synchronized (this) {
      flights.remove(object, flight);
      if (footer != null) {
        offer(object, footer);
      }
    }
    if (footer != null) {
      flight.footer.complete(footer);
    } else {
      flight.footer.completeExceptionally(failure);
    }
  }

  synchronized void offer(StoredObject object, Footer footer) {
    if (sizeBytes + object.footerMemoryBytes <= limitBytes) {
      keep(object, footer);
    }
  }

  /** Keeps a footer whose room has been found already. */
  synchronized void keep(StoredObject object, Footer footer) {
    if (object.keptFooter == null && !object.dropped) {
      object.keptFooter = footer;
      sizeBytes += object.footerMemoryBytes;
    }
  }

  synchronized void evict(StoredObject object) {
    if (object.keptFooter != null) {
      object.keptFooter = null;
      sizeBytes -= object.footerMemoryBytes;
    }
  }

  synchronized void setLimit(long bytes) {
    limitBytes = bytes;
  }

  synchronized long sizeBytes() {
    return sizeBytes;
  }
}
