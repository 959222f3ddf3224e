package keystone.sim.width;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import keystone.proxy.read.RelayChoice.Mode;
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
    Census.Result cheap =
        Census.of(new Census.Plan(seed, 24, 48, 2, 0, Mode.NEVER, 100), Trouble.NONE);
    Census.Result dear =
        Census.of(new Census.Plan(seed, 24, 48, 2, 300, Mode.NEVER, 100), Trouble.NONE);

    assertThat(count(dear, REQUEST_PACKETS)).isLessThan(0.8 * count(cheap, REQUEST_PACKETS));
    assertThat(dear.traversals().medianMillis()).isGreaterThan(cheap.traversals().medianMillis());
    assertThat(dear.traversals().failures() + dear.writes().failures()).isZero();
  }

  @Test
  void aFewNodesAreNeverWorthARelay() {
    Census.Result dear =
        Census.of(new Census.Plan(seed, 6, 24, 1, 300, Mode.AUTO, 200), Trouble.NONE);

    assertThat(count(dear, "reads: relayed")).isZero();
  }

  @Test
  void shortReadsShareTheConnectionOfTheWrites() {
    Census.Result result =
        Census.of(new Census.Plan(seed, 6, 24, 1, 55, Mode.NEVER, 200), Trouble.NONE);

    assertThat(result.counts())
        .containsKey(REQUEST_PACKETS)
        .doesNotContainKey(REQUEST_PACKETS + ", read address");
  }

  @Test
  void writesShareThePacketsOfRelayedReads() {
    Census.Result result = Census.of(relayed(), Trouble.NONE);

    // Each of four proxies reaches three relays directly, at most once in a turn.
    assertThat(count(result, REQUEST_PACKETS)).isLessThan(0.8);
    assertThat(result.counts()).doesNotContainKey("packets: storage to storage, read address");
    assertThat(result.writes().failures()).isZero();
    assertThat(result.writes().p99Millis()).isLessThan(50);
  }

  /** The first node relays for its zone, whose other nodes must not be blamed for it. */
  @ParameterizedTest
  @EnumSource(names = {"LATE", "PAUSE", "RESTART", "PROXY_CUT"})
  void readsLeaveATroubledRelayAndStayWithTheNodesBehindIt(Trouble trouble) {
    Census.Result result = Census.of(relayed(), trouble);

    assertThat(result.traversals().failures() + result.writes().failures()).isZero();
    assertThat(result.writes().p99Millis()).as("well before a timed resend").isLessThan(100);
    assertThat(result.traversals().p99Millis()).isLessThan(50);
    assertThat(count(result, "reads: relayed")).isGreaterThan(0.8 * count(result, "reads"));
    assertThat(count(result, "reads: hedged")).isLessThan(0.005 * count(result, "reads"));
  }

  @Test
  void aNodeThatItsRelayCannotReachIsAskedDirectly() {
    Census.Result result = Census.of(relayed(), Trouble.NEIGHBOURS_CUT);

    assertThat(result.traversals().failures() + result.writes().failures()).isZero();
    assertThat(result.writes().p99Millis()).as("well before a timed resend").isLessThan(100);
    assertThat(result.traversals().p99Millis()).isLessThan(50);
    assertThat(count(result, "reads: hedged")).isLessThan(0.015 * count(result, "reads"));
  }

  private Census.Plan relayed() {
    return new Census.Plan(seed, 24, 96, 4, 55, Mode.ALWAYS, 300);
  }

  private static double count(Census.Result result, String name) {
    return requireNonNull(result.counts().get(name));
  }
}
