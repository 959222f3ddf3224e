package keystone.node.locate;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import keystone.directory.client.NodeAgent;
import keystone.model.catalog.Arc;
import keystone.model.catalog.Catalog;
import keystone.node.replica.NodeParts;
import keystone.runtime.Fiber;
import keystone.store.locate.LocatorSpace;
import keystone.store.locate.ValueTable;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.locate.Locate;
import keystone.wire.locate.LocatorRing;
import keystone.wire.locate.Refresh;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which partitions have the values in this node's arc, for each selective index (N2 to N4).
 * It stores nothing, and gathers only when a proxy says that it is behind. Any thread may call
 * {@link #answer}, and only the node's loop the rest.
 */
public final class Locator {
  private static final Logger LOG = LoggerFactory.getLogger(Locator.class);

  private final NodeParts parts;
  private final NodeAgent agent;
  private final Gatherer gatherer;
  private final long limitBytes;
  private final Map<Integer, ValueTable> tables = new ConcurrentHashMap<>();

  /**
   * For the indexes that have lacked memory, of how many of the ring's arcs it keeps the values.
   */
  private final Map<Integer, Integer> fewerCopies = new HashMap<>();

  private volatile @Nullable ValueTable growing;
  private LocatorRing ring = new LocatorRing(List.of());
  private boolean gathering;

  /** The request with the highest version, at which the next round gathers. */
  private @Nullable Refresh newest;

  public Locator(NodeParts parts, Network network, NodeAgent agent) {
    this.parts = parts;
    this.agent = agent;
    LocatorSpace space = parts.store().locatorSpace();
    gatherer = new Gatherer(parts.loop(), space.worker(), network, agent::image);
    limitBytes = space.limitBytes();
    space.tenants().accept(this::memoryBytes);
  }

  public Locate.Reply answer(Locate request) {
    ValueTable table =
        request.process() == parts.replicas().process() ? tables.get(request.index()) : null;
    return new Locate.Reply(
        request.requestId(), table == null ? null : table.locate(request.fingerprints()));
  }

  public void refresh(Peer from, Refresh request) {
    if (request.process() != parts.replicas().process()
        || agent.image().version() < request.imageVersion()) {
      return;
    }
    newest = newest == null || request.version() > newest.version() ? request : newest;
    if (!confirm(from, request)) {
      start(
          request.wishes().stream().filter(wish -> !isMet(wish)).map(Refresh.Wish::index),
          () -> confirm(from, request));
    }
  }

  /**
   * Frees the tables of indexes that have been dropped, follows the ring, and tries again what
   * rounds left unread. To be called about once a second.
   */
  public void tick() {
    Catalog catalog = agent.image().catalog();
    if (tables.keySet().removeIf(index -> catalog.index(index) == null)) {
      fewerCopies.clear();
    }
    start(
        tables.entrySet().stream()
            .filter(table ->
                table.getValue().hasUnread()
                    || !table.getValue().arc().equals(arcFor(table.getKey())))
            .map(Map.Entry::getKey),
        () -> {});
  }

  private boolean confirm(Peer from, Refresh request) {
    boolean done = request.wishes().stream().allMatch(this::isMet);
    if (done) {
      from.send(new Refresh.Done(request.serial(), agent.node()));
    }
    return done;
  }

  private boolean isMet(Refresh.Wish wish) {
    Arc arc = arcFor(wish.index());
    ValueTable table = tables.get(wish.index());
    return arc == null
        || (table != null && table.arc().equals(arc) && table.reaches(wish.through()));
  }

  /** Rounds take at most half of the time, however often they are asked for. */
  private void start(Stream<Integer> behind, Runnable afterwards) {
    List<Integer> indexes = gathering ? List.of() : behind.toList();
    if (indexes.isEmpty()) {
      return;
    }
    gathering = true;
    Fiber.start(
        parts.loop(),
        () -> {
          long startNanos = parts.loop().nowNanos();
          indexes.forEach(this::gather);
          afterwards.run();
          Fiber.sleep(parts.loop().nowNanos() - startNanos);
          gathering = false;
        });
  }

  /** A table that is being replaced answers until its successor is complete. */
  private void gather(int index) {
    Arc arc = arcFor(index);
    if (arc == null) {
      tables.remove(index);
      return;
    }
    ValueTable old = tables.get(index);
    ValueTable table =
        old != null && old.arc().equals(arc) && !old.isMostlyStale()
            ? old
            : new ValueTable(arc, agent.image().partitionCount());
    growing = table;
    long roomBytes = limitBytes - memoryBytes() + bytesOf(index);
    BooleanSupplier goesOn = () -> arcFor(index) != null && fitIn(roomBytes, index);
    boolean complete = gatherer.new Round(index, table, requireNonNull(newest), goesOn).run();
    if (complete) {
      tables.put(index, table);
    } else {
      tables.remove(index);
    }
    growing = null;
  }

  /** Gives up the index's old table if need be, and after that some of its arc. */
  private boolean fitIn(long roomBytes, int index) {
    if (bytesOf(index) > roomBytes) {
      tables.remove(index);
    }
    if (bytesOf(index) <= roomBytes) {
      return true;
    }
    fewerCopies.put(index, copiesFor(index) - 1);
    LOG.warn(
        "There is too little --memory to locate all values of the index with the id {}, so its lookups may ask every node",
        index);
    return false;
  }

  /** Null if this node locates none of the index's values. */
  private @Nullable Arc arcFor(int index) {
    ring = ring.at(agent.image());
    return agent.image().catalog().index(index) == null
        ? null
        : ring.arcOf(agent.node(), copiesFor(index));
  }

  private int copiesFor(int index) {
    return fewerCopies.getOrDefault(index, LocatorRing.COPIES);
  }

  private long memoryBytes() {
    return bytesWithGrowing(tables.values().stream());
  }

  private long bytesOf(int index) {
    return bytesWithGrowing(Stream.ofNullable(tables.get(index)));
  }

  private long bytesWithGrowing(Stream<ValueTable> some) {
    return Stream.concat(some, Stream.ofNullable(growing))
        .distinct()
        .mapToLong(ValueTable::memoryBytes)
        .sum();
  }
}
