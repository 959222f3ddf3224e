package keystone.proxy.schema;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.NumberCutoff;
import keystone.model.catalog.Retention;
import keystone.model.catalog.Retention.Unit;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.model.catalog.TimeProperty;
import keystone.proxy.system.Administration;
import keystone.query.graph.ExpiryChange;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a retention or a cutoff that does not fit a type's stored times, and so would expire
 * nothing, or far too much.
 */
record ExpiryFit(StoredTimes stored, ExpiryChange change, TimeProperty declared) {

  /**
   * Takes the retention, and the most that its first move may expire. Returns whether any edge has
   * a time.
   */
  boolean requireFit(Retention retention, Expiry atMost) {
    List<Object> sample = stored.sample();
    if (!retention.rules().allowsOtherTimes()) {
      requirePastCutoff(retention.unit(), declared);
      refuse(misfit(retention, sample));
    }
    requireSurvivor(sample, atMost);
    return !sample.isEmpty();
  }

  /** For a type that had no times when its retention was called for. */
  void requireSurvivor(Expiry atMost) {
    requireSurvivor(stored.sample(), atMost);
  }

  private void requireSurvivor(List<Object> sample, Expiry atMost) {
    if (!sample.isEmpty() && !stored.hasTimeThatOutlasts(atMost)) {
      throw refusal(
          "That would expire every edge of '%s' at once. Check the unit, or call keystone.expireBefore first if that is meant"
              .formatted(change.type()));
    }
  }

  /** The same judge, of the times that another reader finds. */
  ExpiryFit readBy(Administration.Reader reader) {
    return new ExpiryFit(
        new StoredTimes(reader, stored.type(), stored.property()), change, declared);
  }

  /** Nothing refuses other transactions' times until a retention has been committed. */
  void requireStillFit(Retention retention) {
    refuse(misfit(retention, stored.sample()));
  }

  /** For a cutoff that leaps. Others are raised every few seconds, and read no edges. */
  void requireFit(TimeKind kind, TimePoint cutoff) {
    List<Object> sample = stored.sample();
    if (declared.cutoff(kind).equals(TimePoint.NEVER)) {
      requireTimeLike(kind, sample);
    }
    if (kind.isNumber()) {
      requireSameUnit(cutoff.whole(), sample);
    }
  }

  /**
   * Whether a cutoff for numbers has yet to come in the unit of the stored times, and would expire
   * them all. A type whose own times have got that far goes by another clock, or by none.
   */
  boolean outrunsStoredTimes(long cutoff, long nowSeconds) {
    Unit unit = NumberCutoff.of(cutoff).unit();
    long now = unit.of(nowSeconds);
    // What a cutoff in the next finer unit was meant to keep counts, even from before 2001.
    long first = Math.min(unit.firstApparent(), cutoff / Unit.MILLISECONDS.of(1));
    return cutoff > now
        && declared.cutoff(TimeKind.INTEGER).whole() <= now
        && stored.oneBetween(cutoff, unit.lastApparent()).findAny().isEmpty()
        && stored.oneBetween(first, unit.lastApparent()).findAny().isPresent();
  }

  /** A cutoff that a finer unit has left stays, and every number in this one would be late. */
  void requirePastCutoff(Unit unit, @Nullable TimeProperty time) {
    long cutoff = time == null ? 0 : time.cutoff(TimeKind.INTEGER).whole();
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
    return sample.isEmpty() && seemsMisspelt()
        ? Optional.of(noEdgeHas("the property"))
        : misfitAmong(sample, retention);
  }

  private Optional<String> misfitAmong(List<Object> sample, Retention retention) {
    return withNumbersIn(sample, other -> other != retention.unit(), retention.numberCutoff())
        .stream()
        .flatMap(time -> Stream.ofNullable(retention.misfit(time)))
        .map(misfit ->
            "An edge of '%s' has a time in '%s' that %s. "
                .formatted(change.type(), change.property(), misfit))
        .findFirst();
  }

  /**
   * Adds a number of each sought unit from beyond the sample, where a single edge could be lost.
   */
  private List<Object> withNumbersIn(
      List<Object> sample, Predicate<Unit> sought, NumberCutoff cutoff) {
    if (sample.size() < StoredTimes.SAMPLE_SIZE
        || (numbersIn(sample).isEmpty() && !stored.hasTimeLike(TimeKind.INTEGER))) {
      return sample;
    }
    Stream<Object> beyond =
        Arrays.stream(Unit.values())
            .filter(sought)
            .flatMap(unit -> stored.oneBetween(cutoff.firstTimeIn(unit), unit.lastApparent()));
    return Stream.concat(sample.stream(), beyond).toList();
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

  /** Numbers need not count from 1970, so only those that look as if they did are judged. */
  private void requireSameUnit(long cutoff, List<Object> sample) {
    NumberCutoff meant = NumberCutoff.of(cutoff);
    List<Long> numbers = numbersIn(withNumbersIn(sample, meant::isFinerThan, meant));
    Unit own = Unit.apparentIn(cutoff);
    boolean expiresNone =
        own != null && numbers.stream().allMatch(n -> n / Unit.TOWARDS_NEXT > own.lastApparent());
    for (long number : numbers) {
      Unit unit = meant.unitOf(number);
      if (unit != null && !isPastEveryUnit(cutoff) && (expiresNone || meant.isFinerThan(unit))) {
        throw refusal(
            "The cutoff %d is in another unit than times of '%s' such as %d, which looks like %s"
                .formatted(cutoff, change.type(), number, unit.label()));
      }
    }
  }

  /** Such a cutoff is meant to expire everything, and is no mistake of the unit. */
  static boolean isPastEveryUnit(long cutoff) {
    return cutoff > Unit.NANOSECONDS.lastApparent();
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
