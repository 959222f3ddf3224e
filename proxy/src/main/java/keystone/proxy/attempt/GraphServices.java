package keystone.proxy.attempt;

import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.IdLeases;
import keystone.proxy.feed.CheckpointLevels;
import keystone.proxy.outliers.OutlierFilters;
import keystone.proxy.read.ReadRouter;
import keystone.runtime.Loop;

/** What one loop's attempts read and write the graph through. */
public record GraphServices(
    Loop loop,
    DirectoryAccess directory,
    ReadRouter reads,
    IdLeases ids,
    MemoryBudget memory,
    OutlierFilters outliers,
    CheckpointLevels checkpoints) {}
