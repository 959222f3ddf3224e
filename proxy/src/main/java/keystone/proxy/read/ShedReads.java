package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one loop that nodes have turned away for want of time (R9). Only a few ask again at
 * once, so they add little to a node's load however many there are. The rest wait in line, which
 * costs the nodes nothing.
 *
 * <p>A failover has hundreds turned away in a moment, so their number does not show an overload. A
 * line that stands does. Reads that find no place are then refused at once, until half of the
 * places are free.
 */
final class ShedReads {
  static final int PLACES = 32;
  static final long STANDING_NANOS = MILLISECONDS.toNanos(1500);

  private final Loop loop;
  private final Set<Waiter> asking = new HashSet<>();
  private final SequencedSet<Waiter> line = new LinkedHashSet<>();
  private Loop.@Nullable Timer standing;
  private boolean overloaded;

  /** A read that has been turned away. */
  interface Waiter {
    /** It has a place until it {@link #leave}s, and must not ask again within this call. */
    void mayAskAgain();

    void foundNoPlace();
  }

  ShedReads(Loop loop) {
    this.loop = loop;
  }

  /** The read is told what to do, now or when its turn comes. */
  void add(Waiter read) {
    if (asking.contains(read) || asking.size() < PLACES) {
      asking.add(read);
      read.mayAskAgain();
    } else if (overloaded) {
      read.foundNoPlace();
    } else if (line.add(read) && standing == null) {
      standing = loop.schedule(STANDING_NANOS, this::refuseLine);
    }
  }

  /** The read needs no place any more, whether or not it has one. */
  void leave(Waiter read) {
    line.remove(read);
    if (asking.remove(read) && !line.isEmpty()) {
      add(line.removeFirst());
    }
    overloaded &= asking.size() > PLACES / 2;
    if (line.isEmpty() && standing != null) {
      standing.cancel();
      standing = null;
    }
  }

  private void refuseLine() {
    standing = null;
    overloaded = true;
    List<Waiter> refused = List.copyOf(line);
    line.clear();
    refused.forEach(Waiter::foundNoPlace);
  }
}
