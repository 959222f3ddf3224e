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
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.UniqueCover;
import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.graph.EntryTable;
import keystone.query.graph.EntryTable.Claim;

/**
 * Keeps the entries of unique constraints in step with one statement's writes (U1). It notes what
 * each vertex claimed before the statement first changed that, and settles the differences at the
 * statement's end, so vertices may swap their values.
 */
public final class UniqueValues {
  private final Execution execution;
  private final Map<VertexId, List<Claim>> claimedBefore = new LinkedHashMap<>();

  // For lookups: who may have come to claim each entry, except the vertices changed since.
  private final Map<VertexId, Set<VertexId>> claimants = new HashMap<>();
  private final Set<VertexId> unlisted = new LinkedHashSet<>();

  private final Map<Integer, List<UniqueCover>> coversByCarrier = new HashMap<>();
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

  /** Call it for a vertex that was absent until now. */
  void creating(VertexId vertex) {
    if (!coversOf(vertex).isEmpty()) {
      claimedBefore.putIfAbsent(vertex, List.of());
      unlisted.add(vertex);
    }
  }

  /** Call it before the write. Reading the row also keeps the transaction from being blind. */
  void patching(VertexId vertex, PropertyMap patch) {
    if (affects(vertex, patch)) {
      changing(vertex);
    }
  }

  /** Call it before the write. */
  void changing(VertexId vertex) {
    if (!coversOf(vertex).isEmpty()) {
      if (!claimedBefore.containsKey(vertex)) {
        claimedBefore.put(vertex, claimsOf(vertex));
      }
      unlisted.add(vertex);
    }
  }

  /** For a stand-in that has been replaced. */
  void forget(VertexId standIn) {
    claimedBefore.remove(standIn);
    unlisted.remove(standIn);
  }

  /** At least the vertices that the statement has so far given an entry's values (U3). */
  public List<VertexId> claimantsOf(VertexId entry) {
    if (!unlisted.isEmpty()) {
      // A subquery beside this one may come here while the rows are being read.
      List<VertexId> changed = List.copyOf(unlisted);
      inBatches(
          changed,
          some -> {
            execution.entities().load(some);
            for (VertexId vertex : some) {
              for (Claim claim : claimsOf(vertex)) {
                claimants.computeIfAbsent(claim.entry(), _ -> new LinkedHashSet<>(2)).add(vertex);
              }
            }
          });
      unlisted.clear();
    }
    return claimants.getOrDefault(entry, Set.of()).stream()
        .filter(claimedBefore::containsKey)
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
          execution.entities().load(some);
          for (VertexId vertex : some) {
            List<Claim> before = requireNonNull(claimedBefore.get(vertex));
            List<Claim> after = claimsOf(vertex);
            before.stream().filter(claim -> !isAmong(claim, after)).forEach(released::add);
            after.stream()
                .filter(claim -> !claim.unique().isDropped() && !isAmong(claim, before))
                .forEach(taken::add);
          }
        });
    EntryTable entries = new EntryTable(execution::openUnfiltered, execution.graph().writes());
    inBatches(released, entries::release);
    inBatches(
        taken,
        some -> {
          Claim refused = entries.take(some);
          if (refused != null) {
            throw duplicate(refused);
          }
        });
  }

  private boolean affects(VertexId vertex, PropertyMap patch) {
    for (UniqueCover cover : coversOf(vertex)) {
      for (int i = 0; i < patch.size(); i++) {
        if (cover.dependsOn(patch.keyAt(i))) {
          return true;
        }
      }
    }
    return false;
  }

  private List<Claim> claimsOf(VertexId vertex) {
    Entities entities = execution.entities();
    return entities.isDeleted(vertex)
        ? List.of()
        : EntryTable.claimsOf(vertex, entities.row(vertex).unredacted(), coversOf(vertex));
  }

  private List<UniqueCover> coversOf(VertexId vertex) {
    Catalog catalog = execution.catalog();
    if (catalog.uniques().isEmpty()) {
      return List.of();
    }
    if (coversAsOf != catalog.version()) {
      coversAsOf = catalog.version();
      coversByCarrier.clear();
    }
    return coversByCarrier.computeIfAbsent(
        vertex.label(), carrier -> UniqueCover.ofCarrier(carrier, catalog));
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
        "A node already exists with %s, which the constraint `%s` forbids"
            .formatted(
                mayBeShown(claim)
                    ? EntryTable.describe(claim.unique(), claim.values(), execution.catalog())
                    : "the same values",
                claim.unique().name()));
  }

  private boolean mayBeShown(Claim claim) {
    return claim.unique().properties().stream()
        .allMatch(property -> execution.entities().property(claim.owner(), property) != null);
  }
}
