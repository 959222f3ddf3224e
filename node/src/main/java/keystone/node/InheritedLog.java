package keystone.node;

import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.node.log.FarHalves;
import keystone.node.log.LogDigests;
import keystone.node.log.PartitionLog;
import keystone.node.log.RecordKind;
import keystone.node.log.Records;
import keystone.node.replica.Copy;
import keystone.node.replica.Replica;
import keystone.node.replica.Replicas;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.storage.Outcome;

/**
 * An earlier release tied its log to no folder, so only the log's contents can show that it is
 * another cluster's. It would otherwise replace the good copies wherever it is ahead of them (P7).
 */
final class InheritedLog {
  private static final int LEAST_VERSIONS = 256;

  private InheritedLog() {}

  /** Why these copies cannot be those of the cluster that has just registered their node. */
  static Optional<String> objection(Replicas replicas, ClusterImage image) {
    return replicas.all().stream()
        .filter(replica -> isForeign(replica, replicas, image))
        .findFirst()
        .map(replica ->
            "the log in the node's folder is another cluster's, as partition %d shows. Start the node with its own folder, or with an empty one"
                .formatted(replica.partition()));
  }

  /** What the directory's leader needs, to set a copy against its peers' and other partitions'. */
  static PartitionRequest.ReportHistory historyOf(
      Copy copy, Placement placement, CopyId id, Replicas replicas) {
    PartitionLog log = copy.log();
    long listedAfterVersion = copy.latestManifest().version();
    NavigableSet<Long> versions = commitVersionsOf(copy).tailSet(listedAfterVersion, false);
    // No commit is looked for that any partition's flush has passed.
    long flushedVersion = versions.size() > LEAST_VERSIONS ? flushedVersionOf(replicas) : 0;
    while (versions.size() > LEAST_VERSIONS && versions.first() <= flushedVersion) {
      listedAfterVersion = versions.removeFirst();
    }
    return new PartitionRequest.ReportHistory(
        placement.partition(),
        placement.epoch(),
        id,
        listedAfterVersion,
        List.copyOf(versions),
        log.baseIndex(),
        log.termAt(log.baseIndex()),
        log.lastIndex(),
        log.lastTerm(),
        copy.latestManifestIndex() > 0,
        LogDigests.of(log),
        copy.lastCommit(),
        List.copyOf(copy.pending().keySet()),
        FarHalves.of(log, replicas.count()));
  }

  private static long flushedVersionOf(Replicas replicas) {
    return replicas.all().stream()
        .map(Replica::copy)
        .mapToLong(copy -> copy == null ? 0 : copy.latestManifest().version())
        .max()
        .orElse(0);
  }

  private static NavigableSet<Long> commitVersionsOf(Copy copy) {
    NavigableSet<Long> versions = new TreeSet<>(List.of(copy.commitVersion()));
    for (Records records = copy.log().allRecords(); records.next(); ) {
      if (records.kind() == RecordKind.OUTCOME) {
        ByteReader body = records.body();
        var _ = TransactionId.read(body);
        versions.add(body.readVarLong());
      }
    }
    versions.remove(Outcome.ABORTED);
    return versions;
  }

  private static boolean isForeign(Replica replica, Replicas replicas, ClusterImage image) {
    Copy copy = replica.heldCopy();
    return replicas.count() != image.partitionCount()
        || replica.promisedEpoch() > image.placement(replica.partition()).epoch()
        || copy.latestManifest().objectNames().stream()
            .anyMatch(name -> !BucketLayout.isOfCluster(name, image.clusterId()));
  }
}
