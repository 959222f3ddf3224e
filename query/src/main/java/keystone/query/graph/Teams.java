package keystone.query.graph;

import java.util.List;
import java.util.Map;
import keystone.model.catalog.Team;

/**
 * The teams, as the one who runs a statement may see and change them. Changes apply at the commit.
 */
public interface Teams {
  List<Team> list();

  /**
   * Changes the given settings of a team: share, cpuMillis, coldReads, memoryBytes, names,
   * isolation.
   */
  void set(String name, Map<?, ?> settings);

  /** Removes a team that has no users. */
  void drop(String name);
}
