package keystone.directory.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.stream.LongStream;
import keystone.runtime.Loop;

/**
 * A time of day that may be behind, but is ahead only if a quorum of members <em>started</em> with
 * clocks that were (E2). Each ignores a jump forwards, by counting from its start on the monotonic
 * clock.
 */
public final class QuorumClock {
  private final Loop loop;
  private final RollCall rollCall;
  private final long startMillis;
  private final long startNanos;

  public QuorumClock(Loop loop, RollCall rollCall) {
    this.loop = loop;
    this.rollCall = rollCall;
    startMillis = loop.epochMillis();
    startNanos = loop.nowNanos();
  }

  /** This member's own, since 1970. */
  public long ownSeconds() {
    long countedMillis = startMillis + NANOSECONDS.toMillis(loop.nowNanos() - startNanos);
    return MILLISECONDS.toSeconds(Math.min(loop.epochMillis(), countedMillis));
  }

  /** The latest time that a quorum has reached, by their answers to the roll call. */
  public long seconds() {
    LongStream others = rollCall.others().stream().mapToLong(other -> other.answer.clockSeconds());
    long[] all = LongStream.concat(others, LongStream.of(ownSeconds())).sorted().toArray();
    return all[all.length - rollCall.quorum()];
  }
}
