package keystone.bulk.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Urgency;
import keystone.bulk.BulkException;
import keystone.bulk.Fibers;
import keystone.bulk.Progress;
import keystone.model.KeystoneException;
import keystone.model.io.FormatException;
import keystone.runtime.Loop;
import keystone.store.history.RestorePoint;
import keystone.store.history.StoredHistory;
import keystone.store.manifest.BucketLayout;
import keystone.wire.history.ChangeFileRef;

/**
 * Looks at a follower's copy as a restore of its latest point would, and copies again what is
 * missing or damaged (K21). Each round looks for every object, and reads some back. Its methods
 * block.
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
  private String readThrough = "";

  CopyAudit(Loop loop, Progress progress) {
    this.loop = loop;
    this.progress = progress;
    dueNanos = loop.nowNanos() + LEAST_PAUSE.toNanos();
    readingDueNanos = dueNanos;
  }

  /**
   * Makes a round if one is due. It throws if it finds no point, or cannot mend an object, and the
   * next is then due at once.
   */
  void runIfDue(FollowerBucket bucket) {
    long startNanos = loop.nowNanos();
    if (startNanos - dueNanos < 0) {
      return;
    }
    try (Passage passage = new Passage()) {
      new Round(bucket, passage).run();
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
    private final Passage passage;
    private final Map<String, ChangeFileRef> changes = new HashMap<>();

    Round(FollowerBucket bucket, Passage passage) {
      this.bucket = bucket;
      this.passage = passage;
    }

    void run() throws IOException {
      RestorePoint point = Fibers.call(loop, this::latestPoint);
      NavigableMap<String, Long> needed = new TreeMap<>(point.checkpoint().objectSizes());
      for (ChangeFileRef file : point.files()) {
        changes.put(file.name(), file);
        needed.put(file.name(), (long) file.sizeBytes());
      }
      Map<String, Long> held = new HashMap<>();
      for (BlobInfo object : Copies.await(bucket.target().list(""))) {
        held.put(object.name(), object.sizeBytes());
      }
      for (String name : importedBy(point)) {
        needed.put(
            name,
            held.containsKey(name)
                ? held.get(name)
                : Copies.find(bucket.source(), name)
                    .orElseThrow(() -> lackedByBoth(name))
                    .sizeBytes());
      }
      for (Map.Entry<String, Long> object : needed.entrySet()) {
        if (!object.getValue().equals(held.get(object.getKey()))) {
          mend(object.getKey(), object.getValue());
        }
      }
      if (loop.nowNanos() - readingDueNanos >= 0) {
        readBack(needed);
      }
    }

    private RestorePoint latestPoint() {
      try {
        return new StoredHistory(bucket.target())
            .at(bucket.layout().clusterId(), Instant.MAX)
            .orElseThrow(() -> new Unrestorable("it has no checkpoint."));
      } catch (KeystoneException | FormatException e) {
        throw new Unrestorable(e.getMessage() + ".");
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

    private void readBack(NavigableMap<String, Long> needed) throws IOException {
      long endNanos = loop.nowNanos() + READING_A_ROUND.toNanos();
      for (Map.Entry<String, Long> object : needed.tailMap(readThrough, false).entrySet()) {
        if (!isSound(bucket.target(), object.getKey(), object.getValue())) {
          mend(object.getKey(), object.getValue());
        }
        readThrough = object.getKey();
        if (loop.nowNanos() - endNanos > 0) {
          return;
        }
      }
      readThrough = "";
      readingDueNanos = loop.nowNanos() + READING_PERIOD.toNanos();
    }

    private boolean isSound(BlobStore store, String name, long sizeBytes) throws IOException {
      ChangeFileRef file = changes.get(name);
      if (file == null) {
        return passage.isSound(store, name, sizeBytes);
      }
      try {
        var _ = SoundPoints.attachedBy(file, contents(store, file));
        return true;
      } catch (FormatException _) {
        return false;
      }
    }

    private void mend(String name, long sizeBytes) throws IOException {
      if (!Copies.exists(bucket.source(), name, sizeBytes)
          || !isSound(bucket.source(), name, sizeBytes)) {
        throw lackedByBoth(name);
      }
      bucket.requireHeld(Set.of(BucketLayout.clusterOf(name)));
      ChangeFileRef file = changes.get(name);
      if (file == null) {
        passage.copy(bucket.source(), name, sizeBytes, bucket.target(), name);
      } else {
        bucket.put(name, ByteBuffer.wrap(contents(bucket.source(), file)));
      }
      progress.note("Copied " + name + " again, since it was missing or damaged in the copy.");
    }

    private static Unrestorable lackedByBoth(String name) {
      return new Unrestorable("neither bucket has a sound " + name + ".");
    }

    private static byte[] contents(BlobStore store, ChangeFileRef file) {
      return Copies.await(store.get(file.name(), 0, file.sizeBytes(), Urgency.DURABILITY));
    }
  }
}
