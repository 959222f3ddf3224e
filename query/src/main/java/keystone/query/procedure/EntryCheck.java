package keystone.query.procedure;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Unique;
import keystone.query.execution.Execution;
import keystone.query.graph.EntryCensus;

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
    EntryCensus found =
        EntryCensus.take(unique, execution.catalog(), execution::open, _ -> execution.checkpoint());
    return List.of(found.claims(), found.entries(), found.missing(), found.stray());
  }
}
