package keystone.node;

import java.nio.file.Path;
import java.util.List;
import keystone.blob.s3.S3Settings;
import keystone.node.replica.HistorySettings;
import keystone.wire.Address;
import keystone.wire.directory.NodeProfile;
import keystone.wire.netty.MessageMemory;

/**
 * What a storage process is started with.
 *
 * @param profile has the addresses at which others reach {@code listen} and {@code readListen}
 * @param readThreads how many loops serve the reads that the core loop has no time for
 * @param blobBytesPerSecond this node's share of a budget for the blob store; 0 for no fixed one
 * @param memoryBytes the budget for data: unflushed writes and cached segments together
 * @param diskCacheBytes the room for local copies of segments, or 0 for none
 */
public record StorageSettings(
    Path folder,
    NodeProfile profile,
    Address listen,
    Address readListen,
    List<Address> directory,
    S3Settings blobs,
    int readThreads,
    long memoryBytes,
    long diskCacheBytes,
    long blobBytesPerSecond,
    HistorySettings history) {
  public static final long MIN_MEMORY_BYTES = 8 << 20;

  /** What the heap must have beside the data: for requests, replies, fetched bytes and jobs. */
  private static final long LEAST_WORKING_BYTES = 512 << 20;

  private static final int MAX_READ_THREADS = 256;

  /** More would only lengthen a restart, and slow the reads of busy vertices. */
  private static final long MAX_UNFLUSHED_BYTES = 512 << 20;

  public StorageSettings {
    if (profile.name().isBlank()) {
      throw new IllegalArgumentException("a storage node needs a name");
    }
    if (readThreads < 1 || readThreads > MAX_READ_THREADS) {
      throw new IllegalArgumentException(
          "the number of threads must be from 1 to " + MAX_READ_THREADS + ", not " + readThreads);
    }
    if (memoryBytes < MIN_MEMORY_BYTES) {
      throw new IllegalArgumentException("a storage node needs at least 8m of memory");
    }
    if (memoryBytes > mostMemoryBytes()) {
      throw new IllegalArgumentException(
          "--memory is %d MiB, which needs a heap of at least %d MiB, and this JVM has %d. Lower --memory, or raise -Xmx in KEYSTONE_JAVA_OPTIONS"
              .formatted(
                  memoryBytes >> 20,
                  (memoryBytes + LEAST_WORKING_BYTES) >> 20,
                  Runtime.getRuntime().maxMemory() >> 20));
    }
  }

  /** Half of the heap, or less if that would leave too little for anything else. */
  public static long defaultMemoryBytes() {
    return Math.max(
        MIN_MEMORY_BYTES, Math.min(Runtime.getRuntime().maxMemory() / 2, mostMemoryBytes()));
  }

  private static long mostMemoryBytes() {
    return Runtime.getRuntime().maxMemory() - LEAST_WORKING_BYTES;
  }

  /**
   * For reads, jobs and history. With the two shares for messages, it leaves a sixteenth of the
   * spare heap for all else.
   */
  long workingBytes() {
    return spareBytes() / 4 * 3;
  }

  MessageMemory newMessageMemory() {
    return new MessageMemory(spareBytes() / 16, spareBytes() / 8);
  }

  private long spareBytes() {
    return Runtime.getRuntime().maxMemory() - memoryBytes;
  }

  /**
   * What may be swapped out. A restart, or a node whose disk is full, holds much of it on the heap.
   */
  long swapBytes() {
    return Math.min(MAX_UNFLUSHED_BYTES - unflushedBytes(), workingBytes() / 2);
  }

  /** The share of memory for logs and unflushed changes. */
  long unflushedBytes() {
    return Math.min(MAX_UNFLUSHED_BYTES, memoryBytes / 4);
  }
}
