package keystone.query.execution;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import keystone.model.VertexId;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.batch.Batch;
import keystone.query.graph.ClaimRows;
import keystone.query.graph.EntryTable;
import keystone.query.graph.EntryTable.Claim;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Scans for the elements that already have the values which a statement takes, where a constraint
 * is unchecked and so may lack their entries (U11). No other element can come to have those values
 * without writing their entry, which conflicts.
 */
final class UnlistedHolders {
  private record Holding(VertexId entry, EntryTable.Owner owner) {
    Holding(Claim claim) {
      this(claim.entry(), claim.owner());
    }
  }

  private UnlistedHolders() {}

  /** One of the taken claims whose values another element keeps, or null. */
  static @Nullable Claim firstRefused(
      List<Claim> taken, List<Claim> released, Execution execution) {
    Map<Integer, List<Claim>> byConstraint = new TreeMap<>();
    taken.forEach(claim ->
        byConstraint.computeIfAbsent(claim.unique().id(), _ -> new ArrayList<>()).add(claim));
    for (List<Claim> own : byConstraint.values()) {
      Unique unique = own.getFirst().unique();
      if (unique.needsCheck()) {
        Claim refused = firstRefused(unique, own, released, execution);
        if (refused != null) {
          return refused;
        }
      }
    }
    return null;
  }

  private static @Nullable Claim firstRefused(
      Unique unique, List<Claim> taken, List<Claim> released, Execution execution) {
    Map<VertexId, Claim> wanted = new HashMap<>();
    taken.forEach(claim -> claim.equalEntries().forEach(entry -> wanted.put(entry, claim)));
    Set<Holding> givenUp = new HashSet<>();
    released.forEach(claim -> givenUp.add(new Holding(claim)));
    for (UniqueCover cover : UniqueCover.ofConstraint(unique, execution.catalog())) {
      ClaimRows reader = new ClaimRows(cover);
      ReadSpec scan = taken.size() <= Batch.ROWS ? reader.scanForRivalsOf(taken) : reader.scan();
      try (Read read = execution.openUnfiltered(scan, ReadInput.NONE, Guess.NONE)) {
        for (Rows rows = read.next(); rows != null; rows = read.next()) {
          execution.checkpoint();
          for (Claim held : reader.claims(rows)) {
            Claim claim = wanted.get(held.entry());
            if (claim != null
                && !claim.owner().equals(held.owner())
                && !givenUp.contains(new Holding(held))) {
              return claim;
            }
          }
        }
      }
    }
    return null;
  }
}
