package keystone.directory.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import keystone.wire.health.Thresholds;

/**
 * Whether this member loses packets, and whether it should give up the lead for that (T5).
 *
 * <p>TCP repairs most losses too soon for anyone to find the leader late, but now and then a repair
 * is lost too, and every query of one proxy waits 200 ms. A leader whose links were never clean
 * stays for some minutes, since the whole network is then the likelier cause.
 */
final class OwnLoss {
  private static final double LOSSY_SHARE = 0.01;
  private static final double CLEAN_SHARE = LOSSY_SHARE / 4;
  private static final long CLEAN_NANOS = SECONDS.toNanos(3);

  private long term;
  private long termSinceNanos;
  private long cleanSinceNanos;
  private boolean ownFault;
  private boolean lossy;

  /** Takes {@link ReplicatedLog#lossShare} and {@link ReplicatedLog#leadingTerm}. */
  void note(double share, long leadingTerm, long nowNanos) {
    if (leadingTerm != term || leadingTerm == 0) {
      term = leadingTerm;
      termSinceNanos = nowNanos;
      cleanSinceNanos = nowNanos;
      ownFault = false;
    }
    cleanSinceNanos = share < CLEAN_SHARE ? cleanSinceNanos : nowNanos;
    ownFault |=
        nowNanos - cleanSinceNanos >= CLEAN_NANOS
            || nowNanos - termSinceNanos >= Thresholds.ELECTION.memoryNanos();
    lossy = share >= (lossy ? CLEAN_SHARE : LOSSY_SHARE);
  }

  boolean isLossy() {
    return lossy;
  }

  boolean shouldYield() {
    return lossy && ownFault;
  }
}
