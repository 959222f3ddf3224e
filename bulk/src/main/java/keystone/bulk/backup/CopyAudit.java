package keystone.bulk.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import keystone.blob.BlobInfo;
import keystone.bulk.BulkException;
import keystone.bulk.Fibers;
import keystone.bulk.Progress;
import keystone.model.KeystoneException;
import keystone.model.io.FormatException;
import keystone.runtime.Loop;
import keystone.store.history.Description;
import keystone.store.history.HistoryLayout.Entry;
import keystone.store.history.RestorePoint;
import keystone.store.history.StoredHistory;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.Epoch;
import keystone.wire.history.HistoryState;

/**
 * Looks at a follower's copy as restores would, and copies again what is missing or damaged (K21).
 * Each round looks for every checkpoint and header, and for the latest point's files. It reads some
 * of all times' objects back. Its methods block.
 */
final class CopyAudit {
  private static final Duration LEAST_PAUSE = Duration.ofSeconds(20);

  /** A pause is so many times as long as the round before it. */
  private static final int PAUSE_FACTOR = 20;

  /** Reading across regions is paid for, so each object is read back only so often. */
  private static final Duration READING_PERIOD = Duration.ofDays(1);

  private static final Duration READING_A_ROUND = Duration.ofSeconds(5);

  private final Loop loop;
  private final Progress progress;
  private long dueNanos;
  private long readingDueNanos;

  // How far the reading has come, and where it ends in the archive.
  private String readThrough = "";
  private long readVersion;
  private long lastToRead;

  CopyAudit(Loop loop, Progress progress) {
    this.loop = loop;
    this.progress = progress;
    dueNanos = loop.nowNanos() + LEAST_PAUSE.toNanos();
    readingDueNanos = dueNanos;
  }

  /**
   * Makes a round if one is due. It throws if it finds no point, or cannot mend an object of the
   * latest, and the next is then due at once.
   */
  void runIfDue(CheckpointCopy checkpoints, HistoryState state) {
    long startNanos = loop.nowNanos();
    if (startNanos - dueNanos < 0) {
      return;
    }
    try (Passage passage = new Passage()) {
      new Round(checkpoints, state, passage).run();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    long endNanos = loop.nowNanos();
    dueNanos = endNanos + Math.max(LEAST_PAUSE.toNanos(), PAUSE_FACTOR * (endNanos - startNanos));
  }

  /** No restore of the copy's latest point would succeed. */
  static final class Unrestorable extends BulkException {
    private static final long serialVersionUID = 1;

    Unrestorable(String reason) {
      super("the copy cannot be restored: " + reason);
    }
  }

  private final class Round {
    private final FollowerBucket bucket;
    private final HistoryState state;
    private final CheckpointCopy checkpoints;
    private final CopyMending mending;

    /** Those of the checkpoints that the cluster lists. */
    private final List<Description> descriptions = new ArrayList<>();

    /** The objects that a restore of the latest point reads. */
    private final Set<String> ofLatest = new HashSet<>();

    /** The archive is needed from here on, which is the earliest scheduled checkpoint. */
    private long start = Long.MAX_VALUE;

    Round(CheckpointCopy checkpoints, HistoryState state, Passage passage) {
      this.bucket = checkpoints.bucket();
      this.state = state;
      this.checkpoints = checkpoints;
      mending = new CopyMending(bucket, passage, progress);
    }

    void run() throws IOException {
      readDescriptions();
      fillGaps();
      Map<String, Long> held = new HashMap<>();
      for (BlobInfo object : Copies.await(bucket.target().list(""))) {
        held.put(object.name(), object.sizeBytes());
      }
      lookFor(latestPoint(), held);
      if (loop.nowNanos() - readingDueNanos >= 0) {
        readBack();
      }
      checkpoints.mend(state, held);
    }

    private void readDescriptions() {
      for (Entry entry : bucket.list(bucket.layout().descriptionFolder())) {
        if (state.listed().stream().anyMatch(entry::isOf)) {
          String name = entry.object().name();
          mending
              .decoded(name, Description::decode)
              .ifPresentOrElse(descriptions::add, () -> giveUp(name));
        }
        if (state.listed().stream().anyMatch(each -> each.isScheduled() && entry.isOf(each))) {
          start = Math.min(start, entry.through());
        }
      }
    }

    /** Oldest first. */
    private List<Entry> headers() {
      return bucket.list(bucket.layout().epochFolder()).stream()
          .filter(header -> header.through() > start)
          .sorted(StoredHistory.IN_ORDER)
          .toList();
    }

    private void fillGaps() {
      long reached = start;
      for (Entry header : headers()) {
        if (header.after() > reached) {
          try {
            String previous =
                mending
                    .decoded(header.object().name(), Epoch::decode)
                    .map(Epoch::previous)
                    .orElse("");
            new ArchiveCopy(bucket, checkpoints.workers()).fill(reached, header.after(), previous);
            progress.note(
                "Copied the archive after version %d, through %d, which the copy lacked."
                    .formatted(reached, header.after()));
          } catch (ArchiveCopy.Gap e) {
            progress.note("The copy lacks some earlier times, and " + e.getMessage());
          }
        }
        reached = header.through();
      }
    }

    private RestorePoint latestPoint() {
      try {
        return Fibers.call(loop, this::findLatestPoint);
      } catch (Unrestorable _) {
        long base = descriptions.stream().mapToLong(Description::version).max().orElse(start);
        checkpoints
            .workers()
            .forEach(
                "Checking the archive",
                headers().stream().filter(header -> header.through() > base).toList(),
                header -> {
                  var _ = mending.decoded(header.object().name(), Epoch::decode);
                });
        return Fibers.call(loop, this::findLatestPoint);
      }
    }

    private RestorePoint findLatestPoint() {
      try {
        return new StoredHistory(bucket.target())
            .at(bucket.layout().clusterId(), Instant.MAX)
            .orElseThrow(() -> new Unrestorable("it has no checkpoint."));
      } catch (KeystoneException | FormatException e) {
        throw new Unrestorable(e.getMessage() + ".");
      }
    }

    private void lookFor(RestorePoint point, Map<String, Long> held) throws IOException {
      Map<String, Long> paged = new TreeMap<>(point.checkpoint().objectSizes());
      for (String name : importedBy(point)) {
        paged.put(
            name,
            held.containsKey(name)
                ? held.get(name)
                : Copies.find(bucket.source(), name)
                    .orElseThrow(() -> lackedByBoth(name))
                    .sizeBytes());
      }
      ofLatest.addAll(paged.keySet());
      point.files().forEach(file -> ofLatest.add(file.name()));
      for (Map.Entry<String, Long> object : paged.entrySet()) {
        if (!object.getValue().equals(held.put(object.getKey(), object.getValue()))) {
          readPaged(object.getKey(), object.getValue());
        }
      }
      for (ChangeFileRef file : point.files()) {
        if (held.getOrDefault(file.name(), 0L) != file.sizeBytes()) {
          readChanges(file);
        }
      }
    }

    /** The objects of the imports on the way to a point, whose plans have no mark. */
    private List<String> importedBy(RestorePoint point) {
      return bucket.plans().stream()
          .filter(plan ->
              plan.through() > point.checkpoint().version() && plan.through() <= point.version())
          .flatMap(plan -> bucket.read(plan).stream())
          .filter(plan -> plan.office() == 0)
          .flatMap(plan -> plan.objects().stream())
          .toList();
    }

    /** Goes on through the checkpoints' objects, and then the epochs that there were at first. */
    private void readBack() throws IOException {
      long endNanos = loop.nowNanos() + READING_A_ROUND.toNanos();
      NavigableMap<String, Long> objects = new TreeMap<>();
      descriptions.forEach(each -> objects.putAll(each.objectSizes()));
      for (Map.Entry<String, Long> object : objects.tailMap(readThrough, false).entrySet()) {
        readPaged(object.getKey(), object.getValue());
        readThrough = object.getKey();
        if (loop.nowNanos() - endNanos > 0) {
          return;
        }
      }
      lastToRead = lastToRead > 0 ? lastToRead : state.archive().frontier();
      for (Entry header : headers()) {
        if (header.through() > readVersion && header.after() < lastToRead) {
          readEpoch(header.object().name());
          readVersion = header.through();
          if (loop.nowNanos() - endNanos > 0) {
            return;
          }
        }
      }
      readThrough = "";
      readVersion = 0;
      lastToRead = 0;
      readingDueNanos = loop.nowNanos() + READING_PERIOD.toNanos();
    }

    private void readEpoch(String header) throws IOException {
      Epoch epoch = mending.decoded(header, Epoch::decode).orElse(null);
      if (epoch == null) {
        giveUp(header);
        return;
      }
      for (ChangeFileRef file : epoch.filesWithin(start, epoch.through())) {
        readChanges(file);
      }
    }

    private void readChanges(ChangeFileRef file) throws IOException {
      Map<String, Long> attached = mending.changes(file).orElse(null);
      if (attached == null) {
        giveUp(file.name());
        return;
      }
      for (Map.Entry<String, Long> object : attached.entrySet()) {
        readPaged(object.getKey(), object.getValue());
      }
    }

    private void readPaged(String name, long sizeBytes) throws IOException {
      if (!mending.paged(name, sizeBytes)) {
        giveUp(name);
      }
    }

    private void giveUp(String name) {
      if (ofLatest.contains(name)) {
        throw lackedByBoth(name);
      }
      progress.note("Neither bucket has a sound " + name + ", so some times cannot be restored.");
    }

    private static Unrestorable lackedByBoth(String name) {
      return new Unrestorable("neither bucket has a sound " + name + ".");
    }
  }
}
