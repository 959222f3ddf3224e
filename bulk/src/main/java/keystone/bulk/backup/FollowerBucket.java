package keystone.bulk.backup;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.lease.Markers;
import keystone.bulk.BulkException;
import keystone.store.history.HistoryLayout;
import keystone.store.history.HistoryLayout.Entry;
import keystone.store.history.Notice;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.Mark;

/**
 * The bucket that holds a follower's copy, and the cluster's own (K17). The copy has the names of
 * the original, and beside them only the follower's reservation and plans. Its methods block.
 */
record FollowerBucket(HistoryLayout layout, BlobStore source, BlobStore target) {
  /** No later attempt would fare better. */
  static class Refusal extends BulkException {
    private static final long serialVersionUID = 1;

    Refusal(String message) {
      super(message);
    }
  }

  /**
   * One after which the bucket is no copy of the cluster's history, so it must not count as one.
   */
  static final class Lost extends Refusal {
    private static final long serialVersionUID = 1;

    Lost(String message) {
      super(message);
    }
  }

  /**
   * Takes the bucket for this cluster's copy, unless it has been. A rival, which may be a backup,
   * also writes before it reads, so of two at least one sees the other.
   */
  void reserve() {
    requireUnclaimed(Set.of());
    requireNothingElse();
    EndpointList.prepare(target);
    Adoption.mark(target, layout.reservation());
    try {
      requireNothingElse();
    } catch (Refusal e) {
      Copies.await(target.delete(layout.reservation()));
      throw e;
    }
  }

  /** Comes before the first use of new stores, once the bucket has been reserved. */
  void reopen() {
    try (EndpointList endpoints = new EndpointList(target)) {
      endpoints.check();
    }
    requireHeld(Set.of());
  }

  /**
   * Throws if the copy has been deleted, or a restore in place has taken it.
   *
   * @param others the clusters in whose folders it has objects too
   */
  void requireHeld(Set<Long> others) {
    requireUnclaimed(others);
    if (Copies.find(target, layout.reservation()).isEmpty()) {
      throw new Lost("the copy has been deleted. Start the follower again for a new one.");
    }
  }

  private boolean isInUse() {
    return plans().stream().anyMatch(plan -> plan.layout().equals(layout));
  }

  private void requireNothingElse() {
    if (isInUse()) {
      return;
    }
    Optional<Long> other =
        Copies.await(target.list("")).stream()
            .map(BlobInfo::name)
            .filter(name -> !name.equals(layout.reservation()))
            .map(BucketLayout::clusterOf)
            .filter(cluster -> cluster != 0)
            .findFirst();
    // Another follower of this cluster may have begun meanwhile.
    if (other.isPresent() && !isInUse()) {
      throw new Refusal(
          (other.get() == layout.clusterId()
                  ? "that bucket holds this cluster's backups, or its copy from the other side of a take-bucket"
                  : "that bucket holds data of the cluster %016x".formatted(other.get()))
              + ". A follower needs a bucket of its own.");
    }
  }

  /** Throws if a cluster runs on this one's folders there, or on those of some others (K8). */
  private void requireUnclaimed(Set<Long> others) {
    Set<Long> clusters = new HashSet<>(others);
    clusters.add(layout.clusterId());
    if (clusters.stream().anyMatch(each -> Copies.await(Markers.isClaimed(target, each)))) {
      throw new Lost(
          "that bucket is the cluster's own, or a restore in place has taken the copy over. Use another.");
    }
  }

  /**
   * Says that objects are about to be copied, for a checkpoint or an epoch that ends at a version.
   * A repeat replaces the earlier plan with one of the same size.
   */
  void plan(long version, Mark mark, Set<String> objects) {
    put(
        layout.followersPlan(version, objects.hashCode()),
        new Notice(mark.office(), mark.version(), new TreeSet<>(objects)).encode());
  }

  List<Entry> plans() {
    return list(layout.followerFolder());
  }

  /** Empty if it has been pruned meanwhile. */
  Optional<Notice> read(Entry plan) {
    return Copies.unlessGone(target, plan.object())
        .map(bytes -> Notice.decode(bytes, plan.object().name()));
  }

  /** A point of the directory's history that is past every checkpoint of the copy. */
  Mark latestMark() {
    return plans().stream()
        .sorted(Comparator.comparingLong(Entry::through).reversed())
        .flatMap(plan -> read(plan).stream())
        .filter(plan -> plan.office() != 0)
        .map(plan -> new Mark(plan.office(), plan.version()))
        .findFirst()
        .orElse(Mark.NONE);
  }

  /** They tell which versions of a cluster that was itself restored lack its graph (A9). */
  void copyRestoreMarks() {
    for (BlobInfo mark : Copies.await(source.list(layout.restoreFolder()))) {
      if (BucketLayout.leadingNumber(mark.name()) >= 0
          && !Copies.exists(target, mark.name(), mark.sizeBytes())) {
        Adoption.mark(target, mark.name());
      }
    }
  }

  boolean holds(BlobInfo object) {
    return Copies.exists(target, object.name(), object.sizeBytes());
  }

  List<Entry> list(String folder) {
    return HistoryLayout.parse(Copies.await(target.list(folder)));
  }

  void put(String name, ByteBuffer content) {
    Copies.await(target.put(name, content, Priority.DURABILITY));
  }
}
