package keystone.proxy.access;

import keystone.model.catalog.Catalog;
import keystone.query.graph.EntryTable;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's graph, with all that is hidden from its user.
 *
 * @param today if the transaction reads a checkpoint, starts reads of the present
 * @param checkpoint is run between chunks that give no row
 */
public record RawGraph(
    Catalog catalog,
    EntryTable.Reader storage,
    EntryTable.@Nullable Reader today,
    Runnable checkpoint) {}
