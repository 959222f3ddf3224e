package keystone.model.catalog;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;

/**
 * Closes a cluster to all use from the moment that it takes a restore's catalog until that restore
 * has ended (A15). It is the one fence of no session, so it outlasts the command's death.
 */
public final class RestoreFence {
  public static final Catalog.Fence FENCE = new Catalog.Fence(0, new int[0], new int[0]);

  public static final String REASON =
      "The cluster's restore has not finished. If 'keystone restore' has stopped, run it again";

  private RestoreFence() {}

  public static boolean standsIn(Catalog catalog) {
    for (Catalog.Fence fence : catalog.fences()) {
      if (fence.session() == FENCE.session()) {
        return true;
      }
    }
    return false;
  }

  public static void requireLifted(Catalog catalog) {
    if (standsIn(catalog)) {
      throw new KeystoneException(ErrorCode.UNAVAILABLE, REASON);
    }
  }
}
