package keystone.wire.health;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the few peers whose own round trips are steadily far longer than the others', as on a
 * crowded host (P17). They are never late for long, yet their share of the work sets the p99.
 */
public final class Laggards {
  /** A peer is judged by the median of this many periods, so no single stall counts. */
  private static final int PERIODS = 7;

  private final Map<Long, Peer> peers = new TreeMap<>();
  private List<Long> relieved = List.of();
  private long reviewedAtNanos;

  private static final class Peer {
    final long id;
    final Hold hold;
    final long[] meansNanos = new long[PERIODS];
    int periods;
    long sumNanos;
    int reports;

    /** Without work it looks well, so while it is relieved this stays as it was. */
    long tripNanos;

    Peer(long id, long nowNanos) {
      this.id = id;
      hold = new Hold(Thresholds.RELIEF_NANOS, nowNanos);
    }

    void endPeriod(long nowNanos) {
      hold.endIfOver(nowNanos);
      if (reports > 0) {
        meansNanos[periods++ % PERIODS] = sumNanos / reports;
        sumNanos = 0;
        reports = 0;
      }
      tripNanos = hold.isOn() ? tripNanos : median(meansNanos);
    }
  }

  public Laggards(long nowNanos) {
    reviewedAtNanos = nowNanos;
  }

  public void report(long id, long tripNanos, long nowNanos) {
    Peer peer = peers.computeIfAbsent(id, _ -> new Peer(id, nowNanos));
    peer.sumNanos += tripNanos;
    peer.reports++;
  }

  public void remove(long id) {
    peers.remove(id);
  }

  /** Those whose work the others should take, as of the last review. */
  public List<Long> relieved() {
    return relieved;
  }

  /** Call it several times a second. */
  public void review(long nowNanos) {
    if (nowNanos - reviewedAtNanos < Thresholds.HOLD_NANOS) {
      return;
    }
    reviewedAtNanos = nowNanos;
    peers.values().forEach(peer -> peer.endPeriod(nowNanos));
    List<Peer> worstFirst =
        peers.values().stream()
            .filter(peer -> peer.periods >= PERIODS)
            .sorted(Comparator.comparingLong(peer -> -peer.tripNanos))
            .toList();
    long usualNanos = median(worstFirst.stream().mapToLong(peer -> peer.tripNanos).toArray());
    List<Long> chosen = new ArrayList<>();
    for (Peer peer : worstFirst) {
      if (!Judge.isWorthRelieving(peer.tripNanos, usualNanos, chosen.size(), worstFirst.size())) {
        peer.hold.cancel();
        continue;
      }
      chosen.add(peer.id);
      if (!peer.hold.isOn()) {
        peer.hold.extend(nowNanos);
      }
    }
    relieved = chosen.stream().sorted().toList();
  }

  private static long median(long[] values) {
    return Arrays.stream(values).sorted().skip(values.length / 2).findFirst().orElse(0);
  }
}
