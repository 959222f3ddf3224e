package keystone.proxy.bolt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import keystone.proxy.admission.MemoryBudget;

/**
 * A buffer that charges an account before it grows large, so that a write into it fails with the
 * account's error.
 */
public final class MeteredBuffer extends UnpooledHeapByteBuf {

  private final MemoryBudget.Account memory;
  private int freeBytes;
  private long chargedBytes;

  /** Growing to a capacity of up to {@code freeBytes} never fails. */
  public MeteredBuffer(MemoryBudget.Account memory, int firstBytes, int freeBytes) {
    super(UnpooledByteBufAllocator.DEFAULT, Math.min(firstBytes, freeBytes), Integer.MAX_VALUE);
    this.memory = memory;
    this.freeBytes = freeBytes;
  }

  public void setFreeBytes(int bytes) {
    freeBytes = bytes;
  }

  @Override
  public ByteBuf capacity(int wantedBytes) {
    if (wantedBytes <= Math.max(freeBytes, capacity())) {
      return super.capacity(wantedBytes);
    }
    // Netty would add 4 MiB at a time, and copy everything each time.
    int bytes = Math.clamp(capacity() * 3L / 2, wantedBytes, Math.max(wantedBytes, 1 << 30));
    memory.charge(bytes - chargedBytes);
    chargedBytes = bytes;
    return super.capacity(bytes);
  }

  /** Returns what has been charged for it, which is now the caller's to release. */
  long takeCharge() {
    long bytes = chargedBytes;
    chargedBytes = 0;
    return bytes;
  }
}
