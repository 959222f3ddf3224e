package keystone.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Passes a direct file's heap bytes through an aligned buffer of the calling thread. Given a heap
 * buffer, JDK 25 allocates an aligned one itself, and on most calls never frees it.
 */
record AlignedFile(Disk.File file) implements Disk.File {
  static final int ALIGNMENT = 4096;

  private static final int BUFFER_BYTES = 512 << 10;
  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(BUFFER_BYTES + ALIGNMENT - 1).alignedSlice(ALIGNMENT));

  @Override
  public int read(long position, ByteBuffer target) throws IOException {
    if (target.isDirect()) {
      return file.read(position, target);
    }
    int total = 0;
    for (boolean more = true; more && target.hasRemaining(); ) {
      ByteBuffer aligned = bufferFor(target);
      total += file.read(position + total, aligned);
      more = !aligned.hasRemaining();
      target.put(aligned.flip());
    }
    return total;
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    if (source.isDirect()) {
      file.write(position, source);
      return;
    }
    for (long at = position; source.hasRemaining(); ) {
      ByteBuffer aligned = bufferFor(source);
      int count = aligned.limit();
      file.write(at, aligned.put(0, source, source.position(), count));
      source.position(source.position() + count);
      at += count;
    }
  }

  @Override
  public long size() throws IOException {
    return file.size();
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    file.truncate(sizeBytes);
  }

  @Override
  public void force() throws IOException {
    file.force();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  static ByteBuffer threadBuffer(int sizeBytes) {
    return BUFFERS.get().clear().limit(sizeBytes);
  }

  private static ByteBuffer bufferFor(ByteBuffer bytes) {
    return threadBuffer(Math.min(BUFFER_BYTES, bytes.remaining()));
  }
}
