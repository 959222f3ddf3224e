package keystone.blob.cache;

import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import keystone.blob.cache.Region.Copy;
import org.jspecify.annotations.Nullable;

/** What the cache has of one object. Any thread may look its copies up; the rest is the loop's. */
final class CachedObject {
  static final int BLOCK_BYTES = CachingBlobStore.BLOCK_BYTES;

  final String name;
  final long sizeBytes;
  private final AtomicReferenceArray<@Nullable Copy> copies;

  /** The blocks that are on their way to the disk. */
  final BitSet arriving = new BitSet();

  /** Each block's recent reads, in pages. Readers count without a lock, and may lose a few. */
  final char[] reads;

  /** Null until someone asks for the object to be kept. */
  @Nullable CompletableFuture<Void> filled;

  /** Where the background fill goes on. */
  int nextBlock;

  /** A copy from before a restart has this rank until it is asked for. */
  private Rank rank = Rank.NEXT;

  /** See {@link CachingBlobStore#keepEnd}. */
  int firstEndBlock = Integer.MAX_VALUE;

  /** A block was found corrupt, and is about to be fetched anew. */
  boolean awaitsRefill;

  boolean forgotten;

  CachedObject(String name, long sizeBytes) {
    this.name = name;
    this.sizeBytes = sizeBytes;
    this.reads = new char[Math.toIntExact(Math.ceilDiv(sizeBytes, BLOCK_BYTES))];
    this.copies = new AtomicReferenceArray<>(reads.length);
  }

  Rank rank() {
    return rank;
  }

  void setRank(Rank other) {
    rank = other;
    for (int block = 0; block < blocks(); block++) {
      Copy copy = copy(block);
      if (copy != null) {
        copy.region().changed();
      }
    }
  }

  int blocks() {
    return reads.length;
  }

  /** An end that is kept for a failover counts as read enough to repay its copy. */
  int worthOf(int block) {
    return Math.max(reads[block], block >= firstEndBlock ? Admission.BLOCK_PAGES : 0);
  }

  /** Any thread. */
  void countRead(int block, int pages) {
    reads[block] = (char) Math.min(Character.MAX_VALUE, reads[block] + pages);
  }

  boolean isRead() {
    for (char count : reads) {
      if (count > 0) {
        return true;
      }
    }
    return false;
  }

  void divideReads(long divisor) {
    for (int block = 0; block < reads.length; block++) {
      reads[block] = (char) (reads[block] / divisor);
    }
  }

  int lengthOf(int block) {
    return (int) Math.min(BLOCK_BYTES, sizeBytes - (long) block * BLOCK_BYTES);
  }

  @Nullable Copy copy(int block) {
    return copies.get(block);
  }

  boolean lacks(int block) {
    return !forgotten && copy(block) == null && !arriving.get(block);
  }

  void add(Copy copy) {
    copies.set(copy.entry().block(), copy);
    copy.region().add(copy);
  }

  /** Takes a copy out of use, and says whether it still was in use. */
  boolean remove(Copy copy) {
    boolean current = copies.compareAndSet(copy.entry().block(), copy, null);
    if (current) {
      release(copy);
    }
    return current;
  }

  /** Keeps readers from a block's copy, on any thread. The loop must then {@link #release} it. */
  @Nullable Copy hide(int block) {
    return copies.getAndSet(block, null);
  }

  static void release(Copy copy) {
    copy.region().remove(copy);
  }

  void removeAll() {
    for (int block = 0; block < blocks(); block++) {
      Copy copy = copy(block);
      if (copy != null) {
        remove(copy);
      }
    }
  }

  long cachedBytes() {
    long bytes = 0;
    for (int block = 0; block < blocks(); block++) {
      bytes += copy(block) == null ? 0 : lengthOf(block);
    }
    return bytes;
  }
}
