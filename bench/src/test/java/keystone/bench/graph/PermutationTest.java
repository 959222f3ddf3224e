package keystone.bench.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class PermutationTest {
  @Property(tries = 100, seed = "1")
  void shufflesWithoutLosingAnything(
      @ForAll @LongRange(min = 1, max = 3_000) long size, @ForAll long seed) {
    Permutation permutation = new Permutation(size, seed);
    assertThat(LongStream.range(0, size).map(permutation::apply).sorted().toArray())
        .isEqualTo(LongStream.range(0, size).toArray());
  }

  @Property(seed = "1")
  void isUndoneByItsInverse(
      @ForAll @LongRange(min = 1, max = 1L << 50) long size, @ForAll long seed) {
    Permutation permutation = new Permutation(size, seed);
    long value = Seeds.below(size, seed, 0);
    assertThat(permutation.invert(permutation.apply(value))).isEqualTo(value);
  }
}
