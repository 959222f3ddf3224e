package keystone.proxy.access;

import java.util.HashMap;
import java.util.Map;
import keystone.model.catalog.Catalog;

/** The rights of those who have signed in, as of one loop's latest catalog. */
final class Principals {
  private static final int MAX_REMEMBERED = 20_000;

  private record Known(long catalogVersion, Principal principal) {}

  private final Map<Identity, Known> known = new HashMap<>();

  /**
   * The same object for as long as the rights are the same. Throws if the identity no longer holds.
   */
  Principal of(Identity identity, Catalog catalog) {
    if (catalog.users().isEmpty() && identity.equals(Identity.ANONYMOUS)) {
      return Principal.UNLIMITED;
    }
    Known last = known.get(identity);
    if (last == null || last.catalogVersion != catalog.version()) {
      Rights rights = identity.rightsIn(catalog);
      last =
          new Known(
              catalog.version(),
              last != null && last.principal.rights.equals(rights)
                  ? last.principal
                  : new Principal(rights));
      if (known.size() == MAX_REMEMBERED) {
        known.clear();
      }
      known.put(identity, last);
    }
    return last.principal;
  }
}
