package keystone.query.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import keystone.query.graph.Footprint;
import keystone.query.graph.Graph;
import org.jspecify.annotations.Nullable;

/**
 * Adds up what a run holds, and charges it to the graph's budget in steps.
 *
 * <p>Batches are pushed from step to step, so whatever a step reads or computes for a batch lives
 * until that push returns. It is counted in a {@link Scope} that lasts as long. A step that keeps
 * rows for longer counts them again, in a {@link Reservation} of its own.
 */
public final class Memory {
  private static final long STEP_BYTES = 32 << 10;

  /**
   * More than the longest string, or list of numbers, that the limits on values allow. Only sharing
   * makes a small value expand to this, and comparing it would take as long as if it were large.
   */
  private static final long HUGE_BYTES = 1L << 29;

  private final Graph graph;
  private final Footprint computed = Footprint.ofPassingValues();
  private final Scope run = new Scope(null);
  private Scope current = run;
  private @Nullable List<Reservation> passing;
  private long heldBytes;
  private long chargedBytes;

  /** What one holder has. */
  public sealed class Reservation {
    private long bytes;

    public final long bytes() {
      return bytes;
    }

    /** Throws if it grows, and the budget is used up. */
    public final void resize(long newBytes) {
      grow(newBytes - bytes);
    }

    public final void grow(long moreBytes) {
      bytes += moreBytes;
      heldBytes += moreBytes;
      long uncharged = heldBytes - chargedBytes;
      if (moreBytes > 0 ? uncharged >= STEP_BYTES : uncharged <= -STEP_BYTES) {
        graph.charge(uncharged);
        chargedBytes = heldBytes;
      }
    }

    public final void release() {
      resize(0);
    }
  }

  /** What has been read or computed since it was entered. Scopes nest. */
  public final class Scope extends Reservation implements AutoCloseable {
    private final @Nullable Scope outer;

    private Scope(@Nullable Scope outer) {
      this.outer = outer;
    }

    @Override
    public void close() {
      current = outer == null ? this : outer;
      release();
    }
  }

  Memory(Graph graph) {
    this.graph = graph;
  }

  Reservation reserve() {
    Reservation reservation = new Reservation();
    if (passing != null) {
      passing.add(reservation);
    }
    return reservation;
  }

  /** Runs a task whose steps may never finish, and gives back what they have reserved. */
  boolean releasingAfter(BooleanSupplier task) {
    List<Reservation> outer = passing;
    List<Reservation> own = new ArrayList<>();
    passing = own;
    try {
      return task.getAsBoolean();
    } finally {
      passing = outer;
      own.forEach(Reservation::release);
    }
  }

  public Scope enter() {
    current = new Scope(current);
    return current;
  }

  /** Counts what a step has made, for as long as it takes to pass that on. */
  public boolean holding(long bytes, BooleanSupplier passOn) {
    Reservation made = new Reservation();
    try {
      made.grow(bytes);
      return passOn.getAsBoolean();
    } finally {
      made.release();
    }
  }

  /** The innermost scope. */
  public Scope scope() {
    return current;
  }

  /** For tasks that take turns, each of which has scopes of its own. */
  void switchTo(Scope scope) {
    current = scope;
  }

  /**
   * Counts a function's result in the innermost scope. A large part that an earlier result had is
   * left out: it could be reached, so whoever keeps it alive is counting it.
   */
  public void holdResult(@Nullable Object value) {
    long beforeBytes = computed.heapBytes();
    long expandedBytes = computed.add(value);
    current.grow(expandedBytes > HUGE_BYTES ? expandedBytes : computed.heapBytes() - beforeBytes);
  }

  /** Counts a value until the run ends. */
  public void holdToEnd(@Nullable Object value) {
    Footprint footprint = new Footprint();
    footprint.add(value);
    run.grow(footprint.heapBytes());
  }

  /** The expanded size of a value that the caller is going to count. */
  public long sizeOf(@Nullable Object value) {
    return computed.add(value);
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Gives back what holders that are gone, such as the steps of a failed batch, never released. */
  void writeOffDownTo(long bytes) {
    new Reservation().grow(Math.min(0, bytes - heldBytes));
  }

  /** Gives back everything, including what a failed step never released. */
  void close() {
    if (chargedBytes != 0) {
      graph.charge(-chargedBytes);
      chargedBytes = 0;
    }
  }
}
