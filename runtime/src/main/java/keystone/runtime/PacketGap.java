package keystone.runtime;

/**
 * How far apart a paced loop sends its packets to some peers. For that loop only.
 *
 * <p>Most of a packet's cost is hidden from its writer, in the kernel, a tunnel or the receiver.
 * What shows that packets are dear, or too many, is the round trip to all the peers.
 *
 * <p>See journal/packet-gaps.md.
 */
public final class PacketGap {
  /**
   * Waiting grows with the gap, and overhead falls with it, so the best gap is a geometric mean.
   * With this many shared packets it is that of the round trip and the longest period.
   */
  private static final double SHARED_PACKETS_AT_PAR = 21;

  /** Each round trip moves the usual one by this factor, so one slow peer hardly does. */
  private static final double MEDIAN_STEP = 1.03;

  private final Pacer pacer;
  private double usualTripNanos = Pacer.STEP_NANOS;

  public PacketGap(Pacer pacer) {
    this.pacer = pacer;
  }

  public void noteRoundTrip(long nanos) {
    usualTripNanos =
        Math.clamp(
            (double) Math.max(1, nanos),
            usualTripNanos / MEDIAN_STEP,
            usualTripNanos * MEDIAN_STEP);
  }

  /**
   * The earliest time for the next packets. Only those that carry several messages become fewer as
   * the gap grows, so a load that is spread too thinly to share any waits only for the next turn.
   *
   * @param packets how many have lately left together
   * @param sharedPackets how many of those carried several messages
   */
  public long after(long lastNanos, double packets, double sharedPackets) {
    double forWakeUps = (double) pacer.periodNanos() * sharedPackets / Math.max(1, packets);
    return pacer.gapAfter(lastNanos, Math.max((long) forWakeUps, bestNanos(sharedPackets)));
  }

  /** The gap that suits so many packets with several messages, whatever the clients bear. */
  public long bestNanos(double sharedPackets) {
    return (long)
        Math.sqrt(usualTripNanos * Pacer.MAX_PERIOD_NANOS * sharedPackets / SHARED_PACKETS_AT_PAR);
  }
}
