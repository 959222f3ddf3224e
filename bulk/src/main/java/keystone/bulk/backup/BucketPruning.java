package keystone.bulk.backup;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.lease.Markers;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.bulk.backup.BackupFile.Source;
import keystone.store.history.HistoryLayout;
import keystone.store.history.HistoryLayout.Entry;
import keystone.store.history.Notice;
import keystone.store.manifest.BucketLayout;
import keystone.wire.history.Checkpoint;

/**
 * Removes a cluster's surplus backups from a bucket, and the objects that nothing needs (K11). A
 * bucket has no lock. So it first says what it may delete, and then looks again for whoever has
 * said what they need. Its methods block.
 */
record BucketPruning(BlobStore bucket, Progress progress) {
  /**
   * When the removal of a run that was killed no longer holds anyone up. A run deletes for half as
   * long, and S3 refuses a request that is 15 minutes old.
   */
  static final Duration LAPSE = Duration.ofHours(1);

  /**
   * For how long a run that has not seen the plan for these objects may yet delete one, if any may.
   */
  static Optional<Duration> threatTo(BucketContents contents, Set<String> objects) {
    return contents.removals().entrySet().stream()
        .filter(removal -> !Collections.disjoint(objects, removal.getValue().objects()))
        .map(removal -> LAPSE.minus(contents.ageOf(removal.getKey())))
        .filter(Duration::isPositive)
        .max(Comparator.naturalOrder());
  }

  /**
   * Follows a backup.
   *
   * @param before read since that was complete
   * @param made the name of its description
   */
  void run(
      BucketBackup.Cluster cluster, Source source, BucketContents before, String made, int keep) {
    List<Series.Entry<String>> surplus = before.series().surplus(source, keep, made);
    Series<String> kept = before.series().without(surplus);
    kept.report(source, progress);
    List<String> givenUp = new ArrayList<>();
    Set<String> doomed = new TreeSet<>();
    for (Series.Entry<String> backup : surplus) {
      givenUp.add(backup.place());
      givenUp.addAll(withReceipts(HistoryLayout.planOf(backup.place()), before));
      doomed.addAll(backup.objects());
    }
    Map<Entry, Notice> underWay = before.unfinished();
    List<Checkpoint> listed = cluster.checkpoints();
    // A run drops its checkpoint after it has written its description, so this comes second.
    Set<String> finished =
        Copies.await(bucket.list(new HistoryLayout(source.clusterId(), 0).descriptionFolder()))
            .stream()
            .map(description -> HistoryLayout.planOf(description.name()))
            .collect(Collectors.toSet());
    before
        .unfinished()
        .forEach((plan, notice) -> {
          if (plan.layout().clusterId() == source.clusterId()
              && !finished.contains(plan.object().name())
              && listed.stream().noneMatch(plan::isOf)) {
            underWay.remove(plan);
            givenUp.addAll(withReceipts(plan.object().name(), before));
            doomed.addAll(notice.objects());
          }
        });
    before.removals().values().forEach(unended -> doomed.addAll(unended.objects()));
    before.names().stream()
        .filter(name ->
            BucketLayout.isOfGraph(name) && BucketLayout.clusterOf(name) == source.clusterId())
        .forEach(doomed::add);
    doomed.retainAll(before.names());
    spare(doomed, before, kept, underWay);
    if (isInUse(before, doomed)) {
      return;
    }
    if (doomed.isEmpty()) {
      givenUp.forEach(this::delete);
    } else if (!remove(givenUp, doomed)) {
      return;
    }
    before.removals().keySet().stream()
        .filter(removal -> before.ageOf(removal).compareTo(LAPSE) >= 0)
        .forEach(removal -> delete(removal.name()));
  }

  private static List<String> withReceipts(String plan, BucketContents contents) {
    return Stream.concat(new Receipts(plan).in(contents).stream(), Stream.of(plan)).toList();
  }

  /** Returns false if it has left some objects to the next run. */
  private boolean remove(List<String> givenUp, Set<String> doomed) {
    long endNanos = System.nanoTime() + LAPSE.toNanos() / 2;
    BooleanSupplier isInTime = () -> System.nanoTime() - endNanos < 0;
    String removal = HistoryLayout.removal(new SecureRandom().nextLong());
    Copies.await(bucket.put(removal, Notice.removal(doomed).encode(), Priority.DURABILITY));
    givenUp.forEach(this::delete);
    BucketContents now = new BucketContents(bucket);
    spare(doomed, now, now.series(), now.unfinished());
    List<String> names = isInUse(now, doomed) ? List.of() : List.copyOf(doomed);
    new Workers(Copies.WORKERS, progress)
        .forEach(
            "Removing",
            names.size(),
            (_, at) -> {
              if (isInTime.getAsBoolean()) {
                delete(names.get(at));
              }
            });
    boolean ended = isInTime.getAsBoolean();
    if (ended) {
      delete(removal);
    }
    return ended;
  }

  private static void spare(
      Set<String> doomed,
      BucketContents contents,
      Series<String> backups,
      Map<Entry, Notice> plans) {
    doomed.removeIf(backups.mayNeed().or(contents::isOfCheckpoint));
    plans.values().forEach(plan -> doomed.removeAll(plan.objects()));
  }

  /**
   * A restore in place claims the folders that it uses, and only then reads its description (K8).
   * Release 0.3.0 did not claim them all, so an heir counts too, unless its checkpoints say what it
   * needs.
   */
  private boolean isInUse(BucketContents contents, Set<String> doomed) {
    boolean inUse =
        contents.hasHeirWithoutCheckpoint()
            || BucketLayout.clustersOf(doomed).stream()
                .anyMatch(cluster -> Copies.await(Markers.isClaimed(bucket, cluster)));
    if (inUse) {
      progress.note(
          "A cluster may be running on the objects of that bucket's backups, so none is removed.");
    }
    return inUse;
  }

  private void delete(String name) {
    Copies.await(bucket.delete(name));
  }
}
