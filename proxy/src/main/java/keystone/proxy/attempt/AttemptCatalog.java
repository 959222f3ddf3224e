package keystone.proxy.attempt;

import java.util.List;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.ReadSchema;
import keystone.model.catalog.TimeProperty;
import keystone.proxy.catalog.CatalogDraft;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.retry.StaleSnapshot;
import org.jspecify.annotations.Nullable;

/** The catalog as an attempt sees it: its snapshot's, with its own new names and its draft. */
final class AttemptCatalog {
  private final Supplier<Snapshot> snapshot;
  private Catalog current;

  /** Null until a statement touches it. */
  private @Nullable CatalogDraft draft;

  AttemptCatalog(Catalog first, Supplier<Snapshot> snapshot) {
    this.current = first;
    this.snapshot = snapshot;
  }

  Catalog current() {
    return current;
  }

  Catalog drafted() {
    return draft == null ? current : draft.catalog();
  }

  CatalogDraft draft() {
    if (draft == null) {
      draft = new CatalogDraft(snapshot.get().catalog(), snapshot.get().version(), current);
    }
    return draft;
  }

  boolean hasDraft() {
    return draft != null;
  }

  boolean isChanged() {
    return draft != null && !draft.isEmpty();
  }

  boolean hasOwnCutoffs() {
    return !drafted().expiries().equals(snapshot.get().catalog().expiries());
  }

  /** Takes a catalog with the names that the attempt has made, if it has the same schema. */
  void learnNames(Catalog latest) {
    current = latest;
    // From here on, only the draft has the snapshot's cutoffs.
    draft().learnNames(latest);
    if (!hasSchemaOf(snapshot.get().catalog())) {
      throw new StaleSnapshot(ErrorCode.CONFLICT, "The schema changed during the transaction");
    }
  }

  /** Whether no statement could tell the two apart, except by its reads and its rights. */
  boolean looksLike(Catalog later) {
    return hasSchemaOf(later)
        && ReadSchema.of(current).equals(ReadSchema.of(later))
        && timesOf(current).equals(timesOf(later));
  }

  void moveTo(Catalog later) {
    current = later;
  }

  /** A change of an index raises no fence, but a statement may name the index. */
  private boolean hasSchemaOf(Catalog other) {
    return current.fenceVersion() == other.fenceVersion()
        && indexIds(current).equals(indexIds(other));
  }

  private static List<Integer> indexIds(Catalog catalog) {
    return catalog.declaredIndexes().stream().map(Index::id).toList();
  }

  /** Cutoffs are applied to each read as it is sent. */
  private static List<TimeProperty> timesOf(Catalog catalog) {
    return catalog.timeProperties().stream().map(TimeProperty::withoutCutoffs).toList();
  }
}
