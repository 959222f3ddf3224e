package keystone.query.graph;

import java.util.List;
import java.util.Map;
import keystone.model.catalog.User;

/**
 * The users, as the one who runs a statement may see and change them. Changes apply at the commit.
 */
public interface Users {
  List<User> list();

  /**
   * Creates a user, or changes the given settings of one: password, passwordChangeRequired,
   * suspended, team, role, labels, types. A new one has the role read, unless another is given.
   */
  void set(String name, Map<?, ?> settings);

  /** By default the user has no role, and must change its password. */
  void create(String name, Map<?, ?> settings, IfExisting ifExisting);

  void alter(String name, Map<?, ?> settings, boolean ifExists);

  void rename(String name, String newName, boolean ifExists);

  void drop(String name, boolean ifExists);

  /** Gives a user a role, or takes it away. */
  void assign(String name, String role, boolean present);

  void changeOwnPassword(String old, String password);
}
