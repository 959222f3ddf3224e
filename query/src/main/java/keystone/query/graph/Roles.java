package keystone.query.graph;

import java.util.List;
import java.util.Map;
import keystone.model.access.Privilege;
import keystone.model.access.Role;
import org.jspecify.annotations.Nullable;

/**
 * The roles, as the one who runs a statement may see and change them. Changes apply at the commit.
 */
public interface Roles {
  /** The users of each role, in the order of their names. */
  Map<String, List<String>> members();

  /** Those of these roles that exist, or with null all. */
  List<Role> named(@Nullable List<String> names);

  /** A user's roles, or with null the statement's own. Empty if there is no such user. */
  List<Role> ofUser(@Nullable String user);

  void create(String name, @Nullable String copyOf, IfExisting ifExisting);

  void rename(String name, String newName, boolean ifExists);

  void drop(String name, boolean ifExists);

  /** Gives a role a grant or a denial, or takes it away. */
  void setPrivilege(String role, Privilege privilege, boolean denial, boolean present);
}
