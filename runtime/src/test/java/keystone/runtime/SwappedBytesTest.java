package keystone.runtime;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SwappedBytesTest {
  @TempDir Path folder;
  private final SwappedBytes swapped = new SwappedBytes();

  @Test
  void anyRangeReadsBackUntilTheSpaceIsClosed() throws IOException {
    Random random = new Random(1);
    byte[] all = new byte[200_000];
    random.nextBytes(all);
    try (SwapSpace space = new FileDisk(folder).newSwapSpace()) {
      for (int at = 0; at < all.length; at = swapped.sizeBytes()) {
        swapped.append(space, all, at, Math.min(all.length - at, random.nextInt(600)));
      }
      for (int i = 0; i < 2_000; i++) {
        int from = random.nextInt(all.length);
        byte[] read = new byte[Math.min(all.length - from, random.nextInt(2_000))];
        swapped.read(from, read, 0, read.length);
        assertThat(read).isEqualTo(Arrays.copyOfRange(all, from, from + read.length));
      }
      assertThat(folder).isEmptyDirectory();
    }

    assertThatIllegalStateException().isThrownBy(() -> swapped.read(0, new byte[1], 0, 1));
  }

  @Test
  void anyDamagedByteIsNoticed() throws IOException {
    MemorySegment memory = MemorySegment.ofArray(new long[64]);
    SwapSpace space =
        new SwapSpace() {
          @Override
          public MemorySegment allocate(int sizeBytes) {
            return memory;
          }

          @Override
          public void close() {}
        };
    byte[] bytes = new byte[504];
    swapped.append(space, bytes, 0, bytes.length);

    for (int at = 0; at < memory.byteSize(); at++) {
      byte good = memory.get(JAVA_BYTE, at);
      memory.set(JAVA_BYTE, at, (byte) ~good);
      assertThatIllegalStateException().isThrownBy(() -> swapped.read(0, bytes, 0, bytes.length));
      memory.set(JAVA_BYTE, at, good);
      swapped.read(0, bytes, 0, bytes.length);
    }
  }
}
