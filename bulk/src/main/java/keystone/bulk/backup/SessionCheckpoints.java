package keystone.bulk.backup;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import keystone.bulk.BulkException;
import keystone.bulk.cluster.ClusterSession;
import keystone.directory.client.HistoryClient;
import keystone.proxy.system.Administration;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Mark;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;

/** Asks a running cluster what a {@link BucketBackup} needs. Its methods block. */
record SessionCheckpoints(ClusterSession session) implements BucketBackup.Cluster {
  @Override
  public Mark mark() {
    return session.mark();
  }

  @Override
  public boolean includes(Mark mark) {
    return session.includes(mark);
  }

  @Override
  public int level() {
    return session.level();
  }

  @Override
  public List<Checkpoint> checkpoints() {
    return ask(HistoryClient::look, _ -> true).listed();
  }

  @Override
  public Optional<Checkpoint> take(String name) {
    long keepSeconds =
        ask(HistoryClient::look, state -> state.maxKeepSeconds() > 0).maxKeepSeconds();
    ask(history -> history.apply(new HistoryCommand.Take(name, keepSeconds)), _ -> true);
    return ask(
            HistoryClient::look, state -> state.named(name).map(Checkpoint::isReady).orElse(true))
        .named(name);
  }

  @Override
  public void drop(long version, String name) {
    ask(history -> history.apply(new HistoryCommand.Drop(version, name)), _ -> true);
  }

  private HistoryState ask(
      Function<HistoryClient, CompletableFuture<HistoryReply>> call, Predicate<HistoryState> done) {
    return session
        .call(cluster ->
            HistoryClient.repeat(
                () -> call.apply(session.history()),
                reply -> done.test(reply.state()),
                () -> requireAllUp(cluster)))
        .state();
  }

  private static void requireAllUp(Administration cluster) {
    cluster.catalog();
    ClusterImage image = cluster.image();
    if (image.placements().stream().anyMatch(placement -> image.liveCopies(placement) == 0)) {
      throw new BulkException("a partition is down. 'keystone status' shows which.");
    }
  }
}
