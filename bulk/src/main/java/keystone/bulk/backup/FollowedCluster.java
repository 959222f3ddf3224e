package keystone.bulk.backup;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import keystone.blob.BlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.Fibers;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.cluster.CommandLease;
import keystone.directory.client.HistoryClient;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.wire.directory.Mark;
import keystone.wire.history.FollowerReport;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;

/**
 * A cluster, as its follower talks to it. Between a few short sessions it only asks the directory
 * about the history, so the cluster keeps nothing for it and never waits for it. Its methods block,
 * and any thread may call.
 *
 * @param loop that of the client
 */
public record FollowedCluster(Sessions sessions, Loop loop, HistoryClient history) {
  /** Lends a session for one piece of work. */
  public interface Sessions {
    <T> T with(Function<ClusterSession, T> work);
  }

  HistoryReply look() {
    return ask(history::look);
  }

  HistoryReply apply(HistoryCommand command) {
    return ask(() -> history.apply(command));
  }

  /** Ends the directory's record of a copy. A follower that still runs makes it again. */
  public void forget(String bucket) {
    HistoryReply now = look();
    if (now.follower(bucket).isEmpty()) {
      throw new BulkException(
          "the cluster knows of no copy in %s. It knows of %s."
              .formatted(bucket, now.followers().stream().map(FollowerReport::bucket).toList()));
    }
    apply(new HistoryCommand.Unfollow(bucket));
  }

  /** Empty if the cluster's history does not include the earlier one. */
  Optional<Mark> markAfter(Mark earlier) {
    return ask(() -> history.markAfter(earlier));
  }

  /** Throws unless that is the cluster's bucket. */
  void requireOwn(BlobStore bucket) {
    var _ =
        sessions.with(session -> {
          CommandLease.require(session, bucket);
          return true;
        });
  }

  private <T> T ask(Supplier<CompletableFuture<T>> call) {
    return Fibers.call(loop, () -> Fiber.await(call.get()));
  }
}
