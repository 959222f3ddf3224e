package keystone.proxy.management;

import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.access.Doorkeeper;
import keystone.proxy.access.Identity;
import keystone.proxy.access.SignInQueue;
import keystone.proxy.system.Administration;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Watchdog;
import keystone.proxy.waiting.Workers;
import org.jspecify.annotations.Nullable;

/** Checks credentials for one loop, with the process's threads for hashing passwords. */
public record SignIns(
    ManagementServices services, Watchdog watchdog, Doorkeeper doorkeeper, SignInQueue queue) {
  private static final long HASH_WAIT_MILLIS = 20_000;

  /** It blocks the calling fiber. Any thread may ask if the client has left. */
  public Identity signIn(
      Map<String, @Nullable Object> credentials, String host, BooleanSupplier hasLeft) {
    Workers hashers = queue.placeOf(host, String.valueOf(credentials.get("principal")));
    try (Administration administration = services.administer()) {
      return doorkeeper.signIn(
          credentials,
          services.directory().latestCatalog(),
          administration::catalog,
          test -> awaitHasher(hashers, () -> !hasLeft.getAsBoolean() && test.getAsBoolean()));
    }
  }

  private boolean awaitHasher(Workers hashers, Supplier<Boolean> test) {
    Lifeline lifeline = watchdog.watch(HASH_WAIT_MILLIS, () -> {});
    try {
      return hashers.call(test, lifeline);
    } catch (KeystoneException e) {
      throw new KeystoneException(
          ErrorCode.OVERLOADED, "Too many clients are signing in at once; retry", e);
    } finally {
      watchdog.forget(lifeline);
    }
  }
}
