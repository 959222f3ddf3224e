package keystone.bulk.backup;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import keystone.blob.BlobInfo;
import keystone.blob.Urgency;
import keystone.blob.lease.Markers;
import keystone.bulk.BulkException;
import keystone.bulk.Workers;
import keystone.model.io.FormatException;
import keystone.store.history.HistoryLayout;
import keystone.store.history.HistoryLayout.Entry;
import keystone.store.history.StoredHistory;
import keystone.wire.directory.Mark;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.Epoch;
import keystone.wire.history.HistoryState;
import org.jspecify.annotations.Nullable;

/**
 * Adds the archive's epochs to a follower's copy (K17). Each header goes after all that it needs,
 * and after the header before it, so the copy can be restored wherever this stops. Its methods
 * block.
 */
final class ArchiveCopy {
  /** So many epochs are copied together. Further back than that, a listing finds them sooner. */
  private static final int BATCH = 64;

  private final FollowerBucket bucket;
  private final Workers workers;
  private long reached;
  private @Nullable Entry lastHeader;

  /** The cluster's bucket does not have what comes next. */
  static final class Gap extends BulkException {
    private static final long serialVersionUID = 1;

    Gap(String reason) {
      super(reason);
    }
  }

  private record Header(Entry entry, byte[] bytes, Epoch epoch) {}

  /** Finds out where the copy ends. Headers that no checkpoint leads to count for nothing. */
  ArchiveCopy(FollowerBucket bucket, Workers workers) {
    this.bucket = bucket;
    this.workers = workers;
    List<Entry> latestFirst =
        bucket.list(bucket.layout().epochFolder()).stream()
            .sorted(StoredHistory.IN_ORDER.reversed())
            .toList();
    if (!latestFirst.isEmpty()) {
      lastHeader = latestFirst.getFirst();
      long end = lastHeader.through();
      long unbrokenFrom =
          HistoryLayout.chain(latestFirst, 0, end, _ -> "").stream()
              .mapToLong(Entry::after)
              .min()
              .orElse(end);
      if (bucket.list(bucket.layout().descriptionFolder()).stream()
          .anyMatch(checkpoint -> checkpoint.through() >= unbrokenFrom)) {
        reached = end;
      }
    }
  }

  /** The version from which it goes on, or 0 until it has been given a checkpoint. */
  long reached() {
    return reached;
  }

  /** Takes the version of a scheduled checkpoint that the copy has. Any other may be dropped. */
  void skipTo(long checkpoint) {
    reached = checkpoint;
    lastHeader = null;
  }

  /** Throws unless the copy's last epoch is of the cluster's history. */
  void requireSame(FollowedHistory history) {
    Mark mark = lastHeader == null ? Mark.NONE : markOf(lastHeader.object());
    if (mark.isKnown()) {
      var _ = history.require(mark);
      requireInSource(history.look().state().archive());
    } else if (lackedBySource(history.look().state().archive()).isPresent()
        // The cluster may have given it up meanwhile.
        && lastHeader(history.look().state().archive()).isPresent()) {
      throw FollowedHistory.parted();
    }
  }

  /** Machines that are put back with their memory repeat even an office, but not a whole name. */
  private void requireInSource(HistoryState.Archive archive) {
    lackedBySource(archive)
        .ifPresent(last -> {
          throw new BulkException(
              "the cluster's bucket lacks %s, which the copy has. If the cluster was put back to an earlier state, give its follower a new bucket."
                  .formatted(last.name()));
        });
  }

  private Optional<BlobInfo> lackedBySource(HistoryState.Archive archive) {
    return lastHeader(archive)
        .filter(last -> !Copies.exists(bucket.source(), last.name(), last.sizeBytes()));
  }

  private Mark markOf(BlobInfo header) {
    try {
      return Copies.unlessGone(bucket.target(), header)
          .map(bytes -> Epoch.decode(bytes, header.name()).mark())
          .orElse(Mark.NONE);
    } catch (FormatException _) {
      return Mark.NONE;
    }
  }

  /** The header that the next one is to follow, unless a pruning may have deleted it. */
  Optional<BlobInfo> lastHeader(HistoryState.Archive archive) {
    return Optional.ofNullable(lastHeader)
        .filter(last -> last.through() > archive.start())
        .map(Entry::object);
  }

  /**
   * Copies the epochs through the frontier.
   *
   * @param progress is told each version that has been reached
   */
  void catchUp(HistoryState.Archive archive, LongConsumer progress) {
    if (archive.frontier() > reached) {
      requireInSource(archive);

      for (List<Entry> batch :
          epochsThrough(archive).stream().gather(Gatherers.windowFixed(BATCH)).toList()) {
        copy(batch);
        progress.accept(reached);
      }
    }
  }

  /**
   * Copies the epochs in a gap of the copy. Takes the name of the last one's header, if that is
   * known.
   */
  void fill(long after, long through, String header) {
    skipTo(after);
    catchUp(new HistoryState.Archive(0, after, through, header), _ -> {});
  }

  /** Oldest first. */
  private List<Entry> epochsThrough(HistoryState.Archive archive) {
    List<Entry> walked = new ArrayList<>();
    for (String name = archive.header(); !name.isEmpty() && walked.size() < BATCH; ) {
      Entry entry = HistoryLayout.header(name);
      walked.add(entry);
      if (entry.after() <= reached) {
        return walked.reversed();
      }
      name = read(entry).epoch.previous();
    }
    // A rebuild breaks the links, too.
    List<Entry> latestFirst =
        HistoryLayout.parse(Copies.await(bucket.source().list(bucket.layout().epochFolder())))
            .stream()
            .filter(each ->
                each.layout().equals(bucket.layout()) && each.through() <= archive.frontier())
            .filter(each ->
                each.through() < archive.frontier()
                    || archive.header().isEmpty()
                    || each.object().name().equals(archive.header()))
            .sorted(StoredHistory.IN_ORDER.reversed())
            .toList();
    List<Entry> chain =
        HistoryLayout.chain(
            latestFirst, reached, archive.frontier(), later -> read(later).epoch.previous());
    if (chain.isEmpty() || chain.getLast().after() > reached) {
      throw new Gap("the cluster no longer has the archive after version " + reached + ".");
    }
    return chain.reversed();
  }

  private void copy(List<Entry> batch) {
    if (batch.stream().anyMatch(entry -> !entry.layout().equals(bucket.layout()))) {
      throw Follower.handedOver();
    }
    Map<Entry, Header> headers = new ConcurrentHashMap<>();
    workers.forEach("Reading", batch, entry -> headers.put(entry, read(entry)));
    Map<ChangeFileRef, Long> ends = new LinkedHashMap<>();
    // A restore needs all of an epoch that overlaps the one before (Q10).
    long from = lastHeader == null ? reached : 0;
    for (Entry entry : batch) {
      Epoch epoch = requireNonNull(headers.get(entry)).epoch;
      epoch.filesWithin(from, entry.through()).forEach(file -> ends.put(file, entry.through()));
    }
    Map<ChangeFileRef, Map<String, Long>> attached = new ConcurrentHashMap<>();
    // They are small, so round trips are all that they cost.
    workers
        .times(4)
        .forEach(
            "Copying changes", List.copyOf(ends.keySet()), file -> attached.put(file, copy(file)));
    // A plan keeps its objects until the archive starts after it, so each epoch has its own.
    Map<Long, Map<String, Long>> byEnd = new TreeMap<>();
    attached.forEach(
        (file, sizes) -> byEnd.computeIfAbsent(ends.get(file), _ -> new HashMap<>()).putAll(sizes));
    byEnd.forEach((end, sizes) -> {
      if (!sizes.isEmpty()) {
        bucket.plan(end, Mark.NONE, sizes.keySet());
        copyImported(sizes);
      }
    });
    if (headers.values().stream().anyMatch(header -> header.epoch.catalog() != null)) {
      bucket.copyRestoreMarks();
    }
    bucket.requireHeld(Set.of());
    for (Entry entry : batch) {
      bucket.put(entry.object().name(), ByteBuffer.wrap(requireNonNull(headers.get(entry)).bytes));
      reached = entry.through();
      lastHeader = entry;
    }
  }

  /** Returns the sizes of the objects that its commits attach. */
  private Map<String, Long> copy(ChangeFileRef file) {
    byte[] bytes = fetch(file.name(), file.sizeBytes());
    Map<String, Long> attached = orGap(() -> SoundPoints.attachedBy(file, bytes));
    bucket.put(file.name(), ByteBuffer.wrap(bytes));
    return attached;
  }

  private void copyImported(Map<String, Long> sizes) {
    try (Passage passage = new Passage()) {
      workers.forEach(
          "Copying an import",
          List.copyOf(sizes.entrySet()),
          object -> {
            String name = object.getKey();
            if (Copies.exists(bucket.target(), name, object.getValue())) {
              return;
            }
            if (!Copies.exists(bucket.source(), name, object.getValue())) {
              throw lacking(name);
            }
            try {
              passage.copy(bucket.source(), name, object.getValue(), bucket.target(), name);
            } catch (Copies.Corrupt e) {
              throw new Gap(String.valueOf(e.getMessage()));
            }
          });
    }
  }

  private Header read(Entry entry) {
    BlobInfo object = entry.object();
    byte[] bytes = fetch(object.name(), Math.toIntExact(object.sizeBytes()));
    return new Header(entry, bytes, orGap(() -> Epoch.decode(bytes, object.name())));
  }

  private byte[] fetch(String name, int sizeBytes) {
    return Copies.await(Markers.found(bucket.source().get(name, 0, sizeBytes, Urgency.DURABILITY)))
        .orElseThrow(() -> lacking(name));
  }

  private static <T> T orGap(Supplier<T> decoding) {
    try {
      return decoding.get();
    } catch (FormatException e) {
      throw new Gap(e.getMessage() + ".");
    }
  }

  private static Gap lacking(String name) {
    return new Gap("the cluster's bucket no longer has " + name + ".");
  }
}
