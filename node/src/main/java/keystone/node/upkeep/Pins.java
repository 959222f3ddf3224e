package keystone.node.upkeep;

import java.util.List;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import keystone.node.primary.Primary;
import keystone.node.replica.NodeParts;
import keystone.runtime.Loop;
import keystone.store.manifest.Manifest;
import keystone.wire.directory.PinRequest;

/**
 * The versions that readers have pinned (F5), as the directory tells them. A flush that passes one
 * keeps that version's segments in its manifest, until the pin ends. Call it on the node's loop
 * only.
 */
public final class Pins {
  /** An update that was overtaken on the way must not end a pin. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long NONE = -1;

  private final Loop loop;
  private final NavigableMap<Long, Heard> pins = new TreeMap<>();
  private long awaited = NONE;
  private long changes;

  private record Heard(long leader, long atNanos) {}

  /** Starts with the pins that the node's logs show, as if from an earlier leader. */
  public Pins(NodeParts node) {
    this.loop = node.loop();
    Heard recovered = new Heard(NONE, loop.nowNanos());
    node.replicas().all().stream()
        .flatMap(replica -> Stream.ofNullable(replica.copy()))
        .flatMap(copy -> copy.latestManifest().pinned().stream())
        .forEach(pinned -> pins.put(pinned.version(), recovered));
  }

  /**
   * Takes a leader's list. A pin that the same leader has stopped naming has ended. One that it has
   * never named may belong to a reader that it has yet to hear from (F6). A leader that has been
   * deposed may not know of a checkpoint at all (K1).
   */
  public void heard(List<Long> versions, long leader, long leadersVersion) {
    long now = loop.nowNanos();
    versions.forEach(version -> pins.put(version, new Heard(leader, now)));
    boolean ended =
        pins.headMap(leadersVersion, true)
            .values()
            .removeIf(last ->
                now - last.atNanos
                    > (last.leader == leader ? LINGER_NANOS : PinRequest.PATIENCE_NANOS));
    changes += ended ? 1 : 0;
    if (!pins.containsKey(awaited)) {
      awaited = NONE;
    }
  }

  /** Has the partitions that this node leads flushed past a pinned version. */
  void await(long version) {
    if (pins.containsKey(version) && version > awaited) {
      awaited = version;
      changes++;
    }
  }

  /** It rises whenever a pin ends or another is awaited. */
  long changes() {
    return changes;
  }

  SortedSet<Long> versions() {
    return pins.navigableKeySet();
  }

  /** Whether someone waits for a flush past this manifest. */
  boolean isAwaitedAfter(Manifest manifest) {
    return manifest.version() <= awaited;
  }

  /** Whether a flush from a manifest to a version would end such a wait. */
  boolean isAwaitedBetween(Manifest manifest, long version) {
    return isAwaitedAfter(manifest) && awaited < version;
  }

  /** Logs a manifest without the snapshots whose pins have ended, if the latest has any. */
  void releaseEnded(Primary primary) {
    Manifest manifest = primary.copy().latestManifest();
    if (hasEndedIn(manifest)) {
      primary.logManifest(manifest.keepingPinned(pins::containsKey));
    }
  }

  boolean hasEndedIn(Manifest manifest) {
    return !manifest.pinned().isEmpty()
        && !manifest.pinned().stream().allMatch(each -> pins.containsKey(each.version()));
  }
}
