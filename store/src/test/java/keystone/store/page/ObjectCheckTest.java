package keystone.store.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import keystone.model.io.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ObjectCheckTest {
  @TempDir private Path folder;
  private final SplittableRandom random = new SplittableRandom(1);
  private final MemorySink sink = new MemorySink();
  private final PageWriter pages = new PageWriter(sink, 0x54534554, 2);

  @Test
  void pagesOfEverySizeAndTheGapsBetweenThemAreSound() throws IOException {
    for (int i = 0; i < 5000; i++) {
      append(1 + random.nextInt(i % 200 == 0 ? 3 * Page.SLAB_BYTES : 4000));
      if (i % 3 == 0) {
        pages.pad(random.nextInt(PageWriter.MAX_PAD_BYTES + 1));
      }
    }
    append(1);

    assertThat(isSound(finish())).isTrue();
  }

  @Test
  void everyFlippedBitAndEveryCutIsFound() throws IOException {
    append(40);
    pages.pad(9);
    append(3);
    byte[] object = finish();

    assertThat(isSound(object)).isTrue();
    for (int at = 0; at < object.length; at++) {
      byte[] flipped = object.clone();
      flipped[at] ^= (byte) (1 << (at % 8));
      assertThat(isSound(flipped)).as("byte %d", at).isFalse();
      assertThat(isSound(Arrays.copyOf(object, at))).as("%d bytes", at).isFalse();
    }
  }

  @Test
  void aPageOfZerosIsNotAGap() throws IOException {
    append(100);
    int from = (int) pages.sizeBytes();
    append(4000);
    int to = (int) pages.sizeBytes();
    append(100);
    byte[] object = finish();
    Arrays.fill(object, from, to, (byte) 0);

    assertThat(isSound(object)).isFalse();
  }

  private void append(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    ByteWriter payload = new ByteWriter();
    payload.writeRaw(bytes, 0, length);
    pages.append(payload);
  }

  private byte[] finish() {
    pages.finish(pages.startFooter());
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    sink.slabs().forEach(whole::writeBytes);
    return whole.toByteArray();
  }

  private boolean isSound(byte[] object) throws IOException {
    return ObjectCheck.isSound(Files.write(folder.resolve("object"), object));
  }
}
