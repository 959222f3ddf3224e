package keystone.proxy.feed;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Cutoffs;
import keystone.model.catalog.TimeProperty;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.Epoch;
import keystone.wire.history.FeedKey;
import keystone.wire.history.FeedRecord;
import keystone.wire.history.HistoryReply;
import org.jspecify.annotations.Nullable;

/** One query's walk through a shard's records, in order. Its methods block the fiber. */
final class FeedRecords implements AutoCloseable {
  private static final long WINDOW_BYTES = 8 << 20;

  private final FeedAccess access;
  private final ArchiveReader archive;
  private final FeedKey start;
  private final int firstPartition;
  private final int lastPartition;
  private final Map<ChangeFileRef, ArchiveReader.Fetch> ahead = new HashMap<>();
  private final PriorityQueue<FeedRecord> expiries =
      new PriorityQueue<>(Comparator.comparing(FeedRecord::key));
  private HistoryReply directory;
  private @Nullable EpochMerge merge;
  private @Nullable FeedRecord merged;
  private long chargedBytes;

  /** The versions being merged are those after the one, and through the other. */
  private long after;

  private long through;

  /** It gives the records after a place, and first the origin of that place's transaction. */
  FeedRecords(FeedAccess access, FeedKey start, int firstPartition, int lastPartition) {
    this.access = access;
    this.start = start;
    this.firstPartition = firstPartition;
    this.lastPartition = lastPartition;
    through = start.passedVersion();
    directory = access.lookFrom(through);
    archive = new ArchiveReader(access.links(), access.lifeline(), () -> access.lookFrom(after));
  }

  /** Null once it has passed the transaction's version, and all that was archived by then (D5). */
  @Nullable FeedRecord next() {
    while (true) {
      access.checkpoint().run();
      if (merged == null && merge != null) {
        merged = merge.next();
        chargeUpTo(merge.heldBytes());
      }
      FeedRecord record = merged;
      if (!expiries.isEmpty()
          && (record == null || expiries.element().key().compareTo(record.key()) < 0)) {
        return expiries.remove();
      }
      merged = null;
      if (record != null || !awaitEpoch()) {
        return record;
      }
      open(archive.epochOf(through + 1, directory.state().archive().latest()));
    }
  }

  @Override
  public void close() {
    access.charge().accept(-chargedBytes);
    chargedBytes = 0;
  }

  private boolean awaitEpoch() {
    after = through;
    long sinceNanos = archive.nowNanos();
    while (directory.state().archive().frontier() <= through) {
      if (through >= access.version() || !directory.archiveLacks(access.version())) {
        return false;
      }
      archive.pause(sinceNanos);
      directory = access.lookFrom(through);
    }
    return true;
  }

  private void open(Epoch epoch) {
    through = epoch.through();
    ahead.clear();
    merge =
        new EpochMerge(
            epoch.files().stream()
                .filter(file ->
                    file.overlaps(after, through)
                        && file.firstPartition() <= lastPartition
                        && file.lastPartition() >= firstPartition)
                .toList(),
            this::read,
            FeedKey.endOf(after),
            this::isWanted,
            WINDOW_BYTES);
    // A catalog always has each type's latest cutoffs, which take in any that it has forgotten.
    for (TimeProperty time :
        Objects.requireNonNullElse(epoch.catalog(), Catalog.EMPTY).timeProperties()) {
      for (Cutoffs.Step step : time.cutoffs().steps()) {
        FeedRecord expiry =
            FeedRecord.of(
                FeedKey.ofExpiry(step.version(), time.type()),
                firstPartition,
                step.expiry()::write);
        if (step.version() > after && isWanted(expiry)) {
          expiries.add(expiry);
        }
      }
    }
  }

  private boolean isWanted(FeedRecord record) {
    return record.partition() >= firstPartition
        && record.partition() <= lastPartition
        && (record.key().compareTo(start) > 0 || record.key().equals(start.origin()));
  }

  private void read(ChangeFileRef file, List<ChangeFileRef> next, Consumer<FeedRecord> sink) {
    ArchiveReader.Fetch fetch = prefetch(file);
    for (int at = 0; at < next.size() && ArchiveReader.hasRoomBeside(ahead.values()); at++) {
      prefetch(next.get(at));
    }
    ahead.remove(file);
    chargeUpTo(requireNonNull(merge).heldBytes() + file.sizeBytes());
    ChangeFile.readFeed(
        file,
        archive.finish(fetch),
        record -> {
          access.checkpoint().run();
          sink.accept(record);
        });
  }

  private ArchiveReader.Fetch prefetch(ChangeFileRef file) {
    return ahead.computeIfAbsent(file, _ -> archive.start(file.name(), file.sizeBytes()));
  }

  private void chargeUpTo(long bytes) {
    if (bytes > chargedBytes) {
      access.charge().accept(bytes - chargedBytes);
      chargedBytes = bytes;
    }
  }
}
