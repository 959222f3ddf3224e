package keystone.proxy.transaction;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.retry.Refusal;
import keystone.proxy.waiting.StageTimes;
import keystone.runtime.Durations;

/** How one loop's transactions have ended. Only that loop may touch it. */
public final class Outcomes {
  private final Durations reads = new Durations();
  private final Durations writes = new Durations();
  private final long[] failures = new long[ErrorCode.values().length];
  private final long[] refusals = new long[Refusal.values().length];
  private final StageTimes stages = new StageTimes();
  long replays;
  long lateEdges;

  /** From beginning to end, for transactions that took a snapshot and only read. */
  public Durations reads() {
    return reads;
  }

  public Durations writes() {
    return writes;
  }

  public StageTimes stages() {
    return stages;
  }

  public long failures(ErrorCode code) {
    return failures[code.ordinal()];
  }

  /** Attempts that were given up for a new snapshot. */
  public long replays() {
    return replays;
  }

  /** Edges that statements wrote with a time that had expired. */
  public long lateEdges() {
    return lateEdges;
  }

  public long refusals(Refusal cause) {
    return refusals[cause.ordinal()];
  }

  public void failed(KeystoneException failure) {
    failures[failure.code().ordinal()]++;
    Refusal cause = Refusal.behind(failure);
    if (cause != null) {
      refusals[cause.ordinal()]++;
    }
  }
}
