package keystone.proxy.feed;

import java.util.Comparator;
import java.util.PriorityQueue;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogUpdate;
import keystone.model.catalog.CutoffLog;
import keystone.model.catalog.Expiry;
import keystone.model.io.Level;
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
  private final Cursor start;
  private final ShardRange shard;
  private final boolean mayHideKeys;
  private final PriorityQueue<FeedRecord> expiries =
      new PriorityQueue<>(Comparator.comparing(FeedRecord::key));
  private HistoryReply directory;
  private @Nullable EpochMerge merge;
  private @Nullable FeedRecord merged;

  // Those of the epoch that is being merged.
  private CutoffLog cutoffs = CutoffLog.EMPTY;
  private int level = Level.NEWEST;
  private Anchor anchor = Anchor.NONE;

  /** The versions being merged are those after the one, and through the other. */
  private long after;

  private long through;

  FeedRecords(FeedAccess access, Cursor start, ShardRange shard, boolean mayHideKeys) {
    this.access = access;
    memory = new FeedMemory(access);
    this.start = start;
    this.shard = shard;
    this.mayHideKeys = mayHideKeys;
    through = start.key().passedVersion();
    directory = access.lookFrom(through);
    access.requireInHistory(start, directory);
    access.requireNotPastCheckpoint(start);
    archive = new ArchiveReader(access.links(), access.lifeline(), () -> access.lookFrom(after));
  }

  /** Null at the end of the read (D5). */
  @Nullable FeedRecord next() {
    FeedRecord record = nextArchived();
    return record == null || record.key().version() > access.version() ? null : record;
  }

  /** Null once it has passed the transaction's version, and all that was archived by then. */
  private @Nullable FeedRecord nextArchived() {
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

  /** A type's cutoffs as the feed has told them, at the place of the latest record (D8). */
  @Nullable Expiry expiryAt(FeedKey key, int type) {
    return cutoffs.at(key.version(), type);
  }

  /** For the cursors of the latest record's epoch. */
  Anchor anchor() {
    return anchor;
  }

  /** Whether a proxy of release 0.3.0, which opens no sealed cursor, may read the latest record. */
  boolean isOfFirstLevel() {
    return !Level.SECOND.isIn(level);
  }

  /** Whether the latest record's epoch is read whole, for the reader to pick its shard (D13). */
  boolean isOfAllPartitions() {
    return mayHideKeys && Level.THIRD.isIn(level);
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
    level = epoch.level();
    anchor = Anchor.InEpoch.of(epoch);
    if (start.key().version() > after
        && start.anchor() instanceof Anchor.InEpoch own
        && !own.equals(anchor)) {
      throw Cursor.ofOtherHistory();
    }
    if (start.key().version() > after && !isOfFirstLevel() && !start.isSealed()) {
      throw Cursor.unknown();
    }
    if (start.key().version() > after && start.anchor() instanceof Anchor.None) {
      requireEventIn(epoch);
    }
    ShardRange read = isOfAllPartitions() ? shard.whole() : shard;
    FeedRange wanted = new FeedRange(start.key(), read.first(), read.last());
    merge = mergeOf(epoch, wanted);
    // A header of release 0.3.0 has only its catalog's sample.
    cutoffs =
        epoch.catalog() instanceof CatalogUpdate.Whole(Catalog sample)
            ? epoch.cutoffs().since(epoch.after(), sample)
            : epoch.cutoffs();
    for (CutoffLog.Move move : cutoffs.moves()) {
      FeedRecord expiry =
          FeedRecord.of(
              FeedKey.ofExpiry(move.version(), move.expiry().type(), level),
              wanted.firstPartition(),
              move.expiry()::write);
      if (move.version() > after && wanted.includes(expiry)) {
        expiries.add(expiry);
      }
    }
  }

  /** All that ties an event's cursor of release 0.4.0 to a history is that event's record (D3). */
  private void requireEventIn(Epoch epoch) {
    FeedKey key = start.key();
    if (key.kind() == FeedKey.Kind.EXPIRY) {
      return;
    }
    FeedKey before = new FeedKey(key.version(), key.transaction(), key.kind(), key.order() - 1);
    ShardRange all = shard.whole();
    EpochMerge records = mergeOf(epoch, new FeedRange(before, all.first(), all.last()));
    FeedRecord found = memory.nextOf(records);
    if (found != null && found.key().isBefore(key)) {
      // That was its transaction's origin.
      found = memory.nextOf(records);
    }
    if (found == null || !found.key().equals(key)) {
      throw Cursor.ofOtherHistory();
    }
  }

  private EpochMerge mergeOf(Epoch epoch, FeedRange wanted) {
    return new EpochMerge(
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
  }
}
