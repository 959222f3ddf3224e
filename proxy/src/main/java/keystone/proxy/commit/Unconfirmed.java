package keystone.proxy.commit;

import keystone.model.ErrorCode;
import keystone.proxy.cluster.StaleSnapshot;

/** A write cannot be short (W11), and must run again at a version that is up to date. */
public final class Unconfirmed extends StaleSnapshot {
  private static final long serialVersionUID = 1L;

  public Unconfirmed() {
    super(ErrorCode.CONFLICT, "The transaction began at a version that was out of date");
  }
}
