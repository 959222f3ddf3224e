package keystone.bulk;

import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import keystone.blob.BlobException;
import keystone.model.KeystoneException;
import keystone.model.io.FormatException;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;

/** Runs a command's work on a fiber. */
public final class Fibers {
  private Fibers() {}

  /** Waits for it. A failure that an operator can act on is thrown as a {@link BulkException}. */
  public static <T> T call(Loop loop, Supplier<T> work) {
    try {
      return Fiber.submit(loop, work).join();
    } catch (CompletionException e) {
      throw switch (BlobException.unwrap(e)) {
        case BulkException refusal -> refusal;
        case BlobException _, FormatException _, KeystoneException _ ->
            new BulkException(BlobException.unwrap(e).getMessage() + ".", e);
        default -> e;
      };
    }
  }
}
