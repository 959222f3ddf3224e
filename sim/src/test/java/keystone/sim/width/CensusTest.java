package keystone.sim.width;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import keystone.sim.latency.Trouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock is simulated, so counts and times are exact. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
final class CensusTest {
  @Parameter long seed;

  private static final String REQUEST_PACKETS = "packets: proxy to storage";

  @Test
  void dearerPacketsAreFewerAndEveryRequestIsStillAnswered() {
    Census.Result cheap = Census.of(new Census.Plan(seed, 24, 48, 2, 0, 100), Trouble.NONE);
    Census.Result dear = Census.of(new Census.Plan(seed, 24, 48, 2, 300, 100), Trouble.NONE);

    assertThat(count(dear, REQUEST_PACKETS)).isLessThan(0.8 * count(cheap, REQUEST_PACKETS));
    assertThat(dear.traversals().medianMillis()).isGreaterThan(cheap.traversals().medianMillis());
    assertThat(dear.traversals().failures() + dear.writes().failures()).isZero();
  }

  @Test
  void shortReadsShareTheConnectionOfTheWrites() {
    Census.Result result = Census.of(new Census.Plan(seed, 6, 24, 1, 55, 200), Trouble.NONE);

    assertThat(result.counts())
        .containsKey(REQUEST_PACKETS)
        .doesNotContainKey(REQUEST_PACKETS + ", read address");
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE", "PAUSE", "RESTART", "PROXY_CUT", "NEIGHBOURS_CUT"})
  void oneTroubledNodeAmongManyFailsNothing(Trouble trouble) {
    Census.Result result = Census.of(new Census.Plan(seed, 24, 96, 4, 55, 300), trouble);

    assertThat(result.traversals().failures() + result.writes().failures()).isZero();
    assertThat(result.writes().p99Millis()).as("well before a timed resend").isLessThan(100);
    assertThat(result.traversals().p99Millis()).isLessThan(50);
    assertThat(count(result, "reads: hedged")).isLessThan(0.005 * count(result, "reads"));
  }

  private static double count(Census.Result result, String name) {
    return requireNonNull(result.counts().get(name));
  }
}
