package keystone.proxy.access;

import java.util.Set;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.access.Action;
import keystone.model.access.IdentityProvider;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.User;
import keystone.runtime.Loop;

/**
 * Whom a client acts as. It holds only while its credential is good and the user keeps that team.
 * The user's rights are looked up anew for each statement.
 */
public record Identity(String user, String team, Credential credential) {
  /** Has every right while there is no user, and none afterwards. */
  public static final Identity ANONYMOUS = new Identity("", "", "");

  /** What the client gave. */
  public sealed interface Credential {}

  record Password(String hash) implements Credential {}

  /** A verified token, with the values of its claims. */
  record Token(TokenSource source, Set<String> roles, Set<String> teams, long expiresMillis)
      implements Credential {}

  record Impersonation(Identity by) implements Credential {}

  public Identity(String user, String team, String passwordHash) {
    this(user, team, new Password(passwordHash));
  }

  static Identity of(User user) {
    return new Identity(user.name(), user.team(), user.passwordHash());
  }

  /** Who signed in, which differs under impersonation. */
  public String authenticatedUser() {
    return credential instanceof Impersonation(Identity by) ? by.user : user;
  }

  /** Throws unless it may act as the stored user of that name. */
  public Identity impersonating(String name, Catalog catalog) {
    return new Identity(name, impersonated(name, catalog).team(), new Impersonation(this));
  }

  /** What tells its user from any other that has had the name. A rename keeps it. */
  public String idIn(Catalog catalog) {
    if (credential instanceof Password(String hash)) {
      return Passwords.idIn(hash);
    }
    User stored = credential instanceof Token ? null : catalog.user(user);
    return stored == null ? "name:" + user : idOf(stored);
  }

  /** Whether it acts as a user of the catalog, who is in one team at a time. */
  public boolean isStored() {
    return !(credential instanceof Token) && !equals(ANONYMOUS);
  }

  public static String idOf(User user) {
    return Passwords.idIn(user.passwordHash());
  }

  /** Whether it acts as the user of that name. */
  boolean is(String name) {
    return user.equals(name);
  }

  /** Whether it signed in with that user's password. */
  boolean gavePasswordOf(String name) {
    return is(name) && credential instanceof Password(String hash) && !hash.isEmpty();
  }

  /** Whether it is the other one, perhaps with a newer token. */
  public boolean continues(Identity other) {
    return credential instanceof Token && other.credential instanceof Token
        ? is(other.user) && team.equals(other.team)
        : equals(other);
  }

  public void requireUnexpired(Loop loop) {
    if (credential instanceof Impersonation(Identity by)) {
      by.requireUnexpired(loop);
    } else if (credential instanceof Token token && loop.epochMillis() >= token.expiresMillis) {
      throw tokenExpired();
    }
  }

  static KeystoneException tokenExpired() {
    return new KeystoneException(ErrorCode.TOKEN_EXPIRED, "The token has expired");
  }

  /** Throws if it no longer holds, which makes drivers sign in again. */
  Rights rightsIn(Catalog catalog) {
    User stored = catalog.user(user);
    return switch (credential) {
      case Password _ -> {
        if (stored == null || stored.suspended() || !of(stored).equals(this)) {
          throw outdated();
        }
        yield Rights.of(stored, catalog.access());
      }
      case Token token -> {
        IdentityProvider provider = catalog.access().provider(token.source.provider());
        if (stored != null
            || provider == null
            || !TokenSource.of(provider).equals(token.source)
            || !team.equals(provider.teamOf(token.teams))) {
          throw outdated();
        }
        yield Rights.of(provider.rolesOf(token.roles), null, null, catalog.access());
      }
      case Impersonation(Identity by) -> {
        User other = by.impersonated(user, catalog);
        if (!other.team().equals(team)) {
          throw outdated();
        }
        yield Rights.of(other.roles(), other.labels(), other.types(), catalog.access())
            .denying(Action.ALL_DBMS_PRIVILEGES);
      }
    };
  }

  private User impersonated(String name, Catalog catalog) {
    User other = catalog.user(name);
    if (other == null
        || other.suspended()
        || !rightsIn(catalog).allowsOnUser(Action.IMPERSONATE, name)) {
      throw Rights.forbidden("impersonate " + Strings.cut(name, Settings.MAX_CHARS));
    }
    return other;
  }

  private static KeystoneException outdated() {
    return new KeystoneException(
        ErrorCode.SIGN_IN_EXPIRED, "The users have changed since this connection signed in");
  }

  @Override
  public String toString() {
    return user.isEmpty() ? "anonymous" : user;
  }
}
