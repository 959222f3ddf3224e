package keystone.node;

import java.util.ArrayList;
import java.util.List;
import keystone.node.bucket.BucketWatch;
import keystone.node.bucket.ObjectAudit;
import keystone.node.primary.Primaries;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.node.upkeep.Garbage;
import keystone.node.upkeep.Jobs;
import keystone.node.upkeep.LoadReports;
import keystone.node.wal.WriteAheadLog;
import keystone.runtime.Build;
import keystone.store.tier.Tier;
import keystone.store.tier.TierStatus;
import keystone.wire.storage.CopyStates;
import keystone.wire.storage.NodeStatus;

/** Gathers a node's figures for operators, on its loop. */
record StatusReader(
    NodeParts node,
    Primaries primaries,
    Jobs jobs,
    Garbage garbage,
    LoadReports loads,
    BucketWatch bucket,
    ObjectAudit audit) {
  CopyStates copies() {
    List<CopyStates.Copy> copies = new ArrayList<>();
    for (Replica replica : node.replicas().all()) {
      Copy copy = replica.copy();
      if (copy != null) {
        int tier = node.store().tierOf(copy.data()).ordinal();
        copies.add(new CopyStates.Copy(replica.partition(), tier, loads.heat(replica.partition())));
      }
    }
    return new CopyStates(copies);
  }

  NodeStatus read() {
    long[] partitions = new long[Tier.values().length];
    copies().copies().forEach(copy -> partitions[copy.tier()]++);
    TierStatus store = node.store().status();
    List<String> missing = audit.missing();
    List<String> setAside = new ArrayList<>(jobs.setAside());
    garbage.setAside().ifPresent(setAside::add);
    WriteAheadLog wal = node.wal();
    return new NodeStatus(
        Build.VERSION,
        new NodeStatus.Memory(
            store.storedBytes(),
            store.budgetBytes(),
            store.footerBytes(),
            store.residentBytes(),
            store.cacheBytes(),
            node.settings().unflushedBytes() - node.store().borrowedBytes(),
            node.replicas().memoryBytes()),
        new NodeStatus.Tiers(
            partitions[Tier.RESIDENT.ordinal()],
            partitions[Tier.DISK.ordinal()],
            partitions[Tier.ON_DEMAND.ordinal()],
            store.coldReads(),
            store.coldReadBytes()),
        new NodeStatus.Log(wal.sizeBytes(), wal.writtenBytes(), wal.syncCount()),
        new NodeStatus.Work(
            jobs.flushCount(),
            jobs.mergeCount(),
            primaries.runningJoins(),
            garbage.size(),
            setAside.size(),
            setAside.isEmpty() ? "" : setAside.getFirst()),
        new NodeStatus.Bucket(
            bucket.permitsWrites(),
            bucket.trouble().orElse(""),
            missing.size(),
            missing.isEmpty() ? "" : missing.getFirst()));
  }
}
