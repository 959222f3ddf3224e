package keystone.verify.load;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import keystone.verify.record.Claim;
import keystone.verify.record.Gauges;
import keystone.verify.record.Layout;
import keystone.verify.record.Operation;
import keystone.verify.record.Operation.Audit;

/**
 * Draws the operations on gauges, the claims, the leases, the long reads and the copies. Any thread
 * may call.
 */
final class Auditor {
  private static final int BANKS_IN_A_READING = 8;
  private static final int OLD_GROUPS = 50;

  private final SplittableRandom random;
  private final Generator generator;
  private long claims;
  private int leases;

  Auditor(long seed, Generator generator) {
    this.random = new SplittableRandom(~seed);
    this.generator = generator;
  }

  /** Turns are skewed, so that some banks change at every read and some rest between flushes. */
  synchronized Operation nextOnGauges() {
    if (random.nextInt(4) == 0) {
      return new Operation.Turn((int) (Math.pow(random.nextDouble(), 4) * Gauges.BANKS));
    }
    return new Audit(Audit.Way.AT_ONCE, List.of(), someBanks(), 0);
  }

  /** A cutoff spares the newest hundred or so, which is long enough for some to be flushed. */
  synchronized Operation nextOnLeases() {
    int draw = random.nextInt(100);
    if (draw < 2) {
      return new Operation.Expire(leases - random.nextInt(50, 200));
    }
    return draw < 15 ? new Operation.ListLeases() : new Operation.Lease(leases++);
  }

  synchronized Claim nextClaim() {
    return new Claim(
        claims++, any(Claim.Count.values()), any(Claim.Lock.values()), any(Claim.Order.values()));
  }

  /**
   * Most outlast the ten seconds for which a read holds flushes back, and some a writer's minute.
   */
  synchronized Audit nextLongRead(int mostSeconds) {
    int seconds = Math.min(mostSeconds, random.nextInt(8) == 0 ? 70 : random.nextInt(2, 25));
    List<Integer> groups = generator.activeGroups().subList(0, random.nextInt(2, 20));
    return new Audit(Audit.Way.HELD, groups, someBanks(), seconds);
  }

  /** Covers every gauge, every group that takes writes, and some old ones. */
  synchronized Audit nextCopy(Audit.Way way) {
    IntStream active = generator.activeGroups().stream().mapToInt(group -> group);
    IntStream groups = IntStream.concat(active, random.ints(OLD_GROUPS, 0, generator.groups()));
    List<Integer> banks = IntStream.range(0, Gauges.BANKS).boxed().toList();
    return new Audit(way, groups.distinct().boxed().toList(), banks, 0);
  }

  /** Looks up vertices and edges that a group which takes writes may have tagged. */
  synchronized List<Operation> nextLookups() {
    int tag = Layout.tag(generator.activeGroups().getLast(), 0);
    return List.of(new Operation.Lookup(tag, false, true), new Operation.Lookup(tag, true, true));
  }

  private List<Integer> someBanks() {
    return random.ints(0, Gauges.BANKS).distinct().limit(BANKS_IN_A_READING).boxed().toList();
  }

  private <T> T any(T[] values) {
    return values[random.nextInt(values.length)];
  }
}
