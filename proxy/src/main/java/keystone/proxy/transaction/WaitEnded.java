package keystone.proxy.transaction;

import keystone.model.ErrorCode;
import keystone.proxy.cluster.StaleSnapshot;

/** An attempt gave up its snapshot for a wait that it had been asked for, and needs a new one. */
final class WaitEnded extends StaleSnapshot {
  private static final long serialVersionUID = 1L;

  WaitEnded() {
    super(ErrorCode.UNAVAILABLE, "The transaction gave up its snapshot while it waited");
  }
}
