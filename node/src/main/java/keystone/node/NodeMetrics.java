package keystone.node;

import keystone.blob.schedule.BlobCounts;
import keystone.node.read.Refusals;
import keystone.runtime.Readings;
import keystone.wire.storage.NodeStatus;

/** A storage node's metrics. */
@SuppressWarnings("LongDoubleConversion") // Prometheus keeps every value as a double.
final class NodeMetrics {
  private NodeMetrics() {}

  static Readings of(NodeStatus status, BlobCounts.Totals blobs, Refusals refusals) {
    Readings out = new Readings();
    addMemory(out, status.memory());
    addTiers(out, status.tiers());
    addWork(out, status.log(), status.work());
    addBlobs(out, blobs);
    refusals.addTo(out);
    NodeStatus.Bucket bucket = status.bucket();
    out.gauge(
            "storage_bucket_proven",
            "1 while it is known to be this cluster's.",
            bucket.proven() ? 1 : 0)
        .gauge(
            "storage_bucket_trouble",
            "1 while the node reports a problem with it, which `keystone status` names.",
            bucket.trouble().isPresent() ? 1 : 0)
        .gauge(
            "storage_missing_objects", "Objects that the bucket lacks.", bucket.missingObjects());
    return out;
  }

  private static void addMemory(Readings out, NodeStatus.Memory memory) {
    out.gauge("storage_stored_bytes", "The objects that the node serves.", memory.storedBytes());
    out.gauges("storage_memory_bytes", "Data in memory.", "use")
        .add("footers", memory.footerBytes())
        .add("resident", memory.residentBytes())
        .add("cache", memory.cacheBytes())
        .add("unflushed", memory.unflushedBytes());
    out.gauges("storage_memory_budget_bytes", "The room for data in memory.", "use")
        .add("segments", memory.segmentBudgetBytes())
        .add("unflushed", memory.unflushedBudgetBytes());
  }

  private static void addTiers(Readings out, NodeStatus.Tiers tiers) {
    out.gauges("storage_copies", "Copies of partitions, by where they are read from.", "tier")
        .add("resident", tiers.resident())
        .add("disk", tiers.onDisk())
        .add("on_demand", tiers.onDemand());
    out.counter("storage_cold_reads", "Ranges that were not in memory.", tiers.coldReads())
        .counter("storage_cold_read_bytes", "The size of those ranges.", tiers.coldReadBytes());
  }

  private static void addWork(Readings out, NodeStatus.Log log, NodeStatus.Work work) {
    out.gauge("storage_log_bytes", "The size of the write-ahead log.", log.sizeBytes())
        .counter("storage_log_written_bytes", "Bytes written to the log.", log.writtenBytes())
        .counter("storage_log_syncs", "Syncs of the log.", log.syncs())
        .counter("storage_flushes", "Flushes to the blob store.", work.flushes())
        .counter("storage_merges", "Merges of segments.", work.merges())
        .gauge(
            "storage_jobs_set_aside",
            "Flushes, merges and index builds that keep failing.",
            work.jobsSetAside())
        .gauge("storage_joins", "Copies that this node is bringing in.", work.joinsRunning())
        .gauge("storage_garbage_objects", "Objects waiting to be deleted.", work.objectsToDelete());
  }

  private static void addBlobs(Readings out, BlobCounts.Totals blobs) {
    out.counters("storage_blob_requests", "Requests to the blob store.", "method")
        .add("GET", blobs.gets())
        .add("PUT", blobs.puts());
    out.counters("storage_blob_bytes", "Bytes from and to the blob store.", "method")
        .add("GET", blobs.getBytes())
        .add("PUT", blobs.putBytes());
    out.counter("storage_blob_hedges", "Second requests for slow reads.", blobs.hedges())
        .counter("storage_blob_retries", "Requests sent again after a failure.", blobs.retries())
        .counter("storage_blob_refusals", "Reads turned away in an overload.", blobs.refused());
  }
}
