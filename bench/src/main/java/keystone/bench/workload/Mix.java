package keystone.bench.workload;

import java.util.Set;

/**
 * How much of each stream goes with the traversals.
 *
 * @param writesPerTraversal 0.75 in the standard workloads
 * @param coldPerTraversal the size of the cold stream, which only graphs with locality have
 * @param operations the operations to send; draws of any other are left out
 * @param uniformStarts whether traversals start at any active account alike, and not by Zipf's law
 */
public record Mix(
    double writesPerTraversal,
    double coldPerTraversal,
    Set<Operation> operations,
    boolean uniformStarts) {
  public static final Mix STANDARD = new Mix(0.75, 0.01, Set.copyOf(Operation.ALL));

  public Mix {
    if (!(writesPerTraversal >= 0 && coldPerTraversal >= 0)) {
      throw new IllegalArgumentException("a stream's share must not be negative");
    }
  }

  public Mix(double writesPerTraversal, double coldPerTraversal, Set<Operation> operations) {
    this(writesPerTraversal, coldPerTraversal, operations, false);
  }

  public Mix withCold(double perTraversal) {
    return new Mix(writesPerTraversal, perTraversal, operations, uniformStarts);
  }
}
