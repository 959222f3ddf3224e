package keystone.node.primary;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import keystone.model.TransactionId;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply.Status;
import keystone.wire.storage.Room;

/**
 * Shares the room for unflushed writes among the teams that write through this node's primaries
 * (W14). Call it on the node's loop only.
 *
 * <p>A team may take seven eighths of the room that other teams are not using, on each replica's
 * node. So the heaviest writer is always the first to wait for flushes, and leaves room for the
 * rest. A transaction that comes in parts reserves all that it needs with the first, or two could
 * each fill half of the room and wait for the other.
 *
 * <p>A slow transaction holds flushes back, so quick writes would have filled their team's share
 * whenever it came to prepare. While it runs, and the team is short of room, they may take only
 * three quarters of what all other writes are not using. So neither kind can shut the other out.
 *
 * <p>Smaller writes would likewise take whatever a flush frees before a large one fits. While it
 * waits, heavy writers' are let in only if their kind is not what keeps it out.
 */
final class WriteRoom {
  /** A team may hold this many times what it leaves free. */
  private static final int HELD_PER_FREE = 7;

  /** A team stands back for nobody if the room would hold this many like it. */
  private static final int LIGHT_TEAMS = 16;

  /** No less, or a log would refuse writes before it is long enough to be flushed past one (F1). */
  private static final int QUICK_HELD_PER_FREE = 3;

  /**
   * A team is short of room for this long after a refusal, which outlasts F1's wait for a flush.
   */
  private static final int SHORTAGE_TICKS = 50;

  /** A proxy that sends no part for this long has died, or found another primary. */
  private static final int RESERVATION_TICKS = 30;

  /** By each team's badge. */
  private final Int2ObjectOpenHashMap<Usage> usages = new Int2ObjectOpenHashMap<>();

  private final Map<TransactionId, Reservation> reservations = new HashMap<>();
  private double allHeldBytes;
  private double allQuickBytes;
  private long ticks;
  private boolean flushesStalled;

  /** What one team has logged here and is still unflushed. */
  private final class Usage {
    double heldBytes;
    double quickBytes;
    long shortUntilTick;

    /** Given the bytes that it would hold and leave. It notes a refusal. */
    boolean tryFit(Pace pace, long wouldHold, long wouldLeave) {
      boolean yields = pace == Pace.OVERTAKING && ticks < shortUntilTick && heldBytes > 0;
      boolean fits =
          wouldHold <= HELD_PER_FREE * wouldLeave
              && (!yields
                  || quickBytes / heldBytes * wouldHold <= QUICK_HELD_PER_FREE * wouldLeave);
      if (!fits) {
        shortUntilTick = ticks + SHORTAGE_TICKS;
      }
      return fits;
    }

    boolean keepsOutAwaited(Pace pace, Room room, int replicas) {
      boolean slow = pace == Pace.SLOW;
      double kindHolds =
          Math.min((double) room.usedBytes(), replicas * (slow ? heldBytes : quickBytes));
      double othersHold = slow ? 0 : replicas * (allHeldBytes - allQuickBytes);
      long lightBytes = room.totalBytes() / LIGHT_TEAMS;
      // With a margin, or the last write to be let in would keep it out.
      long awaited = Math.min(room.awaitedBytes(), room.totalBytes() / 4 * 3) + lightBytes;
      return kindHolds > (double) lightBytes
          && kindHolds + (double) awaited
              > HELD_PER_FREE * (othersHold + (double) (room.freeBytes() - awaited));
    }
  }

  enum Verdict {
    FITS,
    /** It will, after flushes. */
    LATER,
    NEVER
  }

  /**
   * @param overdraws the transaction is too large for the room, and is let in all the same
   */
  private record Reservation(long bytes, boolean overdraws, long renewedAtTick) {}

  /**
   * Whether there is room for a prepare that takes so many bytes, and for all that is to follow it.
   *
   * @param room that of the partition's replica that has the least free
   */
  Verdict admit(Prepare prepare, Pace pace, long bytes, Room room, int replicas) {
    Prepare.Part part = prepare.part();
    Reservation own = reservations.isEmpty() ? null : reservations.get(prepare.id());
    long neededBytes = Math.max(bytes, part.remainingBytes());
    boolean overdraws = own != null ? own.overdraws : neededBytes > room.totalBytes() / 4 * 3;
    if (own == null && overdraws && part.divisible()) {
      return Verdict.NEVER;
    }
    boolean fits;
    if (overdraws) {
      // The largest row must fit in the smallest memory, so the bound is soft.
      fits = own != null || (reservations.isEmpty() && room.usedBytes() <= room.totalBytes() / 2);
    } else {
      Usage usage = usageOf(prepare.team());
      // This node also backs up about as much of the team's as it leads, for each other replica.
      long held = Math.min(room.usedBytes(), (long) (replicas * usage.heldBytes));
      long wanted = own != null || part.isWhole() ? bytes : neededBytes + reservedBytes();
      fits =
          usage.tryFit(pace, held + wanted, room.freeBytes() - wanted)
              && (own != null
                  || neededBytes >= room.awaitedBytes()
                  || !usage.keepsOutAwaited(pace, room, replicas));
    }
    if (fits && !part.isWhole()) {
      reservations.put(prepare.id(), new Reservation(neededBytes, overdraws, ticks));
    }
    return fits ? Verdict.FITS : Verdict.LATER;
  }

  /** The same rule for one partition's log, which has a bound of its own. */
  boolean fitsInLog(int team, Pace pace, long bytes, long logBytes, long maxLogBytes) {
    Usage usage = usageOf(team);
    long held = Math.min(logBytes, (long) usage.heldBytes / Room.takenBy(1, 0));
    return usage.tryFit(pace, held + bytes, maxLogBytes - logBytes - bytes);
  }

  /** The answer to a prepare that does not fit yet. */
  Status refusal() {
    return flushesStalled ? Status.NO_ROOM_SOON : Status.NO_ROOM;
  }

  void setFlushesStalled(boolean stalled) {
    flushesStalled = stalled;
  }

  void logged(int team, Pace pace, long bytes) {
    Usage usage = usageOf(team);
    usage.heldBytes += (double) bytes;
    usage.quickBytes += pace == Pace.SLOW ? 0 : (double) bytes;
    allHeldBytes += (double) bytes;
    allQuickBytes += pace == Pace.SLOW ? 0 : (double) bytes;
  }

  /** The transaction has an outcome, so it will send no more. */
  void ended(TransactionId id) {
    if (!reservations.isEmpty()) {
      reservations.remove(id);
    }
  }

  /**
   * Logs do not say whose writes they hold, so what flushes have freed is taken from all teams in
   * proportion.
   *
   * @param ledBytes what the partitions that this node leads take now
   */
  void tick(long ledBytes) {
    ticks++;
    reservations.values().removeIf(each -> ticks - each.renewedAtTick > RESERVATION_TICKS);
    if (allHeldBytes > ledBytes) {
      double kept = ledBytes / allHeldBytes;
      for (Usage usage : usages.values()) {
        usage.heldBytes *= kept;
        usage.quickBytes *= kept;
      }
      allHeldBytes = (double) ledBytes;
      allQuickBytes *= kept;
    }
    usages.values().removeIf(usage -> usage.heldBytes < 1 && usage.shortUntilTick <= ticks);
  }

  private long reservedBytes() {
    return reservations.values().stream().mapToLong(Reservation::bytes).sum();
  }

  private Usage usageOf(int team) {
    return usages.computeIfAbsent(team, _ -> new Usage());
  }
}
