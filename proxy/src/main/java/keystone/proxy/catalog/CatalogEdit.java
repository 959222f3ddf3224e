package keystone.proxy.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keystone.model.catalog.Catalog;
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/**
 * What one schema command or administrative call does to the catalog.
 *
 * @param action for the audit
 * @param precondition what must still be true of the committed catalog, beyond what the directory
 *     checks
 * @param revisions for a change that may have gone out of date by the commit, what gives the one to
 *     send in its place, or throws
 */
public record CatalogEdit(
    List<SessionCommand> changes,
    String action,
    Predicate<Catalog> precondition,
    Map<SessionCommand, Supplier<SessionCommand>> revisions) {
  public CatalogEdit(SessionCommand change, String action) {
    this(List.of(change), action, _ -> true, Map.of());
  }

  /** An edit that a rival's change of the same part of the catalog rules out. */
  public static CatalogEdit replacing(
      Function<Catalog, ? extends @Nullable Object> part,
      Catalog seen,
      List<SessionCommand> changes,
      String action) {
    Object before = part.apply(seen);
    return new CatalogEdit(
        changes, action, catalog -> Objects.equals(part.apply(catalog), before), Map.of());
  }

  public CatalogEdit revising(SessionCommand change, Supplier<SessionCommand> revision) {
    return new CatalogEdit(changes, action, precondition, Map.of(change, revision));
  }
}
