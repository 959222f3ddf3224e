package keystone.proxy.schema;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Retention;
import keystone.model.catalog.Retention.Unit;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.model.catalog.TimeProperty;
import keystone.proxy.system.Administration;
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
      requirePastCutoff(retention.unit());
      refuse(misfit(retention, sample));
    }
    if (!sample.isEmpty() && !stored.hasTimeThatOutlasts(atMost)) {
      throw refusal(
          "That would expire every edge of '%s' at once. Check the unit, or call keystone.expireBefore first if that is meant"
              .formatted(change.type()));
    }
  }

  /** Nothing refuses other transactions' times until the retention has been committed. */
  void requireStillFit(Administration administration, Retention retention) {
    refuse(committedMisfit(administration, retention));
  }

  /** Why the latest committed times do not fit. */
  Optional<String> committedMisfit(Administration administration, Retention retention) {
    return administration.read(reader -> {
      StoredTimes latest = new StoredTimes(reader, stored.type(), stored.property());
      return new ExpiryFit(latest, change, declared).misfit(retention, latest.sample());
    });
  }

  /** A cutoff is raised every few seconds, so only the first and a leap read any edges. */
  void requireFit(TimeKind kind, TimePoint cutoff) {
    TimePoint last = lastCutoff(kind.isNumber() ? TimeKind.INTEGER : TimeKind.DATETIME);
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

  private TimePoint lastCutoff(TimeKind kind) {
    Expiry current = declared.cutoffs().current();
    return current == null ? TimePoint.NEVER : current.cutoff(kind);
  }

  /** A cutoff that a finer unit has left stays, and every number in this one would be late. */
  private void requirePastCutoff(Unit unit) {
    long cutoff = lastCutoff(TimeKind.INTEGER).whole();
    if (cutoff > unit.lastApparent()) {
      throw refusal(
          "The cutoff of '%s' for numbers is %d and cannot fall, so every new time in %s would expire at once. Keep the finer unit, or use another type"
              .formatted(change.type(), cutoff, unit.label()));
    }
  }

  private static void refuse(Optional<String> misfit) {
    if (misfit.isPresent()) {
      throw refusal(misfit.get() + "If that is meant, set the retention with allowOtherTimes");
    }
  }

  private Optional<String> misfit(Retention retention, List<Object> sample) {
    if (sample.isEmpty() && seemsMisspelt()) {
      return Optional.of(noEdgeHas("the property"));
    }
    Stream<Object> times = sample.stream();
    if (sample.size() >= StoredTimes.SAMPLE_SIZE && !numbersIn(sample).isEmpty()) {
      times = Stream.concat(times, numbersInOtherUnits(retention.unit()));
    }
    return times
        .flatMap(time -> Stream.ofNullable(retention.misfit(time)))
        .map(misfit ->
            "An edge of '%s' has a time in '%s' that %s. "
                .formatted(change.type(), change.property(), misfit))
        .findFirst();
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
