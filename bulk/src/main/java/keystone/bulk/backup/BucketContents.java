package keystone.bulk.backup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.bulk.backup.BackupFile.Source;
import keystone.model.io.FormatException;
import keystone.store.history.Description;
import keystone.store.history.HistoryLayout;
import keystone.store.history.HistoryLayout.Entry;
import keystone.store.history.Notice;
import keystone.store.history.StoredHistory;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.Mark;

/**
 * One reading of a bucket of backups: every cluster's {@link Notice}s, and after them the
 * descriptions and the objects. K11 relies on that order.
 */
final class BucketContents {
  private final BlobStore bucket;
  private final List<String> unreadable = new ArrayList<>();
  private final Map<String, Notice> plans = new HashMap<>();
  private final Map<BlobInfo, Notice> removals = new HashMap<>();
  private final Map<String, Long> sizes = new HashMap<>();
  private final Map<String, String> checkpointNames = new HashMap<>();
  private final List<Series.Entry<String>> backups = new ArrayList<>();
  private final Set<String> ofCheckpoints = new HashSet<>();
  private final List<BlobInfo> notices;

  /** Blocks while it reads. */
  BucketContents(BlobStore bucket) {
    this.bucket = bucket;
    notices = Copies.await(bucket.list(HistoryLayout.NOTICES));
    for (BlobInfo object : notices) {
      Optional<Notice> notice = read(object, Notice::decode);
      if (HistoryLayout.isRemoval(object.name())) {
        notice.ifPresent(found -> removals.put(object, found));
      } else {
        notice.ifPresent(found -> plans.put(object.name(), found));
      }
    }
    List<BlobInfo> all = Copies.await(bucket.list(""));
    all.forEach(object -> sizes.put(object.name(), object.sizeBytes()));
    HistoryLayout.parse(
            all.stream().filter(object -> HistoryLayout.isDescription(object.name())).toList())
        .stream()
        .sorted(StoredHistory.IN_ORDER)
        .forEach(entry ->
            read(entry.object(), Description::decode).ifPresent(found -> add(entry, found)));
  }

  /** Each backup's place is the name of its description. */
  Series<String> series() {
    return new Series<>(backups, unreadable);
  }

  /** A cluster's latest backup that was made from a checkpoint of this name. */
  Optional<Series.Entry<String>> named(long cluster, String checkpoint) {
    return backups.reversed().stream()
        .filter(backup ->
            backup.source().clusterId() == cluster
                && checkpoint.equals(checkpointNames.get(backup.place())))
        .findFirst();
  }

  Set<String> names() {
    return sizes.keySet();
  }

  boolean has(String name, long sizeBytes) {
    return sizes.getOrDefault(name, -1L) == sizeBytes;
  }

  long countLacking(Map<String, Long> objects) {
    return objects.entrySet().stream()
        .filter(object -> !has(object.getKey(), object.getValue()))
        .count();
  }

  boolean hasPlanOf(String description) {
    return plans.containsKey(HistoryLayout.planOf(description));
  }

  /** The plans that have no description. */
  Map<Entry, Notice> unfinished() {
    Set<String> finished =
        names().stream()
            .filter(HistoryLayout::isDescription)
            .map(HistoryLayout::planOf)
            .collect(Collectors.toSet());
    Map<Entry, Notice> found = new HashMap<>();
    for (Entry entry : HistoryLayout.parse(notices)) {
      Notice plan = plans.get(entry.object().name());
      if (plan != null && !finished.contains(entry.object().name())) {
        found.put(entry, plan);
      }
    }
    return found;
  }

  Map<BlobInfo, Notice> removals() {
    return removals;
  }

  /** How long before the latest notice this one was written, by the store's own clock. */
  Duration ageOf(BlobInfo notice) {
    return Duration.ofMillis(
        notices.stream().mapToLong(BlobInfo::modifiedEpochMillis).max().orElseThrow()
            - notice.modifiedEpochMillis());
  }

  /**
   * Whether a checkpoint that is no backup names an object, as those of a cluster that runs here
   * do.
   */
  boolean isOfCheckpoint(String name) {
    return ofCheckpoints.contains(name);
  }

  /**
   * Whether a cluster that was restored in place here, and has not been replaced, has no
   * description.
   */
  boolean hasHeirWithoutCheckpoint() {
    List<String> records = names().stream().filter(HistoryLayout::isHeir).toList();
    Set<Long> heirs = BucketLayout.clustersOf(records);
    records.forEach(name -> heirs.remove(HistoryLayout.sourceOfHeir(name)));
    return !BucketLayout.clustersOf(names().stream().filter(HistoryLayout::isDescription).toList())
        .containsAll(heirs);
  }

  private void add(Entry entry, Description description) {
    SortedMap<String, Long> objects = description.objectSizes();
    if (!description.isBackup()) {
      ofCheckpoints.addAll(objects.keySet());
      return;
    }
    String name = entry.object().name();
    Notice plan = plans.get(HistoryLayout.planOf(name));
    checkpointNames.put(name, description.name());
    backups.add(
        new Series.Entry<>(
            name,
            new Source(entry.layout().clusterId(), entry.layout().ownerEpoch()),
            description.version(),
            plan == null ? null : new Mark(plan.office(), plan.version()),
            objects.keySet(),
            countLacking(objects) == 0,
            false));
  }

  private <T> Optional<T> read(BlobInfo object, BiFunction<byte[], String, T> decoder) {
    try {
      return Copies.unlessGone(bucket, object).map(bytes -> decoder.apply(bytes, object.name()));
    } catch (FormatException e) {
      unreadable.add(String.valueOf(e.getMessage()));
      return Optional.empty();
    }
  }
}
