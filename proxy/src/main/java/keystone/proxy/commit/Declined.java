package keystone.proxy.commit;

import keystone.model.ErrorCode;
import keystone.proxy.cluster.StaleSnapshot;

/** The directory declined a commit for a rise of the fence version that may concern it (C1). */
public final class Declined extends StaleSnapshot {
  private static final long serialVersionUID = 1L;

  Declined() {
    super(ErrorCode.CONFLICT, "The schema changed, or an import ran, during the transaction");
  }
}
