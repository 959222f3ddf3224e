package keystone.bulk.export;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import keystone.model.access.AccessPolicy;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Index;
import keystone.model.catalog.Unique;

/** Says what a catalog holds that an export does not carry. */
final class Omissions {
  private Omissions() {}

  static List<String> of(Catalog catalog) {
    List<String> lines = new ArrayList<>();
    if (!catalog.users().isEmpty() || !catalog.teams().isEmpty()) {
      lines.add(
          "users (%d) and teams (%d). A backup has them"
              .formatted(catalog.users().size(), catalog.teams().size()));
    }
    AccessPolicy access = catalog.access();
    if (!access.equals(AccessPolicy.INITIAL)) {
      lines.add(
          "roles (%d) with their privileges, identity providers (%d) and audit rules (%d). A backup has them"
              .formatted(
                  access.roles().size(), access.providers().size(), access.audited().size()));
    }
    catalog.declaredUniques().stream()
        .filter(unique -> !unique.isReady())
        .map(Unique::name)
        .forEach(name -> lines.add("the constraint " + name + ", which was still being built"));
    // A cutoff cannot be undone, and would expire the edges that another cluster has already.
    for (Expiry cutoff : catalog.expiries()) {
      lines.add(
          "the cutoff of %s (%s), and the edges before it"
              .formatted(catalog.types().name(cutoff.type()), describe(cutoff)));
    }
    catalog.declaredIndexes().stream()
        .filter(index -> index.common() != null)
        .map(Index::name)
        .forEach(name -> lines.add("the common value of " + name + ", which proxies find again"));
    return lines;
  }

  private static String describe(Expiry cutoff) {
    List<String> parts = new ArrayList<>();
    if (cutoff.integersBefore() != Expiry.NEVER) {
      parts.add(Long.toString(cutoff.integersBefore()));
    }
    if (cutoff.secondsBefore() != Expiry.NEVER) {
      parts.add(Instant.ofEpochSecond(cutoff.secondsBefore()).toString());
    }
    return String.join(" and ", parts);
  }
}
