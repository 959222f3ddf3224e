package keystone.sim.latency;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.sim.fault.Slowness;
import keystone.simkit.SimNetwork;
import keystone.simkit.Simulation;

/** What befalls a storage node, several of them or the directory's leader in a timed run. */
public enum Trouble {
  NONE,
  LATE,
  LOSSY,
  SLOW_DISK,
  STUTTER,
  PAUSE,
  POWER_LOSS,
  RESTART,
  ZONE_CUT,
  /** One proxy cannot reach it, while every other process can. */
  PROXY_CUT,
  /** It cannot reach the other nodes of its zone. */
  NEIGHBOURS_CUT,
  /** It and a node of another zone. */
  TWO_STUTTER,
  TWO_PAUSE,
  LEADER_LATE,
  LEADER_PAUSE,
  LEADER_RESTART,
  ALL_LATE,
  ALL_DISKS_SLOW;

  /** Begins it, and returns what ends it. */
  public Runnable begin(Simulation simulation, SimCluster cluster, Machine node) {
    SimNetwork network = simulation.network();
    return switch (this) {
      case NONE -> () -> {};
      case LATE -> slow(Slowness.LATE, List.of(node), network);
      case LOSSY -> slow(Slowness.LOSSY, List.of(node), network);
      case SLOW_DISK -> slow(Slowness.SLOW_DISK, List.of(node), network);
      case STUTTER -> slow(Slowness.STUTTER, List.of(node), network);
      case TWO_STUTTER -> STUTTER.beginOnTwo(simulation, cluster, node);
      case TWO_PAUSE -> PAUSE.beginOnTwo(simulation, cluster, node);
      case LEADER_LATE -> LATE.beginOnLeader(simulation, cluster);
      case LEADER_PAUSE -> PAUSE.beginOnLeader(simulation, cluster);
      case LEADER_RESTART -> RESTART.beginOnLeader(simulation, cluster);
      case ALL_LATE -> slow(Slowness.LATE, cluster.storage(), network);
      case ALL_DISKS_SLOW -> slow(Slowness.SLOW_DISK, cluster.storage(), network);
      case PAUSE -> {
        node.pause();
        yield node::resume;
      }
      case POWER_LOSS -> {
        // A machine without power closes no connection.
        cluster.cutOff(List.of(node));
        node.losePower();
        yield () -> {
          network.healCuts();
          node.start();
        };
      }
      case RESTART -> {
        node.kill();
        simulation.schedule(SECONDS.toNanos(1), node::start);
        yield () -> {};
      }
      case PROXY_CUT -> {
        network.cut("proxy-0", node.name());
        network.cut(node.name(), "proxy-0");
        yield network::healCuts;
      }
      case NEIGHBOURS_CUT -> {
        cluster.zoneOf(node).stream()
            .filter(other -> !other.equals(node) && cluster.storage().contains(other))
            .forEach(other -> network.cut(node.name(), other.name()));
        yield network::healCuts;
      }
      case ZONE_CUT -> {
        cluster.cutOff(cluster.zoneOf(node).stream().filter(cluster.storage()::contains).toList());
        yield network::healCuts;
      }
    };
  }

  private Runnable beginOnLeader(Simulation simulation, SimCluster cluster) {
    return begin(simulation, cluster, cluster.membersFromLeader().getFirst());
  }

  private Runnable beginOnTwo(Simulation simulation, SimCluster cluster, Machine node) {
    List<Machine> all = cluster.storage();
    Runnable endFirst = begin(simulation, cluster, node);
    Runnable endSecond = begin(simulation, cluster, all.get((all.indexOf(node) + 1) % all.size()));
    return () -> {
      endFirst.run();
      endSecond.run();
    };
  }

  private static Runnable slow(Slowness slowness, List<Machine> nodes, SimNetwork network) {
    nodes.forEach(node -> slowness.begin(node, network));
    return () -> nodes.forEach(node -> slowness.end(node, network));
  }
}
