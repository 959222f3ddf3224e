package keystone.model.value;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.junit.jupiter.api.Test;

/** A list of millions of short items takes about its bytes, on a node and in a proxy. */
final class LongListDecodingTest {
  private static final int ITEMS = 2_000_000;

  @Test
  void aReplysListIsNotExpandedBeforeItCanBeCharged() {
    byte[] bytes = encode(Collections.nCopies(ITEMS, ""));
    assertThat(allocatedBy(() -> Objects.requireNonNull(ValueCodec.read(new ByteReader(bytes)))))
        .isLessThan(2L * bytes.length);
  }

  @Test
  void aStoredListIsComparedAndIndexedInLessThanItsBytes() {
    byte[] bytes = encode(Collections.nCopies(ITEMS, true));
    List<?> stored = (List<?>) Objects.requireNonNull(ValueCodec.readPacked(new ByteReader(bytes)));
    assertThat(Values.order(List.of(true), List.of(false))).isPositive();

    assertThat(allocatedBy(() -> Values.order(stored, List.of(true, false)))).isLessThan(ITEMS / 4);
    assertThat(allocatedBy(() -> stored.get(ITEMS - 1))).isLessThan(ITEMS / 4);
  }

  @Test
  void itemsAreFoundInAnyOrder() {
    List<String> items = IntStream.range(0, 5000).mapToObj(Integer::toString).toList();
    List<?> read = (List<?>) Objects.requireNonNull(ValueCodec.read(new ByteReader(encode(items))));
    SplittableRandom random = new SplittableRandom(1);
    for (int at = 0, step = 0; step < 20_000; step++) {
      at = Math.floorMod(at + random.nextInt(-70, 90), items.size());
      assertThat(read.get(at)).isEqualTo(items.get(at));
    }
    assertThat(items.equals(read) && read.equals(items)).isTrue();
  }

  private static byte[] encode(List<?> list) {
    ByteWriter out = new ByteWriter();
    ValueCodec.write(out, list);
    return out.toArray();
  }

  private static long allocatedBy(Supplier<Object> work) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Object result = work.get();
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(result).isNotNull();
    return bytes;
  }
}
