package keystone.model.catalog;

import keystone.model.catalog.Retention.Unit;
import org.jspecify.annotations.Nullable;

/**
 * A cutoff for numbers, which decides what unit each of them is taken to be in.
 *
 * @param seconds the time that it stands for, since 1970
 */
public record NumberCutoff(Unit unit, long seconds) {
  private static final Unit[] UNITS = Unit.values();

  /** For a bare number, which is in the coarsest unit whose times it is not far beyond. */
  public static NumberCutoff of(long number) {
    for (Unit unit : UNITS) {
      if (number / Unit.TOWARDS_NEXT <= unit.lastApparent()) {
        return new NumberCutoff(unit, number / unit.of(1));
      }
    }
    throw new AssertionError("no long is far beyond the times in nanoseconds");
  }

  /** Whether it would expire every time in a unit. */
  public boolean isFinerThan(Unit other) {
    return unit.of(1) > other.of(1);
  }

  /**
   * The least number that is taken for a time in a unit. In a coarser one that is before 2001 if
   * the cutoff lies so far back, since a live edge would expire at once.
   */
  public long firstTimeIn(Unit other) {
    return isFinerThan(other) && seconds > 0
        ? Math.min(other.of(seconds), other.firstApparent())
        : other.firstApparent();
  }

  /** The unit of a number that is taken for a time in a coarser one than this, or null. */
  public @Nullable Unit coarserUnitOf(long number) {
    Unit other = unitOf(number);
    return other != null && isFinerThan(other) ? other : null;
  }

  /** The coarsest unit in which a number is taken for a time, or null. */
  public @Nullable Unit unitOf(long number) {
    for (Unit other : UNITS) {
      if (number <= other.lastApparent() && number >= firstTimeIn(other)) {
        return other;
      }
    }
    return null;
  }
}
