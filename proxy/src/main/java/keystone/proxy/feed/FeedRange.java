package keystone.proxy.feed;

import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.FeedKey;
import keystone.wire.history.FeedRecord;

/** A shard's records after a place, with the origin of that place's transaction. */
record FeedRange(FeedKey start, int firstPartition, int lastPartition) {
  boolean includes(FeedRecord record) {
    return record.partition() >= firstPartition
        && record.partition() <= lastPartition
        && (start.isBefore(record.key()) || record.key().equals(start.origin()));
  }

  boolean sharesAPartitionWith(ChangeFileRef file) {
    return file.firstPartition() <= lastPartition && file.lastPartition() >= firstPartition;
  }

  /** Moves a place on past what the range leaves out. */
  FeedKey firstFrom(FeedKey key) {
    return !start.origin().isBefore(key) ? start.origin() : key.isBefore(start) ? start : key;
  }
}
