package keystone.query.graph;

import java.util.List;
import java.util.Map;
import keystone.model.catalog.User;

/**
 * The users, as the one who runs a statement may see and change them. Changes apply at the commit.
 */
public interface Users {
  List<User> list();

  /** Creates a user, or changes the given settings of one: password, team, role, labels, types. */
  void set(String name, Map<?, ?> settings);

  void drop(String name);
}
