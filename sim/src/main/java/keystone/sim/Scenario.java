package keystone.sim;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import keystone.sim.fault.Fault;

/**
 * The shape of one run, drawn from its seed.
 *
 * @param zones how many the members and storage nodes are dealt into, or 0
 * @param cold whether nodes have so little memory that reads go to the blob store
 */
public record Scenario(
    int storageNodes, int zones, int partitions, int proxies, boolean cold, List<Fault> faults) {
  /** One seed in this many is of a wide cluster, which takes several times as long. */
  private static final int SEEDS_PER_WIDE_ONE = 10;

  private static final int ZONES = 3;

  static Scenario draw(RandomGenerator random) {
    double share = random.nextDouble(0.15, 0.8);
    boolean wide = random.nextInt(SEEDS_PER_WIDE_ONE) == 0;
    return new Scenario(
        wide ? random.nextInt(24, 31) : random.nextInt(3, 6),
        wide || random.nextInt(3) == 0 ? ZONES : 0,
        wide ? random.nextInt(16, 33) : random.nextInt(1, 7),
        random.nextInt(1, 4),
        random.nextInt(3) == 0,
        Stream.of(Fault.values()).filter(_ -> random.nextDouble() < share).toList());
  }

  /** The zone of the member or storage node with this number. */
  public String zoneOf(int number) {
    return zones == 0 ? "" : "zone-" + number % zones;
  }
}
