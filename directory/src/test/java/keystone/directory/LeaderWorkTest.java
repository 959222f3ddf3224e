package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import keystone.directory.client.NodeAgent;
import keystone.directory.client.ProxySession;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.directory.Slowness;
import org.junit.jupiter.api.Test;

/** Every query waits for the leader's loop, whose work must follow changes and not partitions. */
final class LeaderWorkTest {
  @Test
  void itDoesNotGrowWithThePartitions() throws ReflectiveOperationException {
    IntToLongFunction calls =
        (IntToLongFunction)
            new CountingLoader().loadClass(Noise.class.getName()).getConstructor().newInstance();

    long few = calls.applyAsLong(1_024);
    long many = calls.applyAsLong(16_384);

    assertThat(few).isPositive();
    assertThat(many - few).as("calls beyond the %d with few partitions", few).isLessThan(16_384);
  }

  /**
   * Counts the calls on the members' loops, while one node is benched, the others have short
   * lapses, a few primaries resign and a proxy asks for versions.
   */
  public static final class Noise implements IntToLongFunction {
    private static final int NODES = 12;
    private static final int STEP_MILLIS = 25;

    private long calls;

    // Of the simulation's present step, which is one task of one thread.
    private long stepCalls;
    private boolean onMember;
    private boolean planning;

    @Override
    public long applyAsLong(int partitions) {
      CountingLoader.Calls.listener = _ -> {};
      SimulatedCluster cluster =
          new SimulatedCluster(
              1,
              partitions,
              IntStream.range(0, NODES).mapToObj(i -> "z" + i % 3).toArray(String[]::new));
      ProxySession proxy = cluster.startProxy("p0", () -> Long.MAX_VALUE);
      cluster.nodes().forEach(node -> node.joins = false);
      run(cluster, proxy, 0, 40);
      assertThat(cluster.image().node(cluster.id("n0")).isBenched()).isTrue();

      calls = 0;
      CountingLoader.Calls.listener = this::called;
      cluster.simulation.afterEachStep(this::stepped);
      long imageVersion = cluster.image().version();
      run(cluster, proxy, 40, 160);
      assertThat(cluster.image().version()).isGreaterThan(imageVersion);
      return calls;
    }

    private static void run(SimulatedCluster cluster, ProxySession proxy, int from, int to) {
      for (int step = from; step < to; step++) {
        complain(cluster, "n1", "n0");
        complain(cluster, "n2", "n0");
        complain(cluster, "n3", "n" + (1 + step % (NODES - 1)));
        if (step % 20 == 0) {
          Placement placement = cluster.image().placement(step);
          cluster
              .node(cluster.image().node(placement.primary().node()).name())
              .agent
              .send(new PartitionRequest.Resign(placement.partition(), placement.epoch()));
        }
        proxy.nextVersion(_ -> {});
        cluster.runMillis(STEP_MILLIS);
      }
    }

    private static void complain(SimulatedCluster cluster, String witness, String about) {
      NodeAgent agent = cluster.node(witness).agent;
      if (!witness.equals(about)) {
        agent.complain(cluster.image().node(cluster.id(about)), Slowness.LATE);
        agent.beatSoon();
      }
    }

    private void called(String className) {
      stepCalls++;
      onMember |=
          className.startsWith("keystone.directory.leader")
              || className.startsWith("keystone.directory.state");
      planning |= className.equals("keystone.directory.balance.Planner");
    }

    private void stepped() {
      calls += onMember && !planning ? stepCalls : 0;
      stepCalls = 0;
      onMember = false;
      planning = false;
    }
  }
}
