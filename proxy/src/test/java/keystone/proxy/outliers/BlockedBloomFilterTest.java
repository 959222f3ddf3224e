package keystone.proxy.outliers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import keystone.model.VertexHash;
import org.junit.jupiter.api.Test;

class BlockedBloomFilterTest {

  private static final int CAPACITY = 100_000;

  @Test
  void aFullFilterContainsAllThatWasAddedAndLittleElse() {
    BlockedBloomFilter filter = new BlockedBloomFilter(CAPACITY);
    hashesOfLabel(0, CAPACITY).forEach(filter::add);

    assertThat(hashesOfLabel(0, CAPACITY).filter(filter::mayContain).count()).isEqualTo(CAPACITY);
    assertThat(hashesOfLabel(1, 1_000_000).filter(filter::mayContain).count()).isLessThan(1_500);
  }

  private static LongStream hashesOfLabel(int label, int count) {
    return LongStream.range(0, count).map(key -> VertexHash.of(label, key));
  }
}
