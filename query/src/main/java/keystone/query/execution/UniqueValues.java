package keystone.query.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.model.catalog.UniqueCover;
import keystone.model.column.Column;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Batch;
import keystone.query.graph.EntryTable;
import keystone.query.graph.EntryTable.Claim;
import org.jspecify.annotations.Nullable;

/**
 * Holds one statement's writes to the constraints, and keeps their entries in step (U1). It notes
 * what each <em>element</em>, a {@link VertexId} or an {@link EdgeValue}, claimed before the
 * statement first changed that, and settles the differences at the statement's end, so elements may
 * swap their values.
 */
public final class UniqueValues {
  private final Execution execution;
  private final Map<Object, List<Claim>> claimedBefore = new LinkedHashMap<>();

  // For lookups: who may have come to claim each entry, except the vertices changed since.
  private final Map<VertexId, Set<Object>> claimants = new HashMap<>();
  private final Set<Object> unlisted = new LinkedHashSet<>();

  private final Map<Integer, List<UniqueCover>> coversByCarrier = new HashMap<>();
  private final Map<Integer, List<UniqueCover>> coversByType = new HashMap<>();
  private final Map<Object, Object> movedEdges = new HashMap<>();
  private long coversAsOf;

  UniqueValues(Execution execution) {
    this.execution = execution;
  }

  /** Fetches, in one round, the rows of those that a constraint may bind. */
  public void prepareToDelete(Collection<VertexId> vertices) {
    execution
        .entities()
        .load(vertices.stream().filter(vertex -> !coversOf(vertex).isEmpty()).toList());
  }

  /** The same for a column of values, some of which are about to get these patches. */
  public void prepareToPatch(Column targets, IntFunction<PropertyMap> patches) {
    if (execution.catalog().uniques().isEmpty()) {
      return;
    }
    List<VertexId> affected = new ArrayList<>();
    for (int row = 0; row < targets.size(); row++) {
      if (targets.value(row) instanceof VertexId vertex
          && !coversOf(vertex).isEmpty()
          && affects(vertex, patches.apply(row))) {
        affected.add(vertex);
      }
    }
    execution.entities().load(affected);
  }

  /** Call it for an element that was absent until now. */
  void creating(Object element) {
    if (!coversOf(element).isEmpty()) {
      claimedBefore.putIfAbsent(element, List.of());
      unlisted.add(element);
    }
  }

  /** Call it before the write. Reading the row also keeps the transaction from being blind. */
  void patching(Object element, PropertyMap patch) {
    if (affects(element, patch)) {
      changing(element);
    }
  }

  /** Call it before the write. */
  void changing(Object element) {
    if (!coversOf(element).isEmpty()) {
      if (!claimedBefore.containsKey(element)) {
        claimedBefore.put(element, claimsOf(element));
      }
      unlisted.add(element);
    }
  }

  /** For a stand-in that has been replaced. */
  void forget(VertexId standIn) {
    claimedBefore.remove(standIn);
    unlisted.remove(standIn);
  }

  /**
   * At least the vertices that the statement has so far given an entry's values (U3), or the starts
   * of such edges.
   */
  public List<VertexId> claimantsOf(VertexId entry) {
    if (!unlisted.isEmpty()) {
      // A subquery beside this one may come here while the rows are being read.
      List<Object> changed = List.copyOf(unlisted);
      inBatches(
          changed,
          some -> {
            load(some);
            for (Object element : some) {
              for (Claim claim : claimsOf(element)) {
                claimants.computeIfAbsent(claim.entry(), _ -> new LinkedHashSet<>(2)).add(element);
              }
            }
          });
      unlisted.clear();
    }
    return claimants.getOrDefault(entry, Set.of()).stream()
        .filter(claimedBefore::containsKey)
        .map(element -> ownerOf(element).vertex())
        .toList();
  }

  /** Moves the entries, or throws if two vertices would have the same. */
  void settle() {
    if (claimedBefore.isEmpty()) {
      return;
    }
    List<Claim> released = new ArrayList<>();
    List<Claim> taken = new ArrayList<>();
    inBatches(
        List.copyOf(claimedBefore.keySet()),
        some -> {
          load(some);
          for (Object element : some) {
            execution.graph().writes().noteBreach(element, breachBy(element));
            List<Claim> before = requireNonNull(claimedBefore.get(element));
            List<Claim> after = claimsOf(element);
            before.stream().filter(claim -> !isAmong(claim, after)).forEach(released::add);
            after.stream()
                .filter(claim -> !claim.unique().isDropped() && !isAmong(claim, before))
                .forEach(taken::add);
          }
        });
    if (!execution.graph().mayRunMoreStatements()) {
      execution.graph().writes().requireNoBreach();
    }
    Claim held = UnlistedHolders.firstRefused(taken, released, execution);
    if (held != null) {
      throw execution.graph().refusalBy(held.unique(), duplicate(held));
    }
    EntryTable entries = new EntryTable(execution::openUnfiltered, execution.graph().writes());
    inBatches(released, entries::release);
    inBatches(
        taken,
        some -> {
          // Without all entries, a duplicate would get in, and end a constraint that has held.
          Claim refused =
              some.stream().filter(claim -> claim.unique().isRestoring()).findAny().orElse(null);
          refused = refused != null ? refused : entries.take(some);
          if (refused != null) {
            throw execution.graph().refusalBy(refused.unique(), duplicate(refused));
          }
        });
  }

  private void load(List<Object> elements) {
    execution
        .entities()
        .load(
            elements.stream()
                .filter(VertexId.class::isInstance)
                .map(VertexId.class::cast)
                .toList());
  }

  /** A new time may bring back an edge that had expired when a constraint's build scanned. */
  private boolean affects(Object element, PropertyMap patch) {
    TimeProperty time =
        element instanceof EdgeValue edge ? execution.catalog().time(edge.type()) : null;
    if (time != null && time.expires() && patch.indexOf(time.property()) >= 0) {
      return true;
    }
    for (UniqueCover cover : coversOf(element)) {
      for (int i = 0; i < patch.size(); i++) {
        if (cover.dependsOn(patch.keyAt(i))) {
          return true;
        }
      }
    }
    return false;
  }

  private List<Claim> claimsOf(Object element) {
    PropertyMap row = rowOf(element);
    return row == null ? List.of() : EntryTable.claimsOf(ownerOf(element), row, coversOf(element));
  }

  /** How the element breaks a constraint by itself, or null. */
  private @Nullable KeystoneException breachBy(Object element) {
    PropertyMap row = rowOf(element);
    for (UniqueCover cover : coversOf(element)) {
      String breach =
          row == null || cover.unique().isDropped()
              ? null
              : cover.breachBy(ownerOf(element).vertex(), row::get, execution.catalog());
      if (breach != null) {
        KeystoneException violation =
            new KeystoneException(
                ErrorCode.CONSTRAINT_VIOLATED,
                "The constraint `%s` is violated: %s".formatted(cover.unique().name(), breach));
        return execution.graph().refusalBy(cover.unique(), violation);
      }
    }
    return null;
  }

  /** With what is hidden from the user. Null if the element is deleted. */
  private @Nullable PropertyMap rowOf(Object element) {
    Entities entities = execution.entities();
    if (element instanceof EdgeValue edge) {
      return entities.isDeleted(edge) ? null : entities.row(edge).unredacted();
    }
    VertexId vertex = (VertexId) element;
    if (entities.isDeleted(vertex)) {
      return null;
    }
    // Only a whole row brings along what is hidden.
    return execution.graph().visibility().hidesAnything()
        ? entities.row(vertex).unredacted()
        : entities.partOfRow(vertex, () -> inputsOf(vertex)).unredacted();
  }

  private IntStream inputsOf(VertexId vertex) {
    return coversOf(vertex).stream()
        .flatMapToInt(cover -> IntStream.of(cover.inputs()))
        .distinct()
        .sorted();
  }

  /** Call it for a new edge whose start has been given its key. */
  void moved(EdgeValue edge) {
    if (claimedBefore.containsKey(edge)) {
      movedEdges.put(edge, edge);
    }
  }

  private EntryTable.Owner ownerOf(Object element) {
    return EntryTable.Owner.of(movedEdges.getOrDefault(element, element));
  }

  private List<UniqueCover> coversOf(Object element) {
    Catalog catalog = execution.catalog();
    if (catalog.uniques().isEmpty()) {
      return List.of();
    }
    if (coversAsOf != catalog.version()) {
      coversAsOf = catalog.version();
      coversByCarrier.clear();
      coversByType.clear();
    }
    return element instanceof EdgeValue edge
        ? coversByType.computeIfAbsent(edge.type(), type -> UniqueCover.ofType(type, catalog))
        : coversByCarrier.computeIfAbsent(
            ((VertexId) element).label(), carrier -> UniqueCover.ofCarrier(carrier, catalog));
  }

  private <T> void inBatches(List<T> all, Consumer<List<T>> work) {
    for (int from = 0; from < all.size(); from += Batch.ROWS) {
      execution.checkpoint();
      work.accept(all.subList(from, Math.min(all.size(), from + Batch.ROWS)));
    }
  }

  private static boolean isAmong(Claim claim, List<Claim> others) {
    return others.stream().anyMatch(other -> other.entry().equals(claim.entry()));
  }

  private KeystoneException duplicate(Claim claim) {
    return new KeystoneException(
        ErrorCode.CONSTRAINT_VIOLATED,
        GqlStatus.NOT_UNIQUE,
        "A %s already exists with %s, which the constraint `%s` forbids"
            .formatted(
                claim.unique().type().element(),
                mayBeShown(claim)
                    ? EntryTable.describe(claim.unique(), claim.values(), execution.catalog())
                    : "the same values",
                claim.unique().name()));
  }

  private boolean mayBeShown(Claim claim) {
    return claim.unique().properties().stream()
        .allMatch(property ->
            claim.unique().type().onEdges()
                ? execution.graph().visibility().showsEdges(claim.unique().label(), property)
                : execution.entities().property(claim.owner().vertex(), property) != null);
  }
}
