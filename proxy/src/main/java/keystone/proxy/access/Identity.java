package keystone.proxy.access;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.User;

/**
 * Who a connection signed in as. It holds only while the user keeps that password and team; the
 * user's rights are looked up anew for each statement.
 */
public record Identity(String user, String team, String passwordHash) {
  /** Has every right while there is no user, and none afterwards. */
  public static final Identity ANONYMOUS = new Identity("", "", "");

  static Identity of(User user) {
    return new Identity(user.name(), user.team(), user.passwordHash());
  }

  /** Whether it acts as the stored user of that name. */
  boolean is(String name) {
    return user.equals(name);
  }

  /** Whether it signed in with that user's password. */
  boolean gavePasswordOf(String name) {
    return is(name) && !passwordHash.isEmpty();
  }

  /** Throws if it no longer holds, which makes drivers sign in again. */
  Rights rightsIn(Catalog catalog) {
    User current = catalog.user(user);
    if (current == null || current.suspended() || !of(current).equals(this)) {
      throw new KeystoneException(
          ErrorCode.SIGN_IN_EXPIRED, "The users have changed since this connection signed in");
    }
    return Rights.of(current, catalog.access());
  }

  @Override
  public String toString() {
    return user.isEmpty() ? "anonymous" : user;
  }
}
