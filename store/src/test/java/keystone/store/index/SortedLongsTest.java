package keystone.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SortedLongsTest {
  @ParameterizedTest
  @CsvSource({
    "0, 0",
    "1, 0",
    "0, 1099511627775",
    "1, 72057594037927935",
    "500, 9",
    "3000, 4095",
    "20000, 1099511627775"
  })
  void holdsWhatATreeWould(int count, long max) {
    SplittableRandom random = new SplittableRandom(count);
    long[] some = random.longs(count, 0, max + 1).toArray();
    long[] others =
        LongStream.concat(LongStream.of(0, max), random.longs(count / 3, 0, max + 1)).toArray();
    ByteWriter out = new ByteWriter();
    SortedLongs.of(some, count, max).write(out);
    SortedLongs set =
        SortedLongs.union(
            SortedLongs.read(new ByteReader(out.toArray())),
            SortedLongs.of(others, others.length, max),
            max,
            () -> {});
    TreeSet<Long> model = new TreeSet<>();
    LongStream.concat(LongStream.of(some), LongStream.of(others)).forEach(model::add);

    assertThat(set.least(Integer.MAX_VALUE).boxed().toList()).isEqualTo(List.copyOf(model));
    assertThat(model).allMatch(set::contains);
    for (int trial = 0; trial < 200; trial++) {
      long from = random.nextLong(max + 1);
      long to = random.nextLong(from, max + 1);
      List<Long> found = new ArrayList<>();
      set.forEachBetween(from, to, found::add);
      assertThat(found).isEqualTo(List.copyOf(model.subSet(from, true, to, true)));
      assertThat(set.contains(from)).isEqualTo(model.contains(from));
    }
  }
}
