package keystone.proxy.feed;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.graph.ChangeFeed;

/** The places from one to another, among as many as there are partitions. */
record ShardRange(int first, int last, int partitionCount) {
  static ShardRange of(ChangeFeed.Shard shard, int partitions) {
    if (shard.number() < 0 || shard.number() >= shard.count() || shard.count() > partitions) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "There can be from 1 to %d shards, which are numbered from 0".formatted(partitions));
    }
    return new ShardRange(
        (int) (shard.number() * partitions / shard.count()),
        (int) ((shard.number() + 1) * partitions / shard.count()) - 1,
        partitions);
  }

  ShardRange whole() {
    return new ShardRange(0, partitionCount - 1, partitionCount);
  }

  boolean isWhole() {
    return last - first + 1 == partitionCount;
  }

  boolean has(int place) {
    return place >= first && place <= last;
  }
}
