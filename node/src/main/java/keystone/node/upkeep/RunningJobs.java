package keystone.node.upkeep;

import java.util.TreeSet;

/** Numbers this process's jobs, and knows which may still upload. For the node's loop. */
final class RunningJobs {
  private final TreeSet<Long> running = new TreeSet<>();
  private long next = 1;

  long start() {
    running.add(next);
    return next++;
  }

  void end(long job) {
    running.remove(job);
  }

  /** Every job that has started so far has a lower number. */
  long next() {
    return next;
  }

  /** Every job with a lower number has ended, and has logged its manifest if it ever will. */
  long oldest() {
    return running.isEmpty() ? next : running.first();
  }
}
