package keystone.bulk.backup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.backup.BackupFile.Source;
import keystone.wire.directory.Mark;
import org.jspecify.annotations.Nullable;

/**
 * The backups in a folder or a bucket, and the rules for adding to them and removing from them. A
 * backup may replace only earlier ones of its own cluster: those of another may be all that is left
 * of it.
 *
 * @param <P> where a backup is
 * @param entries the backups that could be read. Those of one source come oldest first
 * @param unreadable why each of the others could not be read
 */
record Series<P>(List<Entry<P>> entries, List<String> unreadable) {
  /**
   * One backup.
   *
   * @param mark null in those of earlier releases
   * @param whole whether each of its objects is there
   * @param renamed whether an operator has set it apart
   */
  record Entry<P>(
      P place,
      Source source,
      long version,
      @Nullable Mark mark,
      Set<String> objects,
      boolean whole,
      boolean renamed) {}

  /**
   * Throws if the cluster has gone back to before one of its own backups, or if those of its owner
   * epoch are a sibling's, or are of a history that was abandoned. Each was held to the one before,
   * so the latest stands for all.
   *
   * @param kind "folder" or "bucket"
   */
  void requireContinuedBy(Source source, long version, Predicate<Mark> isInHistory, String kind) {
    for (Entry<P> entry : of(source)) {
      if (entry.version > version) {
        throw new BulkException(
            "the cluster is at version %d, which is before its backup %s. Give it a new %s."
                .formatted(version, entry.place, kind));
      }
    }
    Entry<P> latest =
        of(source).stream()
            .filter(entry -> entry.mark != null)
            .max(Comparator.comparingLong(Entry::version))
            .orElse(null);
    if (latest != null && latest.mark != null && !isInHistory.test(latest.mark)) {
      throw new BulkException(
          "%s is the backup of a copy of this cluster that has gone another way. Give this cluster a %s of its own."
              .formatted(latest.place, kind));
    }
  }

  /**
   * The backups of a source that come before the one just made, and before its latest few whole
   * ones.
   */
  List<Entry<P>> surplus(Source source, int keep, P made) {
    List<Entry<P>> surplus = new ArrayList<>();
    int kept = 0;
    boolean isEarlier = false;
    for (Entry<P> entry : of(source).reversed()) {
      if (entry.renamed) {
        continue;
      }
      if (isEarlier && kept >= keep) {
        surplus.add(entry);
      } else if (entry.whole) {
        kept++;
      }
      isEarlier |= entry.place.equals(made);
    }
    return surplus.reversed();
  }

  /** Tells the objects that some backup may need. One that cannot be read may need any. */
  Predicate<String> mayNeed() {
    Set<String> named = new HashSet<>();
    entries.forEach(entry -> named.addAll(entry.objects));
    return name -> !unreadable.isEmpty() || named.contains(name);
  }

  Series<P> without(List<Entry<P>> removed) {
    return new Series<>(
        entries.stream().filter(entry -> !removed.contains(entry)).toList(), unreadable);
  }

  /** Tells the operator of the backups that will not serve as expected. */
  void report(Source source, Progress progress) {
    unreadable.forEach(why ->
        progress.note(
            "Passing over an earlier backup, and removing no object while it is there: " + why));
    entries.stream()
        .filter(entry -> !entry.whole)
        .forEach(entry ->
            progress.note("The backup " + entry.place + " lacks objects, and cannot be restored."));
    int others = entries.size() - of(source).size();
    if (others > 0) {
      progress.note(
          others
              + " backups are not known to be this cluster's. --keep never removes them, and while they are there, restore must be told which to use.");
    }
  }

  private List<Entry<P>> of(Source source) {
    return entries.stream().filter(entry -> entry.source.equals(source)).toList();
  }
}
