package keystone.node.replica;

import keystone.node.wal.WriteAheadLog;
import keystone.runtime.Loop;
import keystone.store.Store;

/** What the primary's, the backup's and the background work of one node all share. */
public record NodeParts(
    Loop loop,
    NodeSettings settings,
    WriteAheadLog wal,
    Store store,
    Replicas replicas,
    MemoryPressure pressure) {}
