package keystone.directory.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Cutoffs;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeProperty;
import keystone.wire.directory.TimeCommand;

/**
 * Edits the time properties of a catalog, with their retentions and cutoffs. Merges drop what has
 * expired, so nothing here can bring an edge back (E1).
 */
final class TimeProperties {
  private final Catalog old;
  private final long version;
  private final List<TimeProperty> times;

  TimeProperties(Catalog old, long version) {
    this.old = old;
    this.version = version;
    times = new ArrayList<>(old.timeProperties());
  }

  List<TimeProperty> result() {
    return List.copyOf(times);
  }

  void set(TimeCommand.SetTimeProperty set) {
    TimeProperty time = old.time(set.type());
    TimeProperty next = new TimeProperty(set.type(), set.property(), set.recentWindow());
    if (time != null && (time.retention() != null || !time.cutoffs().equals(Cutoffs.NONE))) {
      next = old.timeToExpireBy(set.type(), set.property()).withRecentWindow(set.recentWindow());
    }
    put(next);
  }

  void setRetention(TimeCommand.SetRetention set) {
    TimeProperty time = old.timeToExpireBy(set.type(), set.property());
    put(time.with(set.retention(), time.cutoffs()));
  }

  void setLateEdges(TimeCommand.SetLateEdges set) {
    put(old.timeToExpireBy(set.type(), set.property()).refusingLateEdges(set.refused()));
  }

  void expire(Expiry expiry) {
    TimeProperty time = old.timeToExpireBy(expiry.type(), expiry.property());
    put(time.with(time.retention(), time.cutoffs().raisedTo(expiry, version)));
  }

  void moveCutoffs(IntPredicate types, long nowSeconds) {
    times.replaceAll(time -> {
      if (!types.test(time.type())
          || time.retention() == null
          || !time.retention().isDue(nowSeconds)) {
        return time;
      }
      Retention moved = time.retention().movedAt(nowSeconds);
      return time.with(
          moved, time.cutoffs().raisedTo(moved.expiry(time.type(), time.property()), version));
    });
  }

  void restart(long nowSeconds) {
    times.replaceAll(time ->
        time.retention() != null && time.isHeldUp(nowSeconds)
            ? time.with(time.retention().dueAt(nowSeconds), time.cutoffs())
            : time);
  }

  void adopt(Catalog backup) {
    times.clear();
    for (TimeProperty time : backup.timeProperties()) {
      times.add(time.with(time.retention(), time.cutoffs().restartedAt(version)));
    }
  }

  /**
   * The types of which a write that was planned under the old catalog must be judged again (E4).
   */
  static List<Integer> stricterTypes(Catalog old, List<TimeProperty> times) {
    return times.stream()
        .filter(time -> time.isStricterThan(old.time(time.type())))
        .map(TimeProperty::type)
        .toList();
  }

  private void put(TimeProperty time) {
    if (time.isStricterThan(old.time(time.type()))
        && old.fences().stream()
            .flatMapToInt(fence -> Arrays.stream(fence.types()))
            .anyMatch(type -> type == time.type())) {
      throw new KeystoneException(
          ErrorCode.CONFLICT, "An import has this type closed, and has judged its edges' times");
    }
    times.removeIf(other -> other.type() == time.type());
    if (time.property() != Catalog.UNKNOWN) {
      times.add(time);
    }
  }
}
