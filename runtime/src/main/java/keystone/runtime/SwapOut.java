package keystone.runtime;

import java.io.IOException;

/**
 * A planned move of bytes that no longer change, from the heap to a {@link SwapSpace}. Their owner
 * carries on meanwhile, and has one such move under way at most.
 */
public interface SwapOut {
  /** About how much of the heap it will free. */
  long sizeBytes();

  /** Copies the bytes. Any thread may call, and it may block. */
  void write(SwapSpace space) throws IOException;

  /** Has the owner let go of what was written, on its own thread. */
  void finish();
}
