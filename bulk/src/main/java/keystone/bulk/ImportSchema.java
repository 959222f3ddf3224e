package keystone.bulk;

import java.util.Optional;
import keystone.model.catalog.Catalog;

/**
 * The constraints, indexes and time properties that come with an import's rows. Clients see none of
 * them until the rows have passed every check, so a failure has nothing to take back (U8). Only the
 * leading process changes the cluster.
 */
public interface ImportSchema {
  ImportSchema NONE = new ImportSchema() {};

  /** Has the cluster enforce the constraints, unseen. It comes before each reading of the files. */
  default void prepare() {}

  /** Whether a constraint is one that {@link #prepare} has made, at any time. */
  default boolean includes(int constraintId) {
    return false;
  }

  /** What has happened that calls for preparing anew, as the rest of a sentence. */
  default Optional<String> changeIn(Catalog catalog) {
    return Optional.empty();
  }

  /** A catalog with the time properties by which the edges are to be ordered. */
  default Catalog withTimes(Catalog catalog) {
    return catalog;
  }

  /**
   * Makes all of it the cluster's for good, or else returns what {@link #changeIn} does. It comes
   * behind the fence, just before the commit.
   */
  default Optional<String> publish() {
    return Optional.empty();
  }

  /** Gives up whatever has been prepared and not published. */
  default void release() {}
}
