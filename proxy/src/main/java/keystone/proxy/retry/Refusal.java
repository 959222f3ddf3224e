package keystone.proxy.retry;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;

/** Why a client is told of an overload. Each is a label of the metric {@code proxy_refusals}. */
public enum Refusal {
  /** It waited for a place, in a queue that was not being worked off. */
  QUEUE_WAIT,
  TEAM_SHARE,
  TEAM_CPU_QUOTA,
  TEAM_COLD_QUOTA,
  PROXY_MEMORY,
  TEAM_MEMORY,
  SIGN_INS,
  /** Every replica that could be asked turned a read away. */
  REPLICAS_BUSY,
  /** A replica that is not warm turned a read away, and there was no warmer one. */
  REPLICA_COLD,
  NO_ROOM_FOR_WRITES;

  private static final class Failure extends KeystoneException {
    private static final long serialVersionUID = 1L;

    private final Refusal refusal;

    Failure(Refusal refusal, String message) {
      super(ErrorCode.OVERLOADED, message);
      this.refusal = refusal;
    }
  }

  /** The retryable error to throw. */
  public KeystoneException failure(String message) {
    return new Failure(this, message);
  }

  /** The refusal that a failure is, or restates. */
  public static @Nullable Refusal behind(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> null;
      case Failure refused -> refused.refusal;
      case NoRoom _ -> NO_ROOM_FOR_WRITES;
      default -> behind(failure.getCause());
    };
  }
}
