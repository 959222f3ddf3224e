package keystone.sim.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.simkit.Simulation;

/**
 * What a shared host does to a healthy virtual machine: it withholds a share of its time, in stalls
 * of which most are short and a few are very long. Their lengths have a Pareto distribution, fitted
 * to the machines of journal/first-paced-wide-run.md.
 */
public record Noise(double stolenShare, long shortestNanos) {
  private static final double SHAPE = 2.3;
  private static final long LONGEST_NANOS = MILLISECONDS.toNanos(400);
  private static final int NODES_PER_CROWDED_ONE = 48;
  private static final Noise CROWDED = new Noise(0.5, MILLISECONDS.toNanos(3));
  private static final Noise STARVED = new Noise(0.8, MILLISECONDS.toNanos(22));

  /**
   * Steals 5 to 12% of every machine's time from now on, and half of a few storage nodes'. The
   * stalls depend on the seed alone, so that two builds can be given the same ones.
   */
  public static void begin(long seed, Simulation simulation, SimCluster cluster) {
    SplittableRandom random = new SplittableRandom(seed);
    for (Machine machine : cluster.machines()) {
      boolean crowded =
          cluster.storage().indexOf(machine) % NODES_PER_CROWDED_ONE == NODES_PER_CROWDED_ONE - 1;
      Noise usual = new Noise(random.nextDouble(0.05, 0.12), MILLISECONDS.toNanos(2));
      (crowded ? CROWDED : usual).runAndStall(machine, simulation, random.split(), Long.MAX_VALUE);
    }
  }

  /**
   * Gives each storage node a spell of stalls, one upon another, about three times a minute. A
   * spell lasts half a second on average, as on the machines of journal/wide-causes.md.
   */
  public static void beginSpells(long seed, Simulation simulation, SimCluster cluster) {
    SplittableRandom random = new SplittableRandom(~seed);
    cluster.storage().forEach(machine -> planSpell(machine, simulation, random.split()));
  }

  private static void planSpell(Machine machine, Simulation simulation, SplittableRandom random) {
    simulation.schedule(
        (long) (random.nextExponential() * 20e9),
        () -> {
          long endNanos = simulation.nowNanos() + (long) (0.25e9 * (1 + random.nextExponential()));
          STARVED.runAndStall(machine, simulation, random.split(), endNanos);
          planSpell(machine, simulation, random);
        });
  }

  private void runAndStall(
      Machine machine, Simulation simulation, RandomGenerator random, long endNanos) {
    double meanStallNanos = shortestNanos * SHAPE / (SHAPE - 1);
    long runNanos = (long) (random.nextExponential() * meanStallNanos * (1 / stolenShare - 1));
    long stallNanos =
        (long)
            Math.min(
                (double) LONGEST_NANOS,
                shortestNanos * StrictMath.exp(random.nextExponential() / SHAPE));
    simulation.schedule(runNanos, () -> machine.setStolen(true));
    simulation.schedule(
        runNanos + stallNanos,
        () -> {
          machine.setStolen(false);
          if (simulation.nowNanos() < endNanos) {
            runAndStall(machine, simulation, random, endNanos);
          }
        });
  }
}
