package keystone.model;

import java.util.List;

/** The names of a cluster's one database. */
public final class DatabaseName {
  /** The one that drivers and tools assume. */
  public static final String DEFAULT = "neo4j";

  public static final List<String> ALIASES = List.of("keystone", "system");

  private DatabaseName() {}

  public static boolean exists(String name) {
    return name.equals(DEFAULT) || ALIASES.contains(name);
  }

  public static void require(String name) {
    if (!exists(name)) {
      throw new KeystoneException(
          ErrorCode.DATABASE_NOT_FOUND,
          "There is no database '" + name + "'. A cluster holds one graph, named " + DEFAULT);
    }
  }
}
