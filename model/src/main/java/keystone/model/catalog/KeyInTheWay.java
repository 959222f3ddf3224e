package keystone.model.catalog;

import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;

/**
 * A statement fails only because a constraint is its label's key. A proxy releases the key if it
 * may, and runs the statement again (U12). Otherwise the client gets this error.
 */
public final class KeyInTheWay extends KeystoneException {
  private static final long serialVersionUID = 1L;

  private final transient Catalog.Key key;

  /** For a write. */
  public KeyInTheWay(Catalog.Key key, String message) {
    this(key, ErrorCode.CONSTRAINT_VIOLATED, message);
  }

  public KeyInTheWay(Catalog.Key key, ErrorCode code, String message) {
    super(code, message);
    this.key = key;
  }

  public KeyInTheWay(Catalog.Key key, ErrorCode code, GqlStatus status, String message) {
    super(code, status, message);
    this.key = key;
  }

  public Catalog.Key key() {
    return key;
  }

  /** Any key gives way to a command that names it. */
  public boolean givesWay() {
    return key.yieldsToWrites() || code() == ErrorCode.CONSTRAINT_DROP_FAILED;
  }
}
