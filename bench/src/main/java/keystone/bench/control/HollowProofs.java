package keystone.bench.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import keystone.directory.client.NewestReport;
import keystone.directory.client.NodeAgent;
import keystone.runtime.Loop;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.BarrierOrder;
import keystone.wire.directory.BarrierReply;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.BucketReport;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NewObject;
import org.jspecify.annotations.Nullable;

/**
 * Says to the leader what a node's proofs of the bucket would (B8, B12), with no bucket behind
 * them. Call it on the node's loop only.
 */
final class HollowProofs {
  /** A barrier's upload, and the reads after it. */
  private static final long WRITE_NANOS = MILLISECONDS.toNanos(100);

  /** Half of a real node's lease. */
  private static final long NEWS_NANOS = SECONDS.toNanos(5);

  /** A real node names its last upload, and its newest by version and by time. */
  private static final int NEWEST_OBJECTS = 3;

  private final Loop loop;
  private final NodeAgent agent;
  private final List<Chain> chains;
  private final NewestReport report = new NewestReport();

  HollowProofs(Loop loop, NodeAgent agent, int endpoints) {
    this.loop = loop;
    this.agent = agent;
    chains = IntStream.range(0, endpoints).mapToObj(Chain::new).toList();
  }

  BucketReport report() {
    ClusterImage image = agent.image();
    if (agent.incarnation() == 0 || image.partitionCount() == 0) {
      return BucketReport.NONE;
    }
    NewestReport.Unheard unheard = report.toSend(agent.endpointNews().heardRevision());
    boolean renews = image.placement(0).targets().contains(agent.node());
    return new BucketReport(
        BucketReport.Usability.USABLE,
        List.of(),
        unheard.objects(),
        unheard.revision(),
        agent.endpointNews().toAsk(chains.size(), renews ? NodeAgent.HEARTBEAT_NANOS : NEWS_NANOS));
  }

  /** Asks for a barrier, and reports the object once that is logged. */
  void uploaded(int partition, long version) {
    Chain chain = chains.get(loop.random().nextInt(chains.size()));
    String name =
        new BucketLayout(agent.image().clusterId(), 0)
            .jobPrefix(partition, 1, version, loop.random().nextLong());
    chain.waiting.add(
        new NewObject(
            chain.endpoint,
            partition,
            name,
            agent.incarnation(),
            version,
            loop.epochMillis(),
            false));
    chain.ticket++;
    chain.ask();
  }

  void heard(BarrierReply reply) {
    chains.stream().filter(chain -> chain.asker == reply.asker()).forEach(at -> at.heard(reply));
  }

  private final class Chain {
    final int endpoint;
    final long asker = loop.random().nextLong();
    final ArrayDeque<NewObject> waiting = new ArrayDeque<>();
    final ArrayDeque<NewObject> newest = new ArrayDeque<>();
    long ticket;
    long asked;
    @Nullable BarrierOrder obeyed;
    BarrierRequest.@Nullable Written written;

    Chain(int endpoint) {
      this.endpoint = endpoint;
    }

    void ask() {
      if (waiting.isEmpty()) {
        return;
      }
      agent.askForBarrier(
          new BarrierRequest(agent.image().clusterId(), asker, endpoint, ticket, written));
      long number = ++asked;
      loop.schedule(
          BarrierOrder.PATIENCE_NANOS,
          () -> {
            if (number == asked) {
              ask();
            }
          });
    }

    void heard(BarrierReply reply) {
      while (waiting.size() > ticket - reply.servedTicket()) {
        newest.add(waiting.remove());
        if (newest.size() > NEWEST_OBJECTS) {
          newest.remove();
        }
        report.set(endpoint, List.copyOf(newest));
      }
      BarrierOrder order = reply.order();
      if (order != null && !order.equals(obeyed)) {
        obeyed = order;
        loop.schedule(
            WRITE_NANOS,
            () -> {
              written = new BarrierRequest.Written(order.id(), loop.random().nextLong());
              ask();
            });
      }
    }
  }
}
