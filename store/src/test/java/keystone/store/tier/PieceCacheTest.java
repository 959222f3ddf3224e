package keystone.store.tier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import keystone.model.VertexHash;
import keystone.model.io.ByteReader;
import org.junit.jupiter.api.Test;

class PieceCacheTest {
  private static final int CAPACITY_BYTES = 1 << 20;

  private final PieceCache cache = new PieceCache(CAPACITY_BYTES);

  @Test
  void aShortListCostsLittleMoreThanItsBytes() {
    IntStream.range(0, 40_000).forEach(piece -> use(1, piece, 40));

    assertThat(cached(1, 0, 40_000)).isGreaterThan(CAPACITY_BYTES / (40 + 26));
    assertThat(cache.sizeBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
  }

  @Test
  void piecesStayWholeWhileThreadsCompactAndResize() {
    long hits =
        IntStream.range(0, 4)
            .parallel()
            .mapToLong(seed -> {
              SplittableRandom random = new SplittableRandom(seed);
              long found = 0;
              for (int turn = 0; turn < 50_000; turn++) {
                int piece = random.nextInt(1 + random.nextInt(20_000));
                found += use(piece % 300, piece, piece % 97 == 0 ? 9000 : piece % 200) ? 1 : 0;
                if (turn % 5000 == 0) {
                  cache.resize(random.nextInt(2 * CAPACITY_BYTES));
                }
              }
              return found;
            })
            .sum();

    cache.resize(0);
    assertThat(hits).isGreaterThan(10_000);
    assertThat(cache.sizeBytes()).isZero();
  }

  @Test
  void aPieceIsNotMistakenForAnotherWithItsHash() {
    cache.offer(7, 1, 2, new ByteReader(new byte[10]));

    assertThat(cache.get(7, 2, 2, true)).isNull();
    assertThat(cache.get(7, 1, 3, true)).isNull();
    assertThat(cache.get(7, 1, 2, true)).isNotNull();
  }

  @Test
  void thePopularPiecesOfAnObjectThatIsGoneMakeRoom() {
    for (int round = 0; round < 6; round++) {
      IntStream.range(0, 6000).forEach(piece -> use(1, piece, 200));
    }

    cache.prefer(object -> object != 1);
    IntStream.range(0, 12_000).forEach(piece -> use(2, piece, 200));

    assertThat(cached(1, 0, 6000)).isZero();
    assertThat(cached(2, 0, 12_000)).isGreaterThan(4000);
  }

  @Test
  void aCacheThatIsFullFollowsTheTraffic() {
    for (int first : new int[] {0, 100_000}) {
      for (int round = 0; round < 30; round++) {
        IntStream.range(first, first + 4000).forEach(piece -> use(1, piece, 200));
      }
    }

    assertThat(cached(1, 100_000, 104_000)).isEqualTo(4000);
  }

  @Test
  void aListThatTurnsHotGetsInAtItsSecondMiss() {
    for (int round = 0; round < 6; round++) {
      IntStream.range(0, 20_000).forEach(piece -> use(1, piece, 60));
    }

    assertThat(use(2, 0, 2000)).isFalse();
    assertThat(use(2, 0, 2000)).isFalse();
    assertThat(use(2, 0, 2000)).isTrue();
  }

  /** Checks a hit, or offers the piece. Returns whether it hit. */
  private boolean use(int object, int piece, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    new SplittableRandom(piece).nextBytes(bytes);
    ByteReader found = cache.get(VertexHash.of(object, piece), object, piece, true);
    if (found == null) {
      cache.offer(VertexHash.of(object, piece), object, piece, new ByteReader(bytes));
    } else {
      assertThat(found.readRaw(found.remaining())).isEqualTo(bytes);
    }
    return found != null;
  }

  private long cached(int object, int from, int to) {
    return IntStream.range(from, to)
        .filter(piece -> cache.get(VertexHash.of(object, piece), object, piece, false) != null)
        .count();
  }
}
