package keystone.cli.admin;

import java.io.PrintWriter;
import java.time.Instant;
import java.util.concurrent.Callable;
import keystone.blob.BlobStore;
import keystone.blob.CommandBlobs;
import keystone.bulk.BulkException;
import keystone.bulk.Fibers;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.cluster.CommandLease;
import keystone.cli.CommandFailure;
import keystone.cli.local.ClusterTarget;
import keystone.cli.role.BlobOptions;
import keystone.directory.client.HistoryClient;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.value.ElementIds;
import keystone.node.history.Rebuild;
import keystone.proxy.records.KeyedBuilds;
import keystone.proxy.system.Administration;
import keystone.store.StoreSettings;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a {@link Rebuild}, and says what was lost. */
@Command(
    name = "rebuild",
    description = {
      "Rebuild the partitions that have lost all of their disks, from the bucket's history.",
      "It gives up their last seconds of writes, and says which."
    })
final class RebuildCommand implements Callable<Integer> {
  private static final long MEMORY_BYTES = 16 << 20;

  @Spec private CommandSpec spec;
  @Mixin private ClusterTarget target;

  @Option(names = "--check", description = "Only say what would be lost.")
  private boolean checkOnly;

  @Option(
      names = "--doubtful-edges",
      paramLabel = "keep|drop",
      description =
          "For edges that a later cutoff expires, unless a lost write renewed them: bring them back without a time, or let them expire. If there are any, you must choose.")
  private Rebuild.DoubtfulEdges doubtfulEdges = Rebuild.DoubtfulEdges.ASK;

  @Mixin private BlobOptions blob;

  @Override
  public Integer call() {
    try (NettyLoop loop = new NettyLoop("rebuild");
        BlobStore blobs = CommandBlobs.forCopying(blob.settings(target.blobEndpoints()));
        ClusterSession session = new ClusterSession(target.directory())) {
      CommandLease.require(session, blobs);
      long cluster = session.call(Administration::clusterId);
      NettyNetwork network = new NettyNetwork(loop);
      Rebuild rebuild =
          Fibers.call(
              loop,
              () ->
                  new Rebuild(
                      loop,
                      network,
                      new HistoryClient(loop, network, target.directory(), () -> cluster),
                      blobs,
                      StoreSettings.withMemory(MEMORY_BYTES)));
      Rebuild.Plan plan = Fibers.call(loop, () -> rebuild.planWith(doubtfulEdges)).orElse(null);
      PrintWriter out = spec.commandLine().getOut();
      if (plan == null) {
        out.println("No partition is down.");
        return 0;
      }
      // First, since nothing can tell it again afterwards.
      report(plan, out);
      if (!checkOnly) {
        plan.requireDecided();
        session.run(
            own -> new KeyedBuilds(own, plan.image()).beforeRebuild(plan.manifests().keySet()));
        CommandLease.confirmUploads(session, blobs, plan.objectNames());
        Fibers.call(
            loop,
            () -> {
              rebuild.apply(plan);
              return true;
            });
      }
      out.println(checkOnly ? "Nothing was changed." : "The partitions are rebuilt.");
      return 0;
    } catch (BulkException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
  }

  private static void report(Rebuild.Plan plan, PrintWriter out) {
    Catalog catalog = plan.image().catalog();
    out.printf(
        "Of %d partitions, %s go back to %s (version %d).%n",
        plan.image().partitionCount(),
        plan.manifests().keySet(),
        Instant.ofEpochMilli(plan.point().timeMillis()),
        plan.point().version());
    out.println(
        "They lose what was written after that to their vertices and to the edges between those, and the idempotency keys of writes that no other partition has.");
    out.printf(
        "They keep every edge to another partition, of which %d had changed since.%n",
        plan.mendedEdges());
    out.printf(
        "%d vertices that those edges need come back with only their label and key.%n",
        plan.bareVertices().size());
    for (VertexId vertex : plan.bareVertices()) {
      out.printf(
          "  %s %s%s%n",
          catalog.labels().name(vertex.label()),
          ElementIds.of(vertex),
          plan.keylessVertices().contains(vertex)
              ? " (no key, since its id seems to be generated)"
              : "");
    }
    if (plan.rescaledEdges() + plan.expiredEdges() > 0) {
      out.printf(
          "A cutoff has been set since. %d edges get their times in its unit. %d more have a time before it, and expire unless you pass --doubtful-edges keep.%n",
          plan.rescaledEdges(), plan.expiredEdges());
    }
    if (!plan.timelessEdges().isEmpty()) {
      out.printf(
          "%d edges come back without a time, since a later cutoff would expire them by times that may be out of date. They do not expire until you give them one. They had these:%n",
          plan.timelessEdges().size());
    }
    for (Rebuild.TimelessEdge edge : plan.timelessEdges()) {
      out.printf(
          "  %s from %s to %s: %s%n",
          catalog.types().name(edge.type()),
          ElementIds.of(edge.start()),
          ElementIds.of(edge.end()),
          edge.time());
    }
    if (!catalog.uniques().isEmpty()) {
      out.printf(
          "Constraints are built again, and one that no longer holds is dropped. Afterwards look for %s.%n",
          catalog.declaredUniques().stream().map(Unique::name).toList());
    }
    if (catalog.feed().isOn()) {
      out.println("The change feed starts again, and refuses every earlier cursor.");
    }
    out.flush();
  }
}
