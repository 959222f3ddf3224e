package keystone.node.replica;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import keystone.runtime.Disk;
import keystone.runtime.Loop;
import keystone.runtime.SwapOut;
import keystone.runtime.SwapSpace;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes room for writes when flushes do not, by moving the largest copies' logs and changes from
 * the heap to swap space on the local disk (F8). One round is written at a time, off the loop. Call
 * it on the node's loop only.
 */
public final class Swapper {
  private static final Logger LOG = LoggerFactory.getLogger(Swapper.class);

  /** Reads that began before a flush end within this. One that does not is refused. */
  private static final int CLOSE_AFTER_TICKS = 10;

  private final Loop loop;
  private final Disk disk;
  private final Executor diskExecutor;
  private final SwapSettings settings;
  private final Replicas replicas;
  private final MemoryPressure pressure;
  private final Map<Owner, SwapSpace> spaces = new LinkedHashMap<>();
  private final ArrayDeque<Unused> unused = new ArrayDeque<>();
  private long ticks;
  private boolean busy;
  private boolean failing;

  /** A copy has a space from one flush to the next. */
  private record Owner(Replica replica, Copy copy, long flushedVersion) {
    static Owner of(Replica replica) {
      Copy copy = replica.heldCopy();
      return new Owner(replica, copy, copy.data().manifest().version());
    }

    boolean isCurrent() {
      return replica.copy() != null && equals(of(replica));
    }
  }

  private record Unused(SwapSpace space, long sinceTick) {}

  private record Move(Owner owner, SwapSpace space, SwapOut part) {}

  public Swapper(NodeParts node, Disk disk, Executor diskExecutor) {
    this.loop = node.loop();
    this.disk = disk;
    this.diskExecutor = diskExecutor;
    this.settings = node.settings().swap();
    this.replicas = node.replicas();
    this.pressure = node.pressure();
  }

  /**
   * Runs a round on this thread, if one is due. A restart must not need more memory than before.
   */
  public void swapNow() {
    List<Move> moves = failing ? List.of() : plan();
    finish(moves, write(moves), _ -> {});
  }

  /** Starts a round if one is due, and tells of each partition that has been swapped out. */
  public void tick(IntConsumer swapped) {
    ticks++;
    if (busy) {
      return;
    }
    List<SwapSpace> toClose = takeUnused();
    List<Move> moves = plan();
    if (toClose.isEmpty() && moves.isEmpty()) {
      return;
    }
    busy = true;
    diskExecutor.execute(() -> {
      toClose.forEach(SwapSpace::close);
      Exception failure = write(moves);
      loop.execute(() -> finish(moves, failure, swapped));
    });
  }

  /** Call it once no round can be running. */
  public void close() {
    spaces.values().forEach(SwapSpace::close);
    spaces.clear();
    unused.forEach(each -> each.space.close());
    unused.clear();
  }

  private List<SwapSpace> takeUnused() {
    spaces
        .entrySet()
        .removeIf(
            each -> !each.getKey().isCurrent() && unused.add(new Unused(each.getValue(), ticks)));
    List<SwapSpace> due = new ArrayList<>();
    while (!unused.isEmpty() && ticks - unused.peek().sinceTick >= CLOSE_AFTER_TICKS) {
      due.add(unused.remove().space);
    }
    return due;
  }

  /** Enough to get a quarter below the threshold, or nothing if too little could go. */
  private List<Move> plan() {
    long excessBytes = pressure.bytesToSwap();
    long allowedBytes = settings.mostBytes() - replicas.swappedBytes();
    if (excessBytes <= 0 || allowedBytes <= 0) {
      pressure.setMaySwap(allowedBytes > 0 && !failing);
      return List.of();
    }
    long wantedBytes = Math.min(allowedBytes, excessBytes + settings.aboveBytes() / 4);
    Iterator<Replica> largest =
        replicas.all().stream()
            .filter(replica -> replica.flushableBytes() <= settings.mostLogBytes())
            .sorted(Comparator.comparingLong(Replica::memoryBytes).reversed())
            .iterator();
    Map<SwapOut, Owner> parts = new LinkedHashMap<>();
    long plannedBytes = 0;
    while (plannedBytes < wantedBytes && largest.hasNext()) {
      Owner owner = Owner.of(largest.next());
      for (SwapOut part : owner.copy.swapOut()) {
        if (part.sizeBytes() > 0) {
          parts.put(part, owner);
          plannedBytes += part.sizeBytes();
        }
      }
    }
    boolean worthIt = plannedBytes >= Math.min(allowedBytes, settings.aboveBytes() / 8);
    pressure.setMaySwap(((worthIt && plannedBytes > 0) || awaitsRestoredLogs()) && !failing);
    List<Move> moves = new ArrayList<>();
    if (worthIt) {
      parts.forEach((part, owner) ->
          moves.add(
              new Move(owner, spaces.computeIfAbsent(owner, _ -> disk.newSwapSpace()), part)));
    }
    return moves;
  }

  /** A restart brings whole logs back to the heap, until their primaries say what is replicated. */
  private boolean awaitsRestoredLogs() {
    return replicas.all().stream().mapToLong(each -> each.heldCopy().unreplicatedBytes()).sum()
        > settings.aboveBytes() / 8;
  }

  private static @Nullable Exception write(List<Move> moves) {
    try {
      for (Move move : moves) {
        move.part.write(move.space);
      }
      return null;
    } catch (IOException | RuntimeException e) {
      return e;
    }
  }

  private void finish(List<Move> moves, @Nullable Exception failure, IntConsumer swapped) {
    busy = false;
    if (failure instanceof RuntimeException unexpected) {
      throw unexpected;
    }
    if (failure != null) {
      if (!failing) {
        LOG.warn(
            "Unflushed writes cannot move to the disk, so memory limits them: {}",
            failure.toString());
      }
      failing = true;
      return;
    }
    for (Move move : moves) {
      failing = false;
      if (move.owner.isCurrent()) {
        move.part.finish();
        move.owner.replica.account();
        swapped.accept(move.owner.replica.partition());
      }
    }
  }
}
