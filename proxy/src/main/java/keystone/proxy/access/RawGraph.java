package keystone.proxy.access;

import keystone.model.catalog.Catalog;
import keystone.proxy.records.LaterEndings;
import keystone.query.graph.EntryTable;
import keystone.query.graph.WriteSet;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's graph, with all that is hidden from its user.
 *
 * @param namesFound how many names of properties there were when the running statement began
 * @param today if the transaction reads a checkpoint, the present
 * @param checkpoint is run between chunks that give no row
 */
public record RawGraph(
    Catalog catalog,
    EntryTable.Reader storage,
    int namesFound,
    WriteSet writes,
    @Nullable Today today,
    Runnable checkpoint) {

  /** The same graph, read through other storage. */
  public RawGraph over(EntryTable.Reader other) {
    return new RawGraph(catalog, other, namesFound, writes, today, checkpoint);
  }

  /** Starts reads of the present. */
  public interface Today extends EntryTable.Reader {
    LaterEndings endings();
  }
}
