package keystone.sim.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import keystone.model.io.Level;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.simkit.SimDisk;
import keystone.simkit.SimNetwork.Weather;
import keystone.simkit.Simulation;
import keystone.wire.directory.AdminCommand;
import org.jspecify.annotations.Nullable;

/**
 * Brings faults on a cluster, and undoes each after a while. They overlap freely, with one limit
 * that the protocol states: only one storage node at a time may have lost synced data.
 */
public final class Nemesis {
  private final Simulation simulation;
  private final SimCluster cluster;
  private final RandomGenerator random;
  private final List<Fault> faults;
  private final Consumer<String> trace;
  private final long meanGapNanos;
  private @Nullable Machine damaged;
  private int damagedIncarnation;
  private int outstanding;
  private int count;
  private boolean stopped;

  public Nemesis(
      Simulation simulation, SimCluster cluster, List<Fault> faults, Consumer<String> trace) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.random = simulation.random();
    this.faults = faults;
    this.trace = trace;
    this.meanGapNanos = MILLISECONDS.toNanos(random.nextLong(150, 2000));
  }

  public void start() {
    if (!stopped && !faults.isEmpty()) {
      strike(pick(faults));
      simulation.schedule(random.nextLong(2 * meanGapNanos), this::start);
    }
  }

  /** Starts no more faults. Those in force still end at their own times. */
  public void stop() {
    stopped = true;
  }

  public boolean isHealed() {
    return outstanding == 0;
  }

  public int faultCount() {
    return count;
  }

  private void strike(Fault fault) {
    Machine any = pick(cluster.machines());
    Machine node = pick(cluster.storage());
    switch (fault) {
      case KILL -> during(fault, any, any::kill, any::start);
      case STOP -> during(fault, any, any::stop, any::startAfterStop);
      case POWER_LOSS -> during(fault, any, any::losePower, any::start);
      case POWER_LOSS_OF_ALL ->
          cluster.machines().forEach(each -> during(fault, each, each::losePower, each::start));
      case PAUSE -> during(fault, any, any::pause, any::resume);
      case ISOLATE -> cutOff(fault, List.of(any));
      case ZONE_CUT -> cutOff(fault, cluster.zoneOf(node));
      case LEADER_CUT -> cutLeader(fault);
      case UPGRADE -> upgrade(fault);
      case MAINTENANCE ->
          during(
              fault,
              node,
              () ->
                  cluster.order(
                      new AdminCommand.Maintain(node.zone().isEmpty() ? node.name() : node.zone())),
              () -> cluster.order(new AdminCommand.Maintain("")));
      case LATE -> slow(fault, Slowness.LATE, any);
      case LOSSY -> slow(fault, Slowness.LOSSY, any);
      case SLOW_DISK -> slow(fault, Slowness.SLOW_DISK, node);
      case STUTTER -> slow(fault, Slowness.STUTTER, any);
      case ONE_WAY_CUT -> {
        List<Machine> pair = random.nextBoolean() ? List.of(any, node) : List.of(node, any);
        during(
            fault,
            pair,
            () -> cut(pair.getFirst(), pair.getLast()),
            simulation.network()::healCuts);
      }
      case BAD_WEATHER -> {
        Weather weather =
            new Weather(
                random.nextDouble(0.2),
                random.nextDouble(0.2),
                random.nextDouble(0.2),
                spanNanos(),
                MILLISECONDS.toNanos(2));
        during(
            fault,
            weather,
            () -> simulation.network().setWeather(weather),
            () -> simulation.network().setWeather(Weather.CALM));
      }
      case EMPTY_DISK -> damage(fault, node, () -> node.swapDisk(simulation.newDisk()));
      case OLD_DISK -> {
        SimDisk image = node.disk().copy();
        during(
            fault,
            "an image of " + node,
            () -> {},
            () -> damage(fault, node, () -> node.swapDisk(image)));
      }
      case CORRUPT_DISK -> damage(fault, node, () -> corrupt(node));
      case FULL_DISK -> diskTrouble(fault, node, node.disk()::setFull);
      case FAILING_SYNC -> diskTrouble(fault, node, node.disk()::setFailingSyncs);
      case BLOB_ERRORS, BLOB_OUTAGE -> {
        double rate = fault == Fault.BLOB_OUTAGE ? 1 : random.nextDouble(0.5);
        during(
            fault, rate, () -> cluster.setBlobErrorRate(rate), () -> cluster.setBlobErrorRate(0));
      }
      case WRONG_BUCKET ->
          during(
              fault,
              node,
              () -> cluster.restartWithBucket(node, false),
              () -> cluster.restartWithBucket(node, true));
      case MOVES ->
          during(
              fault,
              "half",
              () -> cluster.order(new AdminCommand.Churn(50)),
              () -> cluster.order(new AdminCommand.Churn(0)));
      case DRAIN ->
          during(
              fault,
              node,
              () -> cluster.order(new AdminCommand.Drain(node.name(), true)),
              () -> cluster.order(new AdminCommand.Drain(node.name(), false)));
    }
  }

  private void during(Fault fault, Object target, Runnable begin, Runnable end) {
    trace.accept(fault + " begins: " + target);
    count++;
    outstanding++;
    begin.run();
    simulation.schedule(
        spanNanos(),
        () -> {
          trace.accept(fault + " ends: " + target);
          end.run();
          outstanding--;
        });
  }

  private void damage(Fault fault, Machine node, Runnable harm) {
    if (damaged == null || cluster.isRepairedSince(damaged, damagedIncarnation)) {
      damaged = node;
      damagedIncarnation = cluster.incarnation(node);
      during(fault, node, harm, node::start);
    }
  }

  private static void corrupt(Machine node) {
    node.kill();
    node.disk().corrupt();
  }

  private void diskTrouble(Fault fault, Machine node, Consumer<Boolean> set) {
    during(
        fault,
        node,
        () -> set.accept(true),
        () -> {
          set.accept(false);
          node.start();
        });
  }

  private void slow(Fault fault, Slowness slowness, Machine machine) {
    during(
        fault,
        machine,
        () -> slowness.begin(machine, simulation.network()),
        () -> slowness.end(machine, simulation.network()));
  }

  private void cutOff(Fault fault, List<Machine> group) {
    during(fault, group, () -> cluster.cutOff(group), simulation.network()::healCuts);
  }

  /**
   * The leader loses the other members. One proxy loses some of those too, so that it goes on
   * hearing the old leader while the rest of the cluster follows a new one.
   */
  private void cutLeader(Fault fault) {
    List<Machine> members = cluster.membersFromLeader();
    Machine proxy = pick(cluster.proxies());
    during(
        fault,
        List.of(members.getFirst(), proxy),
        () -> {
          for (Machine follower : members.subList(1, members.size())) {
            cut(members.getFirst(), follower);
            cut(follower, members.getFirst());
            if (random.nextInt(3) > 0) {
              cut(follower, proxy);
            }
          }
        },
        simulation.network()::healCuts);
  }

  /** Each machine gets the new build at a time of its own, and the operator is too hasty. */
  private void upgrade(Fault fault) {
    List<Machine> old = oldMachines();
    if (old.isEmpty()) {
      finalizeAmidRollBack(fault);
    }
    for (Machine machine : old) {
      during(
          fault,
          machine,
          () -> {},
          () -> {
            machine.restartAs(SimCluster.NEW_BUILD);
            cluster.order(new AdminCommand.Finalize(Level.NEWEST));
            if (oldMachines().isEmpty()) {
              during(fault, "the wait to finalize", () -> {}, () -> finalizeAmidRollBack(fault));
            }
          });
    }
  }

  private void finalizeAmidRollBack(Fault fault) {
    Machine any = pick(cluster.machines());
    cluster.order(new AdminCommand.Finalize(Level.NEWEST));
    during(
        fault,
        "the old build on " + any,
        () -> any.restartAs(SimCluster.OLD_BUILD),
        () -> any.restartAs(SimCluster.NEW_BUILD));
  }

  private List<Machine> oldMachines() {
    return cluster.machines().stream()
        .filter(machine -> machine.build().equals(SimCluster.OLD_BUILD))
        .toList();
  }

  private void cut(Machine from, Machine to) {
    simulation.network().cut(from.name(), to.name());
  }

  /** From a millisecond to eight seconds, with each order of magnitude equally likely. */
  private long spanNanos() {
    return (long) (MILLISECONDS.toNanos(1) * StrictMath.pow(8000, random.nextDouble()));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
