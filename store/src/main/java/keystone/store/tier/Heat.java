package keystone.store.tier;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** How much one partition has been read on this node lately. */
public final class Heat {
  private static final double DECAY_PER_ROUND = 0.95;

  // Readers race on this, and may lose counts: it is a sample, and only ranks partitions.
  private int samples;
  private volatile double level;
  private volatile boolean pinned;
  private volatile boolean standby;
  private volatile boolean successor;
  private volatile boolean leadsAsStandby;
  private volatile boolean awaitsHotData;
  private final List<Runnable> evictionListeners = new CopyOnWriteArrayList<>();

  /** Whether the last plan kept something of the partition resident. Guarded by the table. */
  boolean favoured;

  /** Whether it was a standby when the last round ended. */
  private boolean wasStandby;

  /** Runs when the reads of a standby's partition begin to come here. */
  volatile Runnable onTakingOver = () -> {};

  /** Counts a sampled read. Any thread. */
  public void sample() {
    samples++;
  }

  /** Keeps the partition resident ahead of all others, as far as the budget allows. */
  public void setPinned(boolean pin) {
    pinned = pin;
  }

  /** Says that proxies send the partition's reads to another replica, for as long as that works. */
  public void setStandby(boolean isStandby) {
    setPart(isStandby, leadsAsStandby);
  }

  /** Says that this is the replica that they turn to first when it does not. */
  public void setSuccessor(boolean isSuccessor) {
    successor = isSuccessor;
  }

  /** Says that this standby leads for the time being, so that all reads come here. */
  public void setLeadsAsStandby(boolean leads) {
    setPart(standby, leads);
  }

  private void setPart(boolean isStandby, boolean leads) {
    boolean wasUnread = standby && !leadsAsStandby;
    standby = isStandby;
    leadsAsStandby = leads;
    if (wasUnread && (leads || !isStandby)) {
      onTakingOver.run();
    }
  }

  boolean leadsAsStandby() {
    return leadsAsStandby;
  }

  /** Says that the primary has yet to tell what is being read, so the copy cannot be warm. */
  public void setAwaitsHotData(boolean awaits) {
    awaitsHotData = awaits;
  }

  boolean awaitsHotData() {
    return awaitsHotData;
  }

  boolean isSuccessor() {
    return successor;
  }

  /** The listener runs when a footer is evicted, to drop what it has taken from footers. */
  public void addEvictionListener(Runnable listener) {
    evictionListeners.add(listener);
  }

  public void removeEvictionListener(Runnable listener) {
    evictionListeners.remove(listener);
  }

  void footerEvicted() {
    evictionListeners.forEach(Runnable::run);
  }

  boolean isStandby() {
    return standby;
  }

  double level() {
    return level;
  }

  boolean isPinned() {
    return pinned;
  }

  void restore(double savedLevel) {
    level = savedLevel;
    wasStandby = standby;
  }

  /** A level after one more round. */
  static double next(double level, long samples) {
    return level * DECAY_PER_ROUND + (double) samples;
  }

  /** The heat of a partition that has been handed over goes with its reads. */
  void endRound() {
    boolean isStandby = standby;
    level = isStandby && !wasStandby ? 0 : next(level, samples);
    wasStandby = isStandby;
    samples = 0;
    favoured = false;
  }
}
