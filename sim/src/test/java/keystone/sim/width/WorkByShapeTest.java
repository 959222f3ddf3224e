package keystone.sim.width;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Work follows the load, and not the numbers of partitions or of the blob store's endpoints. */
final class WorkByShapeTest {
  /** Which logs are flushed, and which messages share a packet, differs a little with the shape. */
  private static final double MOST_GROWTH = 1.5;

  /** So that a count near 0 may differ by a few. */
  private static final int SLACK = 10;

  /** It comes first, so it allocates the most: its code has been compiled the least. */
  private static final CountedWork.Result SMALL = CountedWork.of(1_024, 1);

  @Test
  void sixteenTimesThePartitionsTakeNoMoreWork() {
    assertNoGrowth(CountedWork.of(16_384, 1));
  }

  @Test
  void fortyTwoEndpointsTakeNoMoreWorkThanOne() {
    assertNoGrowth(CountedWork.of(1_024, 42));
  }

  private static void assertNoGrowth(CountedWork.Result large) {
    assertThat(large.loaded().get(CountedWork.OBJECTS))
        .as("the load brings flushes")
        .isGreaterThan(42);
    assertSoftly(softly -> {
      compare(softly, "idle", SMALL.idle(), large.idle());
      compare(softly, "loaded", SMALL.loaded(), large.loaded());
    });
  }

  private static void compare(
      SoftAssertions softly, String state, Map<String, Long> small, Map<String, Long> large) {
    large.forEach((name, count) ->
        softly
            .assertThat(count)
            .as("%s: %s", state, name)
            .isLessThanOrEqualTo((long) (MOST_GROWTH * small.getOrDefault(name, 0L)) + SLACK));
  }
}
