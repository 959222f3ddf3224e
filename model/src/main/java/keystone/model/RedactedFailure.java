package keystone.model;

import org.jspecify.annotations.Nullable;

/**
 * A failure as it may be logged: its classes and stack traces, without its messages, which can
 * quote a user's values.
 */
public final class RedactedFailure extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final int MAX_CAUSES = 8;

  private RedactedFailure(Throwable failure, int causesLeft) {
    super(failure.getClass().getName(), redacted(failure.getCause(), causesLeft - 1));
    setStackTrace(failure.getStackTrace());
  }

  public static RedactedFailure of(Throwable failure) {
    return new RedactedFailure(failure, MAX_CAUSES);
  }

  private static @Nullable RedactedFailure redacted(@Nullable Throwable cause, int causesLeft) {
    return cause == null || causesLeft < 0 ? null : new RedactedFailure(cause, causesLeft);
  }
}
