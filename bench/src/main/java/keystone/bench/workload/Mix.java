package keystone.bench.workload;

import java.util.Set;

/**
 * How much of each stream goes with the traversals.
 *
 * @param writesPerTraversal 0.75 in the standard workloads
 * @param coldPerTraversal the size of the cold stream, which needs locality or a hot set
 * @param operations the operations to send; draws of any other are left out
 */
public record Mix(
    double writesPerTraversal, double coldPerTraversal, Set<Operation> operations, Starts starts) {
  public static final Mix STANDARD = new Mix(0.75, 0.01, Set.copyOf(Operation.ALL));

  public Mix {
    if (!(writesPerTraversal >= 0 && coldPerTraversal >= 0)) {
      throw new IllegalArgumentException("a stream's share must not be negative");
    }
  }

  public Mix(double writesPerTraversal, double coldPerTraversal, Set<Operation> operations) {
    this(writesPerTraversal, coldPerTraversal, operations, Starts.ZIPF);
  }

  public Mix withCold(double perTraversal) {
    return new Mix(writesPerTraversal, perTraversal, operations, starts);
  }

  public Mix withStarts(Starts others) {
    return new Mix(writesPerTraversal, coldPerTraversal, operations, others);
  }

  /** Whether some accounts are cold, on a graph with or without locality. */
  boolean hasColdStream(boolean locality) {
    return locality || starts instanceof Starts.HotSet;
  }
}
