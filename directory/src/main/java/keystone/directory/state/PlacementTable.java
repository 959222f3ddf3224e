package keystone.directory.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keystone.wire.directory.ChunkedList;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Every partition's placement, and the rules by which one may change.
 *
 * <p>Any change of members or primary raises the epoch. A primary always comes from the in-sync
 * set, and the set keeps at least two nodes, dead ones if need be. Dead members go only once two
 * live ones remain: until then writes wait anyway, and each member kept is one more that can
 * restore service.
 */
final class PlacementTable {
  private static final int MIN_COPIES = 2;

  private final NodeTable nodes;
  private final List<Placement> placements;
  private List<Placement> changes = new ArrayList<>();
  private List<Placement> replaced = new ArrayList<>();
  private List<Placement> published;

  /** It decides nothing, and members may differ in what they counted before level 2. */
  long movesCompleted;

  PlacementTable(NodeTable nodes, List<Placement> placements) {
    this.nodes = nodes;
    this.placements = new ArrayList<>(placements);
    this.published = placements;
    placements.forEach(nodes.holdings()::add);
  }

  boolean isCurrent(int partition, long epoch) {
    return partition >= 0
        && partition < placements.size()
        && placements.get(partition).epoch() == epoch;
  }

  void form(List<List<Integer>> targets, long version) {
    if (!placements.isEmpty()) {
      return;
    }
    for (List<Integer> chosen : targets) {
      List<CopyId> copies = chosen.stream().map(nodes::firstCopyOn).toList();
      placements.add(new Placement(placements.size(), version, 1, 1, copies, chosen));
      changes.add(placements.getLast());
      nodes.holdings().add(placements.getLast());
    }
  }

  void failOverAll(long version) {
    BitSet affected = new BitSet();
    for (NodeInfo node : nodes.all()) {
      if (nodes.holdings().hasDeadCopies(node)) {
        affected.or(nodes.holdings().partitionsOf(node.id()));
      }
    }
    for (int partition : affected.stream().toArray()) {
      Placement old = placements.get(partition);
      if (alive(old.inSync()).size() < old.inSync().size()) {
        replaceIfChanged(old, settled(old.inSync(), old.targets()), version);
      }
    }
  }

  /** Takes a slow node out of each set that has two other live members (P11). */
  void bench(int node, long version) {
    for (int partition : nodes.holdings().partitionsOf(node).stream().toArray()) {
      Placement old = placements.get(partition);
      CopyId slow = old.copyOn(node);
      if (slow != null) {
        List<CopyId> others = alive(old.inSync());
        others.remove(slow);
        if (others.size() >= MIN_COPIES) {
          boolean stays = others.contains(old.primary());
          CopyId primary = stays ? old.primary() : requireNonNull(preferred(others, old.targets()));
          replace(old, ledBy(primary, others), false, version);
        }
      }
    }
  }

  /** The epoch rises even if the copy is turned down, since only that frees the waiting primary. */
  void add(int partition, CopyId copy, long version) {
    Placement old = placements.get(partition);
    List<CopyId> copies = new ArrayList<>(old.inSync());
    if (nodes.isAlive(copy) && copy.node() != old.primary().node()) {
      copies.removeIf(member -> member.node() == copy.node());
      copies.add(copy);
    }
    replace(old, settled(copies, old.targets()), false, version);
  }

  void remove(int partition, CopyId copy, long version) {
    Placement old = placements.get(partition);
    List<CopyId> copies = new ArrayList<>(old.inSync());
    if (!copy.equals(old.primary()) && copies.remove(copy) && copies.size() >= MIN_COPIES) {
      replace(old, copies, false, version);
    }
  }

  void resign(int partition, long version) {
    Placement old = placements.get(partition);
    List<CopyId> backups = old.inSync().subList(1, old.inSync().size());
    CopyId heir = preferred(alive(backups), old.targets());
    if (heir != null) {
      replace(old, ledBy(heir, old.inSync()), false, version);
    }
  }

  /** A node has reset the copy that the set names. Incarnation 0 makes that id dead to everyone. */
  void disown(int partition, CopyId successor, long version) {
    Placement old = placements.get(partition);
    CopyId named = old.copyOn(successor.node());
    if (named != null
        && named.incarnation() == successor.incarnation()
        && named.serial() < successor.serial()) {
      replace(
          old,
          settled(substitute(old.inSync(), List.of(new CopyId(named.node(), 0, 0))), old.targets()),
          false,
          version);
    }
  }

  void recover(int partition, List<CopyId> restarted, long version) {
    Placement old = placements.get(partition);
    List<CopyId> copies = ledBy(restarted.getFirst(), substitute(old.inSync(), restarted));
    replace(old, settled(copies, old.targets()), true, version);
  }

  void retarget(int partition, List<Integer> targets, long version) {
    Placement old = placements.get(partition);
    boolean changed = !old.targets().equals(targets);
    if (changed) {
      // A node that was half-way through a join may drop its copy only at a later epoch.
      long epoch = old.epoch() + (abandonsJoin(old, targets) ? 1 : 0);
      old =
          new Placement(partition, version, epoch, old.term(), old.inSync(), targets, old.pinned());
      put(old);
    }
    List<CopyId> arrived =
        old.inSync().stream()
            .filter(copy -> nodes.isAlive(copy) && targets.contains(copy.node()))
            .toList();
    if (arrived.size() == targets.size() && arrived.size() >= MIN_COPIES) {
      // A new first target warms its caches, and leads only when the targets are given again.
      boolean stays = changed && arrived.contains(old.primary());
      CopyId primary = stays ? old.primary() : requireNonNull(old.copyOn(targets.getFirst()));
      movesCompleted += alive(old.inSync()).size() > arrived.size() ? 1 : 0;
      replaceIfChanged(old, ledBy(primary, arrived), version);
    }
  }

  private static boolean abandonsJoin(Placement old, List<Integer> targets) {
    return old.targets().stream()
        .anyMatch(node -> !targets.contains(node) && old.copyOn(node) == null);
  }

  void setResident(int partition, boolean resident, long version) {
    Placement old = placements.get(partition);
    put(
        new Placement(
            partition, version, old.epoch(), old.term(), old.inSync(), old.targets(), resident));
  }

  /** Drops the dead members if it can, and replaces a dead primary. */
  private List<CopyId> settled(List<CopyId> copies, List<Integer> targets) {
    List<CopyId> live = alive(copies);
    List<CopyId> kept = live.size() >= MIN_COPIES ? live : copies;
    CopyId primary =
        nodes.isAlive(copies.getFirst()) ? copies.getFirst() : preferred(live, targets);
    return primary == null ? kept : ledBy(primary, kept);
  }

  // A failover runs these for every partition, uncompiled, while every query waits: so no streams.
  private List<CopyId> alive(List<CopyId> copies) {
    List<CopyId> live = new ArrayList<>(copies.size());
    for (CopyId copy : copies) {
      if (nodes.isAlive(copy)) {
        live.add(copy);
      }
    }
    return live;
  }

  private @Nullable CopyId preferred(List<CopyId> candidates, List<Integer> targets) {
    for (int target : targets) {
      for (CopyId copy : candidates) {
        if (copy.node() == target && !nodes.isBenched(target)) {
          return copy;
        }
      }
    }
    return candidates.isEmpty() ? null : candidates.getFirst();
  }

  /** A set has one copy on each node. */
  private static List<CopyId> ledBy(CopyId primary, List<CopyId> copies) {
    List<CopyId> led = new ArrayList<>(copies.size());
    led.add(primary);
    for (CopyId copy : copies) {
      if (copy.node() != primary.node()) {
        led.add(copy);
      }
    }
    return led;
  }

  private static List<CopyId> substitute(List<CopyId> copies, List<CopyId> successors) {
    return copies.stream()
        .map(copy ->
            successors.stream().filter(next -> next.node() == copy.node()).findFirst().orElse(copy))
        .toList();
  }

  private void replaceIfChanged(Placement old, List<CopyId> copies, long version) {
    if (!copies.equals(old.inSync())) {
      replace(old, copies, false, version);
    }
  }

  private void replace(Placement old, List<CopyId> copies, boolean newTerm, long version) {
    long epoch = old.epoch() + 1;
    long term = newTerm || !copies.getFirst().equals(old.primary()) ? epoch : old.term();
    put(
        new Placement(
            old.partition(),
            version,
            epoch,
            term,
            List.copyOf(copies),
            old.targets(),
            old.pinned()));
  }

  private void put(Placement placement) {
    Placement old = placements.set(placement.partition(), placement);
    changes.add(placement);
    replaced.add(old);
    nodes.holdings().replace(old, placement);
  }

  /** As they stand within the entry that is being applied. */
  List<Placement> all() {
    return placements;
  }

  void beginEntry() {
    changes = new ArrayList<>();
    replaced = new ArrayList<>();
  }

  List<Placement> changes() {
    return changes;
  }

  List<Placement> replaced() {
    return replaced;
  }

  boolean changed() {
    return !changes.isEmpty();
  }

  /** Call it after each entry that has changed any. */
  List<Placement> publish() {
    published = ChunkedList.overlay(published, changes, Placement::partition);
    return published;
  }
}
