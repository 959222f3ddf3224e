package keystone.faults;

import java.io.Closeable;
import java.io.IOException;

/** The ways in which a process on this machine can be made slow. */
public enum Slowdown {
  /** Everything that it sends leaves 60 ms late. */
  LATE,
  /** One of its packets in fifty is lost, and sent again when TCP would. */
  LOSSY,
  /** Every fsync takes 60 ms longer. */
  SLOW_DISK,
  /** It stands still for 60 ms in every 80. */
  STALL;

  /** Starts the fault, and returns what ends it. The process must not be paused at either time. */
  public Closeable inflict(ProcessHandle process) throws IOException {
    return this == STALL ? new Stalls(process) : Agents.inflict(process, name());
  }
}
