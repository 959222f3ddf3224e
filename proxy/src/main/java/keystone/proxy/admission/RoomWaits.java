package keystone.proxy.admission;

/**
 * Counts one team's writes that wait on one loop for a storage node to have room. Each holds a
 * connection and is replayed ten times a second, so only a burst may make them many.
 */
final class RoomWaits {
  private static final int MOST_IN_AN_OVERLOAD = 64;

  private final OverloadDetector overload;
  private int waiting;

  RoomWaits(long nowNanos) {
    overload = new OverloadDetector(nowNanos);
  }

  boolean tryEnter(long nowNanos) {
    if (waiting == 0) {
      overload.began(nowNanos);
    } else if (waiting >= MOST_IN_AN_OVERLOAD && overload.isOverload(nowNanos)) {
      overload.refused(nowNanos);
      return false;
    }
    waiting++;
    return true;
  }

  void leave() {
    waiting--;
  }
}
