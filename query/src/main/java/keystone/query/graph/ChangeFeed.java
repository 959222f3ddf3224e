package keystone.query.graph;

import java.util.stream.Stream;
import keystone.model.catalog.Feed;

/** Every change of the graph since the feed was turned on, as far as the user may see it. */
public interface ChangeFeed {
  /** One of so many equal ranges of the partitions. */
  record Shard(long number, long count) {
    public static final Shard WHOLE = new Shard(0, 1);
  }

  /** It takes effect with the commit. */
  void setMode(Feed.Mode mode);

  /** The cursor of the version that the transaction reads. */
  String current();

  String earliest();

  /**
   * The events after a cursor, in commit order. They reach at least to {@link #current}, and are
   * read as they are asked for.
   */
  Stream<ChangeEvent> after(String cursor, Shard shard);
}
