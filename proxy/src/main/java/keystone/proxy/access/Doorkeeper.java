package keystone.proxy.access;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.User;
import org.jspecify.annotations.Nullable;

/** Signs clients in. Thread-safe; its methods block the calling fiber. */
public final class Doorkeeper {
  private static final int MAX_REMEMBERED = 100_000;

  private final boolean exposed;
  private final BearerTokens tokens = new BearerTokens();

  /** A driver's pool opens many connections, and only the first pays for the slow hash. */
  private final Set<String> matched = ConcurrentHashMap.newKeySet();

  /** Likewise for a service that keeps trying an old password. */
  private final Set<String> refused = ConcurrentHashMap.newKeySet();

  /** An exposed proxy lets nobody in unnamed, even before the first user is created. */
  public Doorkeeper(boolean exposed) {
    this.exposed = exposed;
  }

  /**
   * Checks Bolt's credentials.
   *
   * @param known the latest catalog seen, which is enough to let a client in, since each statement
   *     is checked again at its own version
   * @param current fetches a catalog that has every change acknowledged so far
   * @param slowly runs a test that takes long on another thread
   */
  public Identity signIn(
      Map<String, @Nullable Object> credentials,
      Catalog known,
      Supplier<Catalog> current,
      Predicate<BooleanSupplier> slowly) {
    if (!"basic".equals(credentials.get("scheme"))
        || !(credentials.get("principal") instanceof String name)
        || !(credentials.get("credentials") instanceof String password)) {
      return anonymous(known.users().isEmpty() ? known : current.get());
    }
    User user = active(name, known);
    if (user != null && matched.contains(Passwords.fingerprint(password, user.passwordHash()))) {
      return Identity.of(user);
    }
    Catalog catalog = current.get();
    return catalog.users().isEmpty()
        ? anonymous(catalog)
        : verify(name, active(name, catalog), password, slowly);
  }

  private static @Nullable User active(String name, Catalog catalog) {
    User user = catalog.user(name);
    return user == null || user.suspended() ? null : user;
  }

  /** Checks a bearer token. It may wait for the token's provider, so it must not run on a loop. */
  public Identity signIn(String token, Catalog catalog) {
    Identity identity = tokens.identify(token, catalog.access());
    if (catalog.user(identity.user()) != null) {
      throw new KeystoneException(
          ErrorCode.UNAUTHORIZED,
          "The token is refused: " + identity + " signs in with a password");
    }
    return identity;
  }

  private Identity anonymous(Catalog catalog) {
    if (exposed || !catalog.users().isEmpty()) {
      throw new KeystoneException(
          ErrorCode.UNAUTHORIZED, "Sign in with a user's name and password");
    }
    return Identity.ANONYMOUS;
  }

  private Identity verify(
      String name, @Nullable User user, String password, Predicate<BooleanSupplier> slowly) {
    String stored = user == null ? Passwords.DECOY : user.passwordHash();
    String right = Passwords.fingerprint(password, stored);
    // Absent users share the decoy, so without the name a quick refusal would tell that one is
    // absent.
    String wrong = Passwords.fingerprint(name, right);
    BooleanSupplier test =
        () -> {
          if (matched.contains(right) || refused.contains(wrong)) {
            return matched.contains(right);
          }
          boolean matches = Passwords.matches(password, stored);
          remember(matches ? matched : refused, matches ? right : wrong);
          return matches;
        };
    if (refused.contains(wrong) || !slowly.test(test) || user == null) {
      throw new KeystoneException(ErrorCode.UNAUTHORIZED, "The user's name or password is wrong");
    }
    return Identity.of(user);
  }

  private static void remember(Set<String> fingerprints, String fingerprint) {
    if (fingerprints.size() >= MAX_REMEMBERED) {
      fingerprints.clear();
    }
    fingerprints.add(fingerprint);
  }
}
