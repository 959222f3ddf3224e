package keystone.query.procedure;

import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.execution.Execution;
import keystone.query.graph.ClaimRows;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Read;

/** Compares a unique constraint's entries with a scan of its vertices, at one version. */
final class EntryCheck {
  private EntryCheck() {}

  /**
   * Counts the vertices that it binds, its entries, the vertices that do not own their entry, and
   * the entries that name no such vertex.
   */
  static List<Long> run(Execution execution, String name) {
    Unique unique = execution.graph().draftCatalog().unique(name);
    if (unique == null || !unique.type().hasEntries()) {
      throw new KeystoneException(
          ErrorCode.INDEX_NOT_FOUND,
          "There is no unique constraint named " + name + ", other than a key");
    }
    if (execution.catalog().unique(unique.id()) == null) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "The constraint "
              + name
              + " is built when this transaction commits, and cannot be checked before");
    }
    EntryTable table = new EntryTable(execution::open, execution.graph().writes());
    long vertices = 0;
    long owning = 0;
    for (UniqueCover cover : UniqueCover.ofConstraint(unique, execution.catalog())) {
      ClaimRows reader = new ClaimRows(cover);
      try (Read read = execution.open(reader.scan(), ReadInput.NONE)) {
        for (Rows rows = read.next(); rows != null; rows = read.next()) {
          List<EntryTable.Claim> claims = reader.claims(rows);
          Map<VertexId, EntryTable.Owner> owners =
              table.ownersOf(claims.stream().map(EntryTable.Claim::entry).toList());
          vertices += claims.size();
          owning +=
              claims.stream()
                  .filter(claim -> claim.owner().equals(owners.get(claim.entry())))
                  .count();
          execution.checkpoint();
        }
      }
    }
    ReadSpec count =
        new ReadSpec.Scan(unique.entryLabel(), List.of(), Limit.NONE, Projection.COUNT);
    long entries = 0;
    try (Read read = execution.open(count, ReadInput.NONE)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int group = 0; group < rows.groupCount(); group++) {
          entries += rows.end(group) - rows.start(group);
        }
      }
    }
    return List.of(vertices, entries, vertices - owning, entries - owning);
  }
}
