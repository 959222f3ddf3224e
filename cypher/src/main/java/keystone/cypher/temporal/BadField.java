package keystone.cypher.temporal;

import java.time.DateTimeException;
import keystone.model.GqlStatus;

/** A field that a temporal value does not have, or whose value is of the wrong type. */
public final class BadField extends DateTimeException {
  private static final long serialVersionUID = 1L;

  private final GqlStatus status;

  BadField(GqlStatus status, String message) {
    super(message);
    this.status = status;
  }

  /** The status of any failure to make a temporal value. */
  public static GqlStatus statusOf(DateTimeException failure) {
    return failure instanceof BadField bad ? bad.status : GqlStatus.INVALID_TEMPORAL;
  }
}
