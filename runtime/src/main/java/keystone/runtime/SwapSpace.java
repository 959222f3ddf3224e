package keystone.runtime;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/**
 * Memory that a disk backs, so that the system may take it away and read it in again. Nothing of it
 * outlives the process. One thread at a time may call, and it may block.
 */
public interface SwapSpace extends AutoCloseable {
  /** So many zeros, aligned for longs. */
  MemorySegment allocate(int sizeBytes) throws IOException;

  /** Frees the disk. Any later use of a segment, on any thread, throws. */
  @Override
  void close();
}
