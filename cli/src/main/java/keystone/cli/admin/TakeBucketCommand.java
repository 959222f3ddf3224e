package keystone.cli.admin;

import java.util.concurrent.Callable;
import keystone.blob.BlobStore;
import keystone.blob.CommandBlobs;
import keystone.cli.local.ClusterTarget;
import keystone.cli.role.BlobOptions;
import keystone.directory.client.AdminClient;
import keystone.node.replica.NodeSettings;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a {@link HandOver}. */
@Command(
    name = "take-bucket",
    description = {
      "Hand the bucket over to this cluster, which was started from copies of another's disks or has moved.",
      "The other cluster stops, and what it wrote since the copies were made is lost."
    })
final class TakeBucketCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterTarget target;
  @Mixin private BlobOptions blob;

  // Recovers from the loss of the bucket's marker; there is nothing to measure. Off because it
  // takes any bucket, even a mistyped one. Use it only when the marker is lost and the bucket is
  // surely this cluster's. See journal/bucket-claim.md.
  @Option(
      names = "--unmarked",
      description = "Take the bucket even if it lacks this cluster's marker.")
  private boolean unmarked;

  @Override
  public Integer call() {
    try (NettyLoop loop = new NettyLoop("admin");
        BlobStore blobs = CommandBlobs.forUploading(blob.settings(target.blobEndpoints()))) {
      AdminClient admin = new AdminClient(loop, new NettyNetwork(loop), target.directory());
      new HandOver(admin, blobs).run(unmarked, NodeSettings.withMemory(0).bucketLease());
    }
    spec.commandLine()
        .getOut()
        .println(
            "The bucket is this cluster's. 'keystone status' will show any object that it lacks.");
    return 0;
  }
}
