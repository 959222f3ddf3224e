package keystone.cli.bulk;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import keystone.blob.CommandBlobs;
import keystone.blob.s3.S3Settings;
import keystone.bulk.BulkException;
import keystone.bulk.Fibers;
import keystone.bulk.backup.FollowedCluster;
import keystone.bulk.backup.Follower;
import keystone.bulk.cluster.ClusterSession;
import keystone.cli.BadFlags;
import keystone.cli.CommandFailure;
import keystone.cli.local.ClusterTarget;
import keystone.cli.role.BlobOptions;
import keystone.directory.client.HistoryClient;
import keystone.store.manifest.BucketLayout;
import keystone.wire.Address;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a {@link Follower}, or has the cluster forget one's copy. */
@Command(
    name = "follow",
    description =
        "Keep a copy of the history in a second bucket, seconds behind, until this is stopped.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class FollowCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private ClusterTarget cluster;
  @Mixin private TargetFlags target;

  @Option(
      names = "--forget",
      paramLabel = "ADDRESS",
      description =
          "Instead, take the copy that 'status' shows at this address out of the status and of erasure. Nothing is deleted.")
  private @Nullable String forgotten;

  @Mixin private BlobOptions blob;

  private record ShortSessions(List<Address> directory) implements FollowedCluster.Sessions {
    @Override
    public <T> T with(Function<ClusterSession, T> work) {
      try (ClusterSession session = new ClusterSession(directory)) {
        return work.apply(session);
      }
    }
  }

  @Override
  public Integer call() {
    if (forgotten == null ? !target.namesBucket() : target.hasAny()) {
      throw new BadFlags("give either --to-bucket or --to-endpoint, or --forget");
    }
    ShortSessions sessions = new ShortSessions(cluster.directory());
    try (NettyLoop loop = new NettyLoop("follower")) {
      BucketLayout layout = sessions.with(Follower::requireFit);
      HistoryClient history =
          Fibers.call(
              loop,
              () ->
                  new HistoryClient(
                      loop, new NettyNetwork(loop), sessions.directory, layout::clusterId));
      FollowedCluster followed = new FollowedCluster(sessions, loop, history);
      if (forgotten != null) {
        followed.forget(forgotten);
        say("The cluster has forgotten the copy in %s. Erasure no longer reaches it.", forgotten);
      } else {
        follow(followed, layout);
      }
    } catch (BulkException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
    return 0;
  }

  private void follow(FollowedCluster followed, BucketLayout layout) {
    S3Settings own = blob.settings(cluster.blobEndpoints());
    S3Settings other = target.beside(own);
    String address = other.endpoints().getFirst().getRawAuthority() + "/" + other.bucket();
    Follower.Buckets buckets =
        new Follower.Buckets(
            () -> CommandBlobs.forCopying(own), () -> CommandBlobs.forCopying(other), address);
    try (ConsoleProgress progress = new ConsoleProgress(command.commandLine().getErr());
        Follower follower = new Follower(followed, layout, buckets, progress)) {
      follower.start();
      say("Following into %s. 'keystone status' shows how far the copy is.", address);
      follower.run();
    }
  }

  private void say(String sentence, String address) {
    command.commandLine().getOut().println(sentence.replace("%s", address));
    command.commandLine().getOut().flush();
  }
}
