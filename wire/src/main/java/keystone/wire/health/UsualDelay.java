package keystone.wire.health;

import java.util.ArrayList;
import java.util.List;

/** A group's median delay. It looks only at the peers whose delay can have changed. */
final class UsualDelay {
  private final Delays ofAll = new Delays();
  private final Delays ofMeasured = new Delays();

  /** Those that owe an answer, whose delay grows by itself, and those that have had news. */
  private final List<Entry> changing = new ArrayList<>();

  /** What has been counted for one peer. */
  final class Entry {
    private final PeerHealth peer;
    private long inAllNanos = Delays.NONE;
    private long inMeasuredNanos = Delays.NONE;
    private boolean listed;
    private boolean removed;

    Entry(PeerHealth peer) {
      this.peer = peer;
    }

    void noteChange() {
      if (!listed && !removed) {
        listed = true;
        changing.add(this);
      }
    }

    void remove() {
      removed = true;
      changing.remove(this);
      count(Delays.NONE);
    }

    boolean isRemoved() {
      return removed;
    }

    private void count(long nanos) {
      long measuredNanos = peer.isMeasured() ? nanos : Delays.NONE;
      ofAll.replace(inAllNanos, nanos);
      ofMeasured.replace(inMeasuredNanos, measuredNanos);
      inAllNanos = nanos;
      inMeasuredNanos = measuredNanos;
    }
  }

  /** As {@link HealthMonitor#usualDelayNanos}, as of now. */
  long nanos() {
    int kept = 0;
    for (int i = 0; i < changing.size(); i++) {
      Entry entry = changing.get(i);
      entry.count(entry.peer.isBroken() ? Delays.NONE : entry.peer.usualDelayNanos());
      entry.listed = entry.peer.owesAnswer();
      if (entry.listed) {
        changing.set(kept++, entry);
      }
    }
    changing.subList(kept, changing.size()).clear();
    return Math.max(ofAll.medianNanos(), ofMeasured.medianNanos());
  }
}
