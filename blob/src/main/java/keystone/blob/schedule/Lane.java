package keystone.blob.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Objects;
import keystone.blob.BlobException;
import keystone.blob.Priority;
import keystone.blob.TeamQueue;
import keystone.runtime.FairQueue;

/** The queue and the window of one priority. For the scheduler's loop. */
final class Lane {
  static final int MAX_QUEUED = 65_536;

  /** A burst gets this long for the window to open, before its queue counts as an overload. */
  private static final long STANDING_QUEUE_NANOS = MILLISECONDS.toNanos(300);

  /** Windows narrow sooner than that, since until they do every read waits in the store's queue. */
  private static final long PRESSING_QUEUE_NANOS = MILLISECONDS.toNanos(100);

  /** In an overload, the queue is cut to what about this many target latencies deliver. */
  private static final int QUEUED_WINDOWS = 6;

  final Priority priority;
  private final Window window = new Window();
  private final Opening easy;
  private final Opening shared;
  private final Opening pressed;
  private final int maxInFlight;
  private final int weight;
  private int allowedInFlight = Integer.MAX_VALUE;
  private final TeamQueue<Transfer> queue = new TeamQueue<>();
  private long queuedBytes;
  private long queueEmptyAtNanos;
  private int inFlight;
  private long inFlightBytes;

  /** Bytes sent, divided by the weight: under a fixed budget, the lane with the least goes next. */
  long weightedBytes;

  /** A window's floor, and its target as a multiple of the idle store's mean latency. */
  private record Opening(int floorKib, double roundTrips) {}

  private Lane(
      Priority priority,
      Opening easy,
      Opening shared,
      Opening pressed,
      int maxInFlight,
      int weight) {
    this.priority = priority;
    this.easy = easy;
    this.shared = shared;
    this.pressed = pressed;
    this.maxInFlight = maxInFlight;
    this.weight = weight;
  }

  static Lane of(Priority priority) {
    Opening lookups = new Opening(512, 1.5);
    Opening durability = new Opening(256, 0.75);
    Opening background = new Opening(64, 0.5);
    return switch (priority) {
      case LOOKUP -> new Lane(priority, lookups, lookups, lookups, 1024, 64);
      case QUERY ->
          new Lane(
              priority,
              new Opening(512, 4),
              new Opening(128, 0.92),
              new Opening(64, 0.92),
              1024,
              16);
      case DURABILITY -> new Lane(priority, new Opening(256, 8), durability, durability, 64, 4);
      case BACKGROUND -> new Lane(priority, new Opening(64, 4), background, background, 16, 1);
    };
  }

  /** Queues a transfer. A full queue refuses whichever would have gone last. */
  void add(Transfer transfer, long nowNanos) {
    if (queue.isEmpty()) {
      queueEmptyAtNanos = nowNanos;
    }
    transfer.ticket = queue.add(transfer, transfer.team, transfer.deadlineNanos);
    queuedBytes += transfer.sizeBytes;
    if (queue.size() > MAX_QUEUED) {
      refuse(queue.removeLast());
    }
  }

  void remove(Transfer transfer) {
    if (transfer.ticket != null && transfer.ticket.remove()) {
      queuedBytes -= transfer.sizeBytes;
    }
  }

  /**
   * A queued transfer now serves another read too. It passes to that read's team if its own is over
   * its share, since a light team must not wait behind a heavy one for what both need.
   */
  void amend(Transfer transfer, int sizeBytes, Fetch.Waiter joiner) {
    FairQueue<Transfer>.Ticket ticket = Objects.requireNonNull(transfer.ticket);
    queuedBytes += sizeBytes - transfer.sizeBytes;
    transfer.sizeBytes = sizeBytes;
    int team = ticket.flow().isWithinShare() ? transfer.team : joiner.team();
    if (team != transfer.team || joiner.deadlineNanos() < transfer.deadlineNanos) {
      ticket.remove();
      transfer.team = team;
      transfer.deadlineNanos = Math.min(transfer.deadlineNanos, joiner.deadlineNanos());
      transfer.ticket = queue.add(transfer, team, transfer.deadlineNanos);
    }
  }

  long inFlightBytes() {
    return inFlightBytes;
  }

  /** Whether its queue has stood for longer than a burst takes to clear. */
  boolean isOverloaded(long nowNanos) {
    return !queue.isEmpty() && nowNanos - queueEmptyAtNanos >= STANDING_QUEUE_NANOS;
  }

  /** Whether more is being asked for than its window has let through. */
  boolean isBackedUp(long nowNanos) {
    return !queue.isEmpty() && nowNanos - queueEmptyAtNanos >= PRESSING_QUEUE_NANOS;
  }

  /**
   * A long target opens the window quickly, but it fills the store's queue, and so becomes
   * everyone's latency. One just under the idle latency leaves that queue with less than the floor.
   */
  void open(boolean besideLookups, boolean isPressed, StoreLatency latency) {
    Opening opening = isPressed ? pressed : besideLookups ? shared : easy;
    double scale =
        (isPressed || besideLookups) && priority == Priority.QUERY ? latency.headroom() : 1;
    window.set(
        (long) (scale * (opening.floorKib << 10)),
        (long) (opening.roundTrips * (double) latency.idleNanos()));
  }

  void allowInFlight(int requests) {
    allowedInFlight = requests;
  }

  int inFlight() {
    return inFlight;
  }

  int queued() {
    return queue.size();
  }

  /**
   * One transfer may always start, so background work would take a larger share by joining reads.
   */
  boolean mayGrowTo(long sizeBytes, long nowNanos) {
    return priority != Priority.BACKGROUND || sizeBytes <= window.sizeBytes(nowNanos);
  }

  boolean canStart(long nowNanos) {
    return !queue.isEmpty()
        && inFlight < Math.min(maxInFlight, allowedInFlight)
        && inFlightBytes < window.sizeBytes(nowNanos);
  }

  /** Gives the first transfer a place in the window. */
  Transfer takeNext() {
    Transfer next = queue.remove();
    queue.charge(next.team, next.sizeBytes);
    queuedBytes -= next.sizeBytes;
    inFlight++;
    inFlightBytes += next.sizeBytes;
    weightedBytes += next.sizeBytes / weight + 1;
    return next;
  }

  void finished(Transfer transfer, boolean delivered, long nowNanos) {
    inFlight--;
    inFlightBytes -= transfer.sizeBytes;
    if (delivered) {
      window.delivered(transfer.sizeBytes, nowNanos);
    }
  }

  /** In an overload, refuses the queries that would be served last. */
  void shed(long nowNanos) {
    boolean sheds = priority.isAwaited() && isOverloaded(nowNanos);
    while (sheds && queuedBytes > QUEUED_WINDOWS * window.sizeBytes(nowNanos)) {
      sheds = queue.shedLastQuery(this::refuse);
    }
  }

  private void refuse(Transfer removed) {
    queuedBytes -= removed.sizeBytes;
    removed.refuse(
        BlobException.noRoom(BlobException.Queue.BUCKET, "too much cold data is being loaded"));
  }
}
