package keystone.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import keystone.wire.Peer;
import keystone.wire.directory.Tick;

/**
 * The latest tick of each lane that each proxy has sent a follower, so that it can answer them the
 * moment that it wins an election (T6). To the protocol they are only messages that were delayed.
 */
final class HeldTicks {
  /** A proxy that still waits has sent another by then. */
  private static final long LIFE_NANOS = MILLISECONDS.toNanos(100);

  private record Lane(Peer proxy, boolean forVersion) {}

  private record Held(Tick tick, long atNanos) {}

  private final Map<Lane, Held> held = new LinkedHashMap<>();

  void hold(Peer from, Tick tick, long nowNanos) {
    held.put(new Lane(from, Tick.isForVersion(tick.number())), new Held(tick, nowNanos));
  }

  void forget(Peer proxy) {
    held.remove(new Lane(proxy, true));
    held.remove(new Lane(proxy, false));
  }

  void release(long nowNanos, BiConsumer<Peer, Tick> leader) {
    held.forEach((lane, latest) -> {
      if (nowNanos - latest.atNanos < LIFE_NANOS) {
        leader.accept(lane.proxy, latest.tick);
      }
    });
    held.clear();
  }
}
