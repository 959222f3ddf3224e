package keystone.bulk;

import org.jspecify.annotations.Nullable;

/** An import or export that cannot go on, for a reason that the message gives in users' terms. */
public class BulkException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BulkException(String message) {
    this(message, null);
  }

  public BulkException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
