package keystone.proxy.management;

import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.User;
import keystone.proxy.access.Doorkeeper;
import keystone.proxy.access.Identity;
import keystone.proxy.access.SignInLog;
import keystone.proxy.access.SignInQueue;
import keystone.proxy.retry.Refusal;
import keystone.proxy.system.Administration;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Watchdog;
import keystone.proxy.waiting.Workers;
import org.jspecify.annotations.Nullable;

/** Checks credentials for one loop, with the process's threads for hashing passwords. */
public record SignIns(
    ManagementServices services,
    Watchdog watchdog,
    Doorkeeper doorkeeper,
    SignInQueue queue,
    SignInLog log) {
  private static final long HASH_WAIT_MILLIS = 20_000;

  /** Not the hashers, so that a provider that is down delays no password. */
  private static final Workers TOKEN_CHECKERS = new Workers(Thread::startVirtualThread);

  /** It blocks the calling fiber. Any thread may ask if the client has left. */
  public Identity signIn(
      Map<String, @Nullable Object> credentials, String host, BooleanSupplier hasLeft) {
    try {
      Identity identity = check(credentials, host, hasLeft);
      identity.requireUnexpired(services.loop());
      log.admitted(identity, host, services.loop().epochMillis());
      return identity;
    } catch (KeystoneException e) {
      // A name that nobody has may be a password in the wrong field.
      User named =
          services.directory().latestCatalog().user(String.valueOf(credentials.get("principal")));
      log.refused(
          named == null ? Identity.ANONYMOUS : new Identity(named.name(), named.team(), ""),
          host,
          e,
          services.loop().epochMillis());
      throw e;
    }
  }

  /** The identity of a client's transaction as another user. It may block the calling fiber. */
  public Identity impersonate(Identity own, String name, String host) {
    Identity other;
    try {
      other = own.impersonating(name, services.directory().latestCatalog());
    } catch (KeystoneException _) {
      try (Administration administration = services.administerDetached()) {
        other = own.impersonating(name, administration.catalog());
      } catch (KeystoneException e) {
        log.refused(own, host, e, services.loop().epochMillis());
        throw e;
      }
    }
    log.admitted(other, host, services.loop().epochMillis());
    return other;
  }

  private Identity check(
      Map<String, @Nullable Object> credentials, String host, BooleanSupplier hasLeft) {
    if ("bearer".equals(credentials.get("scheme"))
        && credentials.get("credentials") instanceof String token) {
      Catalog catalog;
      try (Administration administration = services.administerDetached()) {
        catalog = administration.catalog();
      }
      if (!catalog.users().isEmpty()) {
        return await(TOKEN_CHECKERS, () -> doorkeeper.signIn(token, catalog));
      }
    }
    Workers hashers = queue.placeOf(host, String.valueOf(credentials.get("principal")));
    try (Administration administration = services.administerDetached()) {
      // A new proxy's empty catalog does not show that there are no users, and a client that came
      // in now would have its settings judged against version 0 (C4).
      boolean hasHeard = services.directory().latestVersion() > 0;
      return doorkeeper.signIn(
          credentials,
          hasHeard ? services.directory().latestCatalog() : administration.catalog(),
          administration::catalog,
          test -> await(hashers, () -> !hasLeft.getAsBoolean() && test.getAsBoolean()));
    }
  }

  private <T> T await(Workers workers, Supplier<T> test) {
    Lifeline lifeline = watchdog.watch(HASH_WAIT_MILLIS, () -> {});
    try {
      return workers.call(test, lifeline);
    } catch (KeystoneException e) {
      throw e.code() != ErrorCode.TIMED_OUT
          ? e
          : Refusal.SIGN_INS.failure("Too many clients are signing in at once; retry");
    } finally {
      watchdog.forget(lifeline);
    }
  }
}
