package keystone.sim.check;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serializable transactions, those that only read included, have no cycle of dependencies (W50).
 * One comes after each duty that it has listed, and before each that it would have listed.
 */
public final class SerialOrder {
  /** A transaction. */
  public sealed interface Step {
    /** Whether it must come after that duty, if it has read the duty's rota at all. */
    boolean hasSeen(Duty duty);

    boolean hasReadRotaOf(Duty duty);
  }

  /** A transaction that has listed one rota, and added itself to one. */
  public record Duty(long id, long rota, long listed, List<?> saw) implements Step {
    public static Duty of(@Nullable Object[] row) {
      return new Duty(
          (Long) requireNonNull(row[0]),
          (Long) requireNonNull(row[1]),
          (Long) requireNonNull(row[2]),
          List.copyOf((List<?>) requireNonNull(row[3])));
    }

    @Override
    public boolean hasSeen(Duty duty) {
      return saw.contains(duty.id);
    }

    @Override
    public boolean hasReadRotaOf(Duty duty) {
      return duty.id != id && duty.rota == listed;
    }
  }

  private record Snapshot(Set<Duty> duties) implements Step {
    @Override
    public boolean hasSeen(Duty duty) {
      return duties.contains(duty);
    }

    @Override
    public boolean hasReadRotaOf(Duty duty) {
      return true;
    }
  }

  private final Set<Step> steps = new LinkedHashSet<>();

  /** Takes a transaction that has read all rotas, and throws if there is now a cycle. */
  public void addSnapshot(List<Duty> seen) {
    steps.addAll(seen);
    if (!steps.add(new Snapshot(new HashSet<>(seen)))) {
      return;
    }
    Set<Step> left = new LinkedHashSet<>(steps);
    while (left.removeAll(left.stream().filter(step -> mayBeFirst(step, left)).toList())) {
      // What never gets its turn is in a cycle, or behind one.
    }
    if (!left.isEmpty()) {
      throw new AssertionError(
          "no serial order has room for " + left.stream().filter(Duty.class::isInstance).toList());
    }
  }

  private static boolean mayBeFirst(Step step, Set<Step> left) {
    return left.stream()
        .noneMatch(other ->
            (other instanceof Duty duty && step.hasReadRotaOf(duty) && step.hasSeen(duty))
                || (step instanceof Duty own && other.hasReadRotaOf(own) && !other.hasSeen(own)));
  }
}
