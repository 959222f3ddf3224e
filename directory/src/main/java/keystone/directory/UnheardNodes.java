package keystone.directory;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import keystone.directory.client.NodeAgent;
import keystone.runtime.Loop;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NodeInfo;

/**
 * A follower's evidence that the leader is cut off from the storage nodes (T5). A node that gets no
 * answer sends every heartbeat to every member, and otherwise only one in twenty.
 */
final class UnheardNodes {
  private static final long LONGEST_GAP_NANOS = 5 * NodeAgent.HEARTBEAT_NANOS;

  /** A leader that hears the node has revived it long before. */
  private static final long CALLING_NANOS = SECONDS.toNanos(1);

  private record Calls(long firstNanos, long lastNanos) {}

  private final Loop loop;
  private final Map<Integer, Calls> byNode = new HashMap<>();

  UnheardNodes(Loop loop) {
    this.loop = loop;
  }

  void hear(Heartbeat heartbeat, ClusterImage image) {
    int id = heartbeat.node();
    if (heartbeat.witness().clusterId() != image.clusterId()
        || id < 0
        || id >= image.nodes().size()
        || image.node(id).alive()) {
      return;
    }
    long now = loop.nowNanos();
    Calls before = byNode.get(id);
    byNode.put(id, new Calls(before != null && isRecent(before) ? before.firstNanos : now, now));
  }

  /** What an earlier leader did not hear says nothing of the next. */
  void forget() {
    byNode.clear();
  }

  /** Whether more nodes call in vain than the leader counts as alive. */
  boolean areMost(ClusterImage image) {
    byNode.values().removeIf(calls -> !isRecent(calls));
    long calling =
        byNode.values().stream()
            .filter(calls -> calls.lastNanos - calls.firstNanos > CALLING_NANOS)
            .count();
    return calling > 0 && calling > image.nodes().stream().filter(NodeInfo::alive).count();
  }

  private boolean isRecent(Calls calls) {
    return loop.nowNanos() - calls.lastNanos < LONGEST_GAP_NANOS;
  }
}
