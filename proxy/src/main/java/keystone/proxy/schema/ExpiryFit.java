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

  /** What a call's sample was like. */
  record Sampled(int count, boolean hasNumbers) {
    static Sampled of(List<Object> sample) {
      return new Sampled(sample.size(), !numbersIn(sample).isEmpty());
    }

    /**
     * Whether there may be more times. A second sample would then hardly meet those written since,
     * and writes would wait for it. So the commit only searches for other units (E5).
     */
    boolean isPartial() {
      return count >= StoredTimes.SAMPLE_SIZE;
    }
  }

  /** Takes the retention, and the most that its first move may expire. */
  Sampled requireFit(Retention retention, Expiry atMost) {
    List<Object> sample = stored.sample();
    if (!retention.rules().allowsOtherTimes()) {
      requirePastCutoff(retention.unit(), declared);
      refuse(misfit(retention, sample));
    }
    requireSurvivor(sample, atMost);
    return Sampled.of(sample);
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
  void requireStillFit(Retention retention, Sampled earlier) {
    refuse(
        earlier.isPartial()
            ? misfitAmong(inOtherUnits(retention, earlier), retention)
            : misfit(retention, stored.sample()));
  }

  /** The same for a cutoff that leaps. */
  void requireStillFit(TimeKind kind, TimePoint cutoff, Sampled earlier) {
    if (!earlier.isPartial()) {
      requireFit(kind, cutoff);
    } else if (kind.isNumber()) {
      requireSameUnit(cutoff.whole(), inCoarserUnits(cutoff.whole(), earlier));
    }
  }

  /** For a cutoff that leaps. Others are raised every few seconds, and read no edges. */
  Sampled requireFit(TimeKind kind, TimePoint cutoff) {
    List<Object> sample = stored.sample();
    if (declared.cutoff(kind).equals(TimePoint.NEVER)) {
      requireTimeLike(kind, sample);
    }
    Sampled sampled = Sampled.of(sample);
    if (kind.isNumber()) {
      requireSameUnit(cutoff.whole(), concat(sample, inCoarserUnits(cutoff.whole(), sampled)));
    }
    return sampled;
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
        : misfitAmong(concat(sample, inOtherUnits(retention, Sampled.of(sample))), retention);
  }

  private Optional<String> misfitAmong(List<Object> times, Retention retention) {
    return times.stream()
        .flatMap(time -> Stream.ofNullable(retention.misfit(time)))
        .map(misfit ->
            "An edge of '%s' has a time in '%s' that %s. "
                .formatted(change.type(), change.property(), misfit))
        .findFirst();
  }

  private List<Object> inOtherUnits(Retention retention, Sampled sampled) {
    return beyond(sampled, other -> other != retention.unit(), retention.numberCutoff());
  }

  private List<Object> inCoarserUnits(long cutoff, Sampled sampled) {
    NumberCutoff meant = NumberCutoff.of(cutoff);
    return beyond(sampled, meant::isFinerThan, meant);
  }

  /** A number of each sought unit from beyond the sample, where a single edge could be lost. */
  private List<Object> beyond(Sampled sampled, Predicate<Unit> sought, NumberCutoff cutoff) {
    if (!sampled.isPartial() || (!sampled.hasNumbers() && !stored.hasTimeLike(TimeKind.INTEGER))) {
      return List.of();
    }
    return Arrays.stream(Unit.values())
        .filter(sought)
        .flatMap(unit -> stored.oneBetween(cutoff.firstTimeIn(unit), unit.lastApparent()))
        .toList();
  }

  private static List<Object> concat(List<Object> sample, List<Object> beyond) {
    return Stream.concat(sample.stream(), beyond.stream()).toList();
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
  private void requireSameUnit(long cutoff, List<Object> times) {
    NumberCutoff meant = NumberCutoff.of(cutoff);
    List<Long> numbers = numbersIn(times);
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
