package keystone.node.upkeep;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import keystone.node.primary.Primaries;
import keystone.node.primary.Primary;
import keystone.node.primary.SnapshotFloor;
import keystone.node.replica.Agenda;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.wire.storage.Room;

/**
 * Switches each replica to a new manifest once it is replicated (F2) and its segments are warm, and
 * cuts the log there. It switches cold if memory is nearly full, or well before the old segments
 * may be deleted. Call it on the node's loop only.
 */
public final class Installer {
  private final NodeParts node;
  private final Primaries primaries;
  private final Garbage garbage;
  private final FlushHorizon horizon;
  private final BooleanSupplier bucketOutOfReach;
  private final long maxWarmingNanos;
  private final Agenda agenda;

  /** It spares most flushes a look at every primary. */
  private long floorBytesAtMost;

  private final Int2ObjectMap<Warming> warming = new Int2ObjectOpenHashMap<>();

  private static final class Warming {
    final Copy copy;
    final Copy.LoggedManifest manifest;
    final long startNanos;
    boolean done;

    Warming(Copy copy, Copy.LoggedManifest manifest, long startNanos) {
      this.copy = copy;
      this.manifest = manifest;
      this.startNanos = startNanos;
    }
  }

  public Installer(
      NodeParts node,
      Primaries primaries,
      Garbage garbage,
      FlushHorizon horizon,
      BooleanSupplier bucketOutOfReach) {
    this.bucketOutOfReach = bucketOutOfReach;
    this.horizon = horizon;
    this.node = node;
    this.primaries = primaries;
    this.garbage = garbage;
    this.agenda = node.replicas().agendas().addIgnoringWrites("the installer", this::dueAt);
    this.maxWarmingNanos = node.settings().deletionGrace().toNanos() / 4;
    // Writers may be waiting for the room that a flush frees.
    node.replicas().onInstallable(this::warmIfDue);
  }

  public void tick() {
    warming.int2ObjectEntrySet().removeIf(entry -> isStale(entry.getIntKey(), entry.getValue()));
    for (int partition : agenda.due()) {
      Replica replica = node.replicas().get(partition);
      Primary primary = primaries.get(partition);
      if (primary != null) {
        long flushed = primary.copy().data().manifest().version();
        primary.floor().raise(Math.min(flushed, horizon.reach(false)));
      }
      if (replica.hasUninstalled()) {
        installIfReady(replica);
        warmIfDue(replica);
      }
    }
  }

  private long dueAt(int partition) {
    Primary primary = primaries.get(partition);
    return Agenda.nowIf(
        node.replicas().get(partition).hasUninstalled()
            || (primary != null && primary.floor().isBelowManifest()));
  }

  private void warmIfDue(Replica replica) {
    Copy copy = replica.copy();
    Copy.LoggedManifest manifest = copy == null ? null : copy.installable();
    if (copy != null && manifest != null && !warming.containsKey(replica.partition())) {
      warm(replica, new Warming(copy, manifest, node.loop().nowNanos()));
    }
  }

  private boolean isStale(int partition, Warming started) {
    return !started.copy.equals(node.replicas().get(partition).copy())
        || started.manifest.index() <= started.copy.log().baseIndex();
  }

  private void warm(Replica replica, Warming started) {
    warming.put(replica.partition(), started);
    node.store()
        .warmAdded(started.copy.data(), started.manifest.manifest())
        .whenComplete((_, _) ->
            node.loop()
                .execute(() -> {
                  started.done = true;
                  installIfReady(replica);
                }));
  }

  private void installIfReady(Replica replica) {
    Warming started = warming.get(replica.partition());
    if (started == null || isStale(replica.partition(), started)) {
      return;
    }
    Primary primary = primaries.get(replica.partition());
    // What a flush leaves of a swapped copy comes back to the heap, so such copies take turns.
    Room room = node.pressure().room();
    boolean awaitsRoom = replica.isSwapped() && room.isFull() && room.swapping();
    // A primary deletes the old objects only once it has switched, so it can go on reading them.
    boolean awaitsBucket = primary != null && bucketOutOfReach.getAsBoolean();
    boolean due =
        (started.done && !awaitsRoom)
            || node.loop().nowNanos() - started.startNanos > maxWarmingNanos;
    boolean ready = (due && !awaitsBucket) || node.pressure().isNearlyOutOfRoom();
    if (!ready || (primary != null && primary.joinerNeeds(started.manifest.index()))) {
      return;
    }
    warming.remove(replica.partition());
    Set<String> dropped = primary == null ? Set.of() : Garbage.namedBy(started.copy);
    if (primary != null) {
      primary.floor().beforeFlushTo(started.manifest.manifest().version());
    }
    replica.install(started.manifest);
    node.wal().syncLater();
    if (primary != null) {
      primary.installed(started.manifest.manifest());
      dropped.removeAll(Garbage.namedBy(started.copy));
      garbage.add(dropped);
      floorBytesAtMost += primary.floor().memoryBytes();
      if (floorBytesAtMost > node.settings().unflushedBytes() / 8) {
        boundFloors();
      }
    }
  }

  /** What primaries remember of flushed changes may take an eighth as much as unflushed ones. */
  private void boundFloors() {
    List<SnapshotFloor> floors =
        node.replicas().all().stream()
            .flatMap(replica -> Stream.ofNullable(primaries.get(replica.partition())))
            .map(Primary::floor)
            .toList();
    while (floors.stream().mapToLong(SnapshotFloor::memoryBytes).sum()
        > node.settings().unflushedBytes() / 8) {
      Collections.max(floors, Comparator.comparingLong(SnapshotFloor::memoryBytes))
          .raisePastOldestFlush();
    }
    floorBytesAtMost = floors.stream().mapToLong(SnapshotFloor::memoryBytes).sum();
  }
}
