package keystone.query.graph;

import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;

/**
 * How a constraint's entries compare with a scan of its elements, at one version.
 *
 * @param claims the elements that should own an entry
 * @param owning those that do
 * @param breaches the elements that break the constraint by themselves
 */
public record EntryCensus(long claims, long entries, long owning, long breaches) {
  /** For each chunk of the scan, it hands on the claims that do not own their entry. */
  public static EntryCensus take(
      Unique unique,
      Catalog catalog,
      BiFunction<ReadSpec, ReadInput, Read> reads,
      Consumer<List<EntryTable.Claim>> unmet) {
    EntryTable table = new EntryTable((spec, input, _) -> reads.apply(spec, input), new WriteSet());
    long claimed = 0;
    long missing = 0;
    long breaches = 0;
    for (UniqueCover cover : UniqueCover.ofConstraint(unique, catalog)) {
      ClaimRows reader = new ClaimRows(cover);
      try (Read read = reads.apply(reader.scan(), ReadInput.NONE)) {
        for (Rows rows = read.next(); rows != null; rows = read.next()) {
          for (int row = 0; row < rows.size(); row++) {
            breaches += reader.breachAt(rows, row, catalog) == null ? 0 : 1;
          }
          List<EntryTable.Claim> claims = reader.claims(rows);
          Map<VertexId, EntryTable.Owner> owners =
              table.ownersOf(claims.stream().map(EntryTable.Claim::entry).toList());
          List<EntryTable.Claim> lacking =
              claims.stream()
                  .filter(claim -> !claim.owner().equals(owners.get(claim.entry())))
                  .toList();
          claimed += claims.size();
          missing += lacking.size();
          unmet.accept(lacking);
        }
      }
    }
    ReadSpec count =
        new ReadSpec.Scan(unique.entryLabel(), List.of(), Limit.NONE, Projection.COUNT);
    long entries = Read.count(reads.apply(count, ReadInput.NONE));
    return new EntryCensus(claimed, entries, claimed - missing, breaches);
  }

  public long missing() {
    return claims - owning;
  }

  /** The entries that name no element with their values. */
  public long stray() {
    return entries - owning;
  }
}
