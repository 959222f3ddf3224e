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
  private final FeedAccess access;
  private final ArchiveReader archive;
  private final FeedMemory memory;
  private final FeedRange wanted;
  private final PriorityQueue<FeedRecord> expiries =
      new PriorityQueue<>(Comparator.comparing(FeedRecord::key));
  private HistoryReply directory;
  private @Nullable EpochMerge merge;
  private @Nullable FeedRecord merged;

  /** The versions being merged are those after the one, and through the other. */
  private long after;

  private long through;

  FeedRecords(FeedAccess access, FeedKey start, int firstPartition, int lastPartition) {
    this.access = access;
    memory = new FeedMemory(access);
    wanted = new FeedRange(start, firstPartition, lastPartition);
    through = start.passedVersion();
    directory = access.lookFrom(through);
    archive = new ArchiveReader(access.links(), access.lifeline(), () -> access.lookFrom(after));
  }

  /** Null once it has passed the transaction's version, and all that was archived by then (D5). */
  @Nullable FeedRecord next() {
    while (true) {
      access.checkpoint().run();
      if (merged == null && merge != null) {
        merged = memory.nextOf(merge);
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
    memory.close();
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
    merge =
        new EpochMerge(
            epoch.files().stream()
                .filter(file -> file.overlaps(after, through) && wanted.sharesAPartitionWith(file))
                .map(file -> file.within(after, through))
                .toList(),
            archive,
            wanted,
            memory.windowBytes(),
            bytes -> {
              access.checkpoint().run();
              memory.hold(bytes);
            });
    // A catalog always has each type's latest cutoffs, which take in any that it has forgotten.
    for (TimeProperty time :
        Objects.requireNonNullElse(epoch.catalog(), Catalog.EMPTY).timeProperties()) {
      for (Cutoffs.Step step : time.cutoffs().steps()) {
        FeedRecord expiry =
            FeedRecord.of(
                FeedKey.ofExpiry(step.version(), time.type()),
                wanted.firstPartition(),
                step.expiry()::write);
        if (step.version() > after && wanted.includes(expiry)) {
          expiries.add(expiry);
        }
      }
    }
  }
}
