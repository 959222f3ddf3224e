package keystone.proxy.schema;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Retention;
import keystone.model.catalog.Retention.Unit;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.model.catalog.TimeProperty;
import keystone.query.graph.ExpiryChange;

/**
 * Refuses a retention or a cutoff that does not fit a type's stored times, and so would expire
 * nothing, or far too much.
 */
record ExpiryFit(StoredTimes stored, ExpiryChange change, TimeProperty declared) {
  /** Halfway, on a scale of powers, from the last time in one unit to the first in the next. */
  private static final int TOWARDS_NEXT_UNIT = 16;

  /** Takes the retention, and the most that its first move may expire. */
  void requireFit(Retention retention, Expiry atMost) {
    List<Object> sample = stored.sample();
    if (!retention.rules().allowsOtherTimes()) {
      requireNoMisfit(retention, sample);
    }
    if (!sample.isEmpty() && !stored.hasTimeThatOutlasts(atMost)) {
      throw refusal(
          "That would expire every edge of '%s' at once. Check the unit, or call keystone.expireBefore first if that is meant"
              .formatted(change.type()));
    }
  }

  /** A cutoff is raised every few seconds, so only the first and a leap read any edges. */
  void requireFit(TimeKind kind, TimePoint cutoff) {
    Expiry current = declared.cutoffs().current();
    TimePoint last =
        current == null
            ? TimePoint.NEVER
            : current.cutoff(kind.isNumber() ? TimeKind.INTEGER : TimeKind.DATETIME);
    boolean first = last.equals(TimePoint.NEVER);
    boolean leaps =
        kind.isNumber()
            && cutoff.whole() >= Unit.SECONDS.firstApparent()
            && cutoff.whole() / TOWARDS_NEXT_UNIT > last.whole();
    List<Object> sample = first || leaps ? stored.sample() : List.of();
    if (first) {
      requireTimeLike(kind, sample);
    }
    if (kind.isNumber()) {
      requireSameUnit(cutoff.whole(), numbersIn(sample));
    }
  }

  private void requireNoMisfit(Retention retention, List<Object> sample) {
    String otherwise = "If that is meant, set the retention with allowOtherTimes";
    if (sample.isEmpty() && seemsMisspelt()) {
      throw refusal(noEdgeHas("the property") + otherwise);
    }
    Stream<Object> times = sample.stream();
    if (sample.size() >= StoredTimes.SAMPLE_SIZE && !numbersIn(sample).isEmpty()) {
      times = Stream.concat(times, numbersInOtherUnits(retention.unit()));
    }
    times.forEach(time -> {
      String misfit = retention.misfit(time);
      if (misfit != null) {
        throw refusal(
            "An edge of '%s' has a time in '%s' that %s. %s"
                .formatted(change.type(), change.property(), misfit, otherwise));
      }
    });
  }

  /** These are sought beyond the sample, since an edge in a coarser unit would be lost. */
  private Stream<Object> numbersInOtherUnits(Unit unit) {
    return Arrays.stream(Unit.values())
        .filter(other -> other != unit)
        .flatMap(other -> stored.oneBetween(other.firstApparent(), other.lastApparent()));
  }

  private void requireTimeLike(TimeKind kind, List<Object> sample) {
    boolean fits =
        sample.isEmpty()
            ? !seemsMisspelt()
            : sample.stream()
                    .map(TimeKind::of)
                    .anyMatch(other -> other != null && other.isNumber() == kind.isNumber())
                || stored.hasTimeLike(kind);
    if (!fits) {
      throw refusal(
          noEdgeHas(kind.isNumber() ? "a number in" : "a date, localdatetime or datetime in")
              + "Check the property, and the cutoff's type");
    }
  }

  /**
   * Numbers need not count from 1970, so only those that look as if they did are judged. A cutoff
   * past every unit's times is no mistake of the unit.
   */
  private void requireSameUnit(long cutoff, List<Long> numbers) {
    Unit own = Unit.apparentIn(cutoff);
    boolean expiresNone =
        own != null && numbers.stream().allMatch(n -> n / TOWARDS_NEXT_UNIT > own.lastApparent());
    for (long number : numbers) {
      Unit unit = Unit.apparentIn(number);
      if (unit != null
          && cutoff <= Unit.NANOSECONDS.lastApparent()
          && (expiresNone || cutoff / TOWARDS_NEXT_UNIT > unit.lastApparent())) {
        throw refusal(
            "The cutoff %d is in another unit than times of '%s' such as %d, which looks like %s"
                .formatted(cutoff, change.type(), number, unit.label()));
      }
    }
  }

  /** For a property that no edge has. Once the type expires, those with it may all have gone. */
  private boolean seemsMisspelt() {
    return !declared.expires() && stored.hasEdge();
  }

  private static List<Long> numbersIn(List<Object> times) {
    return times.stream()
        .filter(time -> time instanceof Number && TimeKind.of(time) != null)
        .map(time -> TimePoint.of(time).whole())
        .toList();
  }

  private String noEdgeHas(String what) {
    return "No edge of '%s' has %s '%s', so none would expire. "
        .formatted(change.type(), what, change.property());
  }

  private static KeystoneException refusal(String message) {
    return new KeystoneException(ErrorCode.ARGUMENT, message);
  }
}
