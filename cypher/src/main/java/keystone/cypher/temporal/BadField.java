package keystone.cypher.temporal;

import java.time.DateTimeException;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;

/** A failure to make a temporal value, for which Neo4j has a code or a status of its own. */
public final class BadField extends DateTimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;
  private final GqlStatus status;

  BadField(GqlStatus status, String message) {
    this(ErrorCode.ARGUMENT, status, message);
  }

  BadField(ErrorCode code, GqlStatus status, String message) {
    super(message);
    this.code = code;
    this.status = status;
  }

  /** What a client is told of any failure to make a temporal value. */
  public static KeystoneException asError(DateTimeException failure) {
    String message = String.valueOf(failure.getMessage());
    return failure instanceof BadField bad
        ? new KeystoneException(bad.code, bad.status, message)
        : new KeystoneException(ErrorCode.ARGUMENT, GqlStatus.INVALID_TEMPORAL, message);
  }
}
