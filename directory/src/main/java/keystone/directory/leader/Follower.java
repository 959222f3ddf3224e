package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import keystone.wire.Peer;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.NodeUpdate;
import keystone.wire.directory.Placement;
import org.jspecify.annotations.Nullable;

/**
 * How far one storage node has followed the image, and which of its own partitions it has yet to
 * hear about. A node gets every placement once, and after that only those that involve it or did
 * before. Sending it all the others too would cost the leader nodes times changes.
 */
final class Follower {
  /** After this long, a delta that the node's heartbeats still lack is taken as lost. */
  private static final long LOST_NANOS = MILLISECONDS.toNanos(250);

  /**
   * The version of the latest change to each partition that it has not acknowledged, oldest first.
   */
  private final SequencedMap<Integer, Long> unacknowledged = new LinkedHashMap<>();

  /** No change after this version is missing from {@link #unacknowledged}. */
  private long trackedSince;

  private @Nullable Peer peer;
  private int incarnation;
  private long sentVersion;
  private long awaitedVersion;
  private long awaitedSinceNanos;

  Follower(long trackedSince) {
    this.trackedSince = trackedSince;
  }

  void changed(Placement placement) {
    unacknowledged.putLast(placement.partition(), placement.changedAt());
  }

  /** It needs every placement of this version, as when they are first made. */
  void needsAll(long version) {
    trackedSince = version;
  }

  void heard(Peer from, Heartbeat heartbeat, long nowNanos) {
    long version = heartbeat.imageVersion();
    boolean lost = version < awaitedVersion && nowNanos - awaitedSinceNanos > LOST_NANOS;
    if (lost || !from.equals(peer) || incarnation != heartbeat.incarnation()) {
      peer = from;
      incarnation = heartbeat.incarnation();
      sentVersion = version;
      awaitedVersion = 0;
    } else if (version >= awaitedVersion) {
      awaitedVersion = version < sentVersion ? sentVersion : 0;
      awaitedSinceNanos = nowNanos;
    }
    trackedSince = Math.max(trackedSince, version);
    while (!unacknowledged.isEmpty() && unacknowledged.firstEntry().getValue() <= version) {
      unacknowledged.pollFirstEntry();
    }
  }

  /** Forgets a broken connection, and says whether it was this process's. */
  boolean lose(Peer broken, NodeInfo node) {
    boolean own = broken.equals(peer);
    peer = own ? null : peer;
    return own && incarnation == node.incarnation();
  }

  private List<Integer> unsent() {
    List<Integer> partitions = new ArrayList<>();
    for (Map.Entry<Integer, Long> change : unacknowledged.reversed().entrySet()) {
      if (change.getValue() <= sentVersion) {
        break;
      }
      partitions.add(change.getKey());
    }
    Collections.sort(partitions);
    return partitions;
  }

  /** Sends the node, if it is connected, what it lacks. */
  void send(Deltas deltas, long nowNanos, Function<byte[], NodeUpdate> update) {
    if (peer == null || peer.isStillSending()) {
      return;
    }
    byte[] delta =
        sentVersion < trackedSince
            ? deltas.pacedSince(sentVersion)
            : deltas.pacedSince(sentVersion, unsent());
    peer.send(update.apply(delta));
    if (delta.length > 0) {
      sentVersion = deltas.version();
      if (awaitedVersion == 0) {
        awaitedVersion = sentVersion;
        awaitedSinceNanos = nowNanos;
      }
    }
  }
}
