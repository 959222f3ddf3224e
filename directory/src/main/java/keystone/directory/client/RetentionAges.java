package keystone.directory.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeProperty;
import keystone.runtime.Loop;
import keystone.wire.directory.RetentionAge;

/**
 * Times each retention's last move. So a member or storage node that outlives a leader can tell the
 * next one how long the gap really was (E2).
 */
public final class RetentionAges {
  private static final long SEND_ALL_NANOS = SECONDS.toNanos(1);

  private record Move(int type, Retention retention, long seenAtNanos) {}

  private final Loop loop;
  private List<TimeProperty> seen = List.of();
  private Map<Integer, Move> moves = Map.of();
  private long sentAllAtNanos;

  public RetentionAges(Loop loop) {
    this.loop = loop;
    sentAllAtNanos = loop.nowNanos();
  }

  public void follow(Catalog catalog) {
    if (catalog.timeProperties().equals(seen)) {
      return;
    }
    seen = catalog.timeProperties();
    Map<Integer, Move> next = new TreeMap<>();
    for (TimeProperty time : seen) {
      Retention retention = time.retention();
      if (retention != null && !retention.isStopped()) {
        Move known = moves.get(time.type());
        next.put(
            time.type(),
            known != null && known.retention.equals(retention)
                ? known
                : new Move(time.type(), retention, loop.nowNanos()));
      }
    }
    moves = next;
  }

  public List<RetentionAge> all() {
    return moves.values().stream().map(this::age).toList();
  }

  /** All of them about once a second, and in between those that should have moved again by now. */
  List<RetentionAge> forHeartbeat() {
    if (loop.nowNanos() - sentAllAtNanos >= SEND_ALL_NANOS) {
      sentAllAtNanos = loop.nowNanos();
      return all();
    }
    return moves.values().stream()
        .filter(move ->
            NANOSECONDS.toSeconds(loop.nowNanos() - move.seenAtNanos)
                >= move.retention.usualLagSeconds())
        .map(this::age)
        .toList();
  }

  private RetentionAge age(Move move) {
    return new RetentionAge(
        move.type,
        move.retention.clockSeconds(),
        NANOSECONDS.toMillis(loop.nowNanos() - move.seenAtNanos));
  }
}
