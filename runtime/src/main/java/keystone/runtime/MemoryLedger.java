package keystone.runtime;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Gives out a fixed amount of memory, so that no two users count on the same bytes. Thread-safe.
 *
 * <p>Each kind of user has a {@link Share} for its small claims, which no other kind can take. The
 * rest is common, and goes to larger claims in the order that they were made. A claim for more than
 * all of it waits until it is alone there.
 *
 * <p>Whoever holds a claim must not wait for another from the same ledger.
 */
public final class MemoryLedger {
  private final Pool common;

  private static final class Pool {
    final SequencedSet<Claim> waiting = new LinkedHashSet<>();
    long sizeBytes;
    long usedBytes;

    Pool(long sizeBytes) {
      this.sizeBytes = sizeBytes;
    }

    boolean fits(long bytes) {
      return usedBytes == 0 || bytes <= sizeBytes - usedBytes;
    }
  }

  public MemoryLedger(long sizeBytes) {
    common = new Pool(sizeBytes);
  }

  /** Takes so much out of the common part for good, and returns it. */
  public synchronized long setAside(long bytes) {
    if (bytes > common.sizeBytes) {
      throw new IllegalArgumentException("the shares add up to more than there is");
    }
    common.sizeBytes -= bytes;
    return bytes;
  }

  public Share newShare(long ownBytes) {
    return new Share(new Pool(setAside(ownBytes)));
  }

  /** Returns those that it has granted, to be told outside the lock. */
  private List<Claim> grantWaiting(Pool own) {
    List<Claim> granted = new ArrayList<>(0);
    for (Pool pool : List.of(own, common)) {
      while (!pool.waiting.isEmpty() && pool.fits(pool.waiting.getFirst().bytes)) {
        Claim first = pool.waiting.getFirst();
        first.leaveQueues();
        first.takeFrom(pool);
        granted.add(first);
      }
    }
    return granted;
  }

  /** One kind of user. */
  public final class Share {
    private final Pool own;
    private boolean mayOverdraw;

    private Share(Pool own) {
      this.own = own;
    }

    /**
     * While it may, one claim at a time is granted whatever its size, and whoever holds the common
     * part. That covers claims that are waiting already.
     */
    public void setMayOverdraw(boolean may) {
      List<Claim> woken;
      synchronized (MemoryLedger.this) {
        if (may == mayOverdraw) {
          return;
        }
        mayOverdraw = may;
        own.waiting.clear();
        common.waiting.stream()
            .filter(claim -> claim.own.equals(own) && mayUseOwn(claim.bytes))
            .forEach(own.waiting::add);
        woken = grantWaiting(own);
      }
      woken.forEach(claim -> claim.settled.complete(null));
    }

    private boolean mayUseOwn(long bytes) {
      return mayOverdraw || bytes <= own.sizeBytes;
    }

    /** The claim may have to wait. Close it either way. */
    public Claim claim(long bytes) {
      Claim claim = new Claim(own, bytes);
      synchronized (MemoryLedger.this) {
        boolean isSmall = mayUseOwn(bytes);
        if (isSmall && own.waiting.isEmpty() && own.fits(bytes)) {
          claim.takeFrom(own);
        } else if (common.waiting.isEmpty() && common.fits(bytes)) {
          claim.takeFrom(common);
        } else {
          common.waiting.add(claim);
          if (isSmall) {
            own.waiting.add(claim);
          }
          return claim;
        }
      }
      claim.settled.complete(null);
      return claim;
    }

    /** A claim for nothing as yet, to be {@linkplain Claim#resize resized}. */
    public Claim openTally() {
      Claim claim = new Claim(own, 0);
      claim.source = common;
      claim.settled.complete(null);
      return claim;
    }

    /** Blocks the calling fiber until there is room, and keeps that for the length of the work. */
    public <T> T holding(long bytes, Supplier<T> work) {
      try (Claim claim = claim(bytes)) {
        Fiber.await(claim.settled());
        return work.get();
      }
    }
  }

  /** Some bytes that are held, or waited for. */
  public final class Claim implements AutoCloseable {
    private final CompletableFuture<Void> settled = new CompletableFuture<>();
    private final Pool own;
    private volatile long bytes;
    private Pool source;
    private long heldBytes;

    private Claim(Pool own, long bytes) {
      this.own = own;
      this.bytes = bytes;
      source = own;
    }

    public long bytes() {
      return bytes;
    }

    /** Completes, on any thread, once it has been granted or closed. It never fails. */
    public CompletableFuture<Void> settled() {
      return settled;
    }

    public boolean isWaiting() {
      return !settled.isDone();
    }

    public boolean keepsOthersWaiting() {
      synchronized (MemoryLedger.this) {
        return heldBytes > 0 && !source.waiting.isEmpty();
      }
    }

    /** Counts bytes that are held already, so it never waits. Later claims wait for any excess. */
    public void resize(long newBytes) {
      if (newBytes != bytes) {
        bytes = newBytes;
        hold(newBytes);
      }
    }

    /** Gives the bytes back, or stops waiting for them. It may be called again. */
    @Override
    public void close() {
      hold(0);
    }

    private void hold(long newBytes) {
      List<Claim> woken;
      synchronized (MemoryLedger.this) {
        leaveQueues();
        source.usedBytes += newBytes - heldBytes;
        heldBytes = newBytes;
        woken = grantWaiting(own);
      }
      settled.complete(null);
      woken.forEach(claim -> claim.settled.complete(null));
    }

    private void leaveQueues() {
      own.waiting.remove(this);
      common.waiting.remove(this);
    }

    private void takeFrom(Pool pool) {
      source = pool;
      heldBytes = bytes;
      pool.usedBytes += bytes;
    }
  }
}
