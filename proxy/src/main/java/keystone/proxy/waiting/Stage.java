package keystone.proxy.waiting;

import java.util.List;
import java.util.Locale;

/** What a transaction spends time on. docs/monitoring.md explains each. */
public enum Stage {
  RUNNING,
  PROXY_STALL,
  ADMISSION,
  VERSION,
  READ_TRIP,
  READ_WORK,
  READ_QUEUE,
  READ_DISK,
  READ_BUCKET,
  HEDGE,
  NODE_STALL,
  PREPARE_TRIP,
  PREPARE_CHECK,
  PREPARE_SYNC,
  FIRST_BACKUP,
  SLOWER_BACKUP,
  COMMIT,
  CONTENTION,
  CLIENT,
  OTHER;

  public static final List<Stage> ALL = List.of(values());

  /** Its name in metrics and logs. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
