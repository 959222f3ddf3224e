package keystone.bench.run;

import java.util.List;
import keystone.bench.workload.Mix;

/**
 * The plan of one run.
 *
 * @param rate traversals to offer each second; the mix adds the other streams
 * @param hopelessShare stop early once this share of the requests has missed the limit; 1 for never
 */
public record Trial(Mix mix, double rate, int seconds, double hopelessShare, List<Fault> faults) {
  /** A run's requests and answers are all held in memory, at about 120 bytes each. */
  private static final long MAX_REQUESTS = 100_000_000;

  public Trial {
    if (!(rate >= 1) || seconds < 1) {
      throw new IllegalArgumentException("the rate and the seconds must be at least 1");
    }
    if (rate * seconds * (1 + mix.writesPerTraversal() + mix.coldPerTraversal()) > MAX_REQUESTS) {
      throw new IllegalArgumentException("a run holds at most " + MAX_REQUESTS + " requests");
    }
    if (faults.stream()
        .anyMatch(fault -> fault.atSeconds() >= seconds || fault.untilSeconds() > seconds)) {
      throw new IllegalArgumentException("a fault comes after the run's " + seconds + " seconds");
    }
  }

  public static Trial whole(Mix mix, double rate, int seconds) {
    return new Trial(mix, rate, seconds, 1, List.of());
  }
}
