package keystone.proxy.access;

import keystone.model.catalog.Catalog;
import keystone.proxy.records.LaterEndings;
import keystone.query.graph.EntryTable;
import keystone.query.graph.OwnSight;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's graph, with all that is hidden from its user.
 *
 * @param today if the transaction reads a checkpoint, the present
 * @param checkpoint is run between chunks that give no row
 */
public record RawGraph(
    Catalog catalog,
    EntryTable.Reader storage,
    OwnSight ownSight,
    @Nullable Today today,
    Runnable checkpoint) {

  /** Starts reads of the present. */
  public interface Today extends EntryTable.Reader {
    LaterEndings endings();
  }
}
