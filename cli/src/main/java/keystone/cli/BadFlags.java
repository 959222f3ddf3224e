package keystone.cli;

import java.util.function.Supplier;
import keystone.bulk.BulkException;

/** A failure that the command line itself causes, so that trying again cannot help. */
public final class BadFlags extends CommandFailure {
  private static final long serialVersionUID = 1;

  public BadFlags(String message) {
    super(message);
  }

  public BadFlags(String message, Throwable cause) {
    super(message, cause);
  }

  /** Makes something of flags alone, whose maker refuses bad ones. */
  public static <T> T checking(Supplier<T> maker) {
    try {
      return maker.get();
    } catch (IllegalArgumentException | BulkException e) {
      throw new BadFlags(String.valueOf(e.getMessage()), e);
    }
  }
}
