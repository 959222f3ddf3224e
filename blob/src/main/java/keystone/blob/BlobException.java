package keystone.blob;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Why a blob request failed. */
public final class BlobException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What the caller needs to know to choose between retrying, refusing and giving up. */
  public enum Kind {
    /** There is no such object. */
    MISSING,
    /** The object ends before the range does. */
    TRUNCATED,
    /** The store asked us to slow down, or our own queue for it is full. */
    THROTTLED,
    /** The deadline passed, or certainly would have. */
    TIMED_OUT,
    /** The store cannot be reached, or failed inside. */
    UNAVAILABLE,
    /** The store will not do this: wrong credentials, no such bucket, a bad name. */
    REJECTED,
    /** The store has been silent for as long as a command waits. */
    GIVEN_UP
  }

  /** Where in this process a request may find no room. */
  public enum Queue {
    MEMORY,
    DISK,
    BUCKET
  }

  private final Kind kind;
  private final @Nullable Queue fullQueue;

  public BlobException(Kind kind, String message) {
    this(kind, message, null);
  }

  public BlobException(Kind kind, String message, @Nullable Throwable cause) {
    this(kind, message, cause, null);
  }

  private BlobException(
      Kind kind, String message, @Nullable Throwable cause, @Nullable Queue fullQueue) {
    // These cross futures, where a stack trace says nothing, and an overload makes many.
    super(message, cause, false, false);
    this.kind = kind;
    this.fullQueue = fullQueue;
  }

  public static BlobException noRoom(Queue queue, String message) {
    return new BlobException(Kind.THROTTLED, message, null, queue);
  }

  public static BlobException missing(String name) {
    return new BlobException(Kind.MISSING, "the blob store has no object " + name);
  }

  public static BlobException truncated(String name, long endOffset) {
    return new BlobException(
        Kind.TRUNCATED, "the object " + name + " is shorter than " + endOffset + " bytes");
  }

  /** Unwraps what a future failed with. Anything unforeseen counts as {@code UNAVAILABLE}. */
  public static BlobException of(Throwable failure) {
    Throwable cause = unwrap(failure);
    if (cause instanceof TimeoutException) {
      return new BlobException(Kind.TIMED_OUT, "the blob store did not answer in time");
    }
    return cause instanceof BlobException known
        ? known
        : new BlobException(Kind.UNAVAILABLE, "the blob store failed: " + cause, cause);
  }

  /** Strips the wrappers that futures put around a failure. */
  public static Throwable unwrap(Throwable failure) {
    boolean wrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    Throwable cause = failure.getCause();
    return wrapper && cause != null ? unwrap(cause) : failure;
  }

  public Kind kind() {
    return kind;
  }

  /** Null unless this process itself turned the request away. */
  public @Nullable Queue fullQueue() {
    return fullQueue;
  }

  /** Whether the store says that the bytes are not there. */
  public boolean isLoss() {
    return kind == Kind.MISSING || kind == Kind.TRUNCATED;
  }

  /** Whether it leaves open that the store is out of service. */
  public boolean isSilence() {
    return kind == Kind.UNAVAILABLE || kind == Kind.TIMED_OUT;
  }

  /** Whether the same request may succeed later. */
  public boolean retryable() {
    return kind == Kind.THROTTLED || kind == Kind.TIMED_OUT || kind == Kind.UNAVAILABLE;
  }
}
