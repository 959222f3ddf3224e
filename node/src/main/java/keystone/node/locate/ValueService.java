package keystone.node.locate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keystone.directory.client.NodeAgent;
import keystone.model.RedactedFailure;
import keystone.model.catalog.Index;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.runtime.Fiber;
import keystone.store.locate.LocatorSpace;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.wire.Peer;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Placement;
import keystone.wire.locate.ReadValues;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives locators the fingerprints of this node's copies (N3). Call it on the node's loop only. */
public final class ValueService {
  private static final Logger LOG = LoggerFactory.getLogger(ValueService.class);

  private final NodeParts parts;
  private final NodeAgent agent;
  private final LocatorSpace space;

  /** Each locator makes one request at a time, and repeats it while the worker is busy. */
  private final Set<Peer> served = new HashSet<>();

  public ValueService(NodeParts parts, NodeAgent agent) {
    this.parts = parts;
    this.agent = agent;
    space = parts.store().locatorSpace();
  }

  public void serve(Peer from, ReadValues request) {
    ClusterImage image = agent.image();
    Index index = image.catalog().index(request.index());
    // An older image may call a copy in sync that lacks some write of the round's version.
    if (image.version() < request.imageVersion()
        || index == null
        || request.process() != parts.replicas().process()
        || !served.add(from)) {
      return;
    }

    List<@Nullable PartitionView> views = new ArrayList<>();
    for (ReadValues.Target target : request.targets()) {
      Partition data = inSync(image.placement(target.partition()));
      views.add(data == null ? null : data.view());
    }
    IntList led = new IntArrayList();
    IntList backed = new IntArrayList();
    for (Replica replica : parts.replicas().all()) {
      Placement placement = image.placement(replica.partition());
      if (inSync(placement) != null) {
        (placement.primary().node() == agent.node() ? led : backed).add(replica.partition());
      }
    }

    Fiber.submit(
            space.worker(),
            () -> space.values().answer(request, index, views, image.partitionCount()))
        .thenApply(answers ->
            new ReadValues.Reply(request.id(), answers, led.toIntArray(), backed.toIntArray()))
        .whenCompleteAsync(
            (reply, failure) -> {
              served.remove(from);
              if (reply != null) {
                from.send(reply);
              } else {
                LOG.warn(
                    "The values of the index {} could not be read",
                    index.name(),
                    RedactedFailure.of(failure));
              }
            },
            parts.loop());
  }

  private @Nullable Partition inSync(Placement placement) {
    Replica replica = parts.replicas().find(placement.partition());
    return replica == null ? null : replica.inSync(placement, agent);
  }
}
