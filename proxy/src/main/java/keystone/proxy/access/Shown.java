package keystone.proxy.access;

import java.util.List;
import java.util.stream.Stream;
import keystone.model.read.Filter;
import org.jspecify.annotations.Nullable;

/**
 * What a user may see of some class of elements, such as a label's vertices.
 *
 * @param cases the ways in which one of them can show. Empty if none can
 * @param hidesSome whether one of them can be hidden
 * @param byMarks whether a vertex's marks are needed to tell which
 */
record Shown(List<ReadableProperties> cases, boolean hidesSome, boolean byMarks) {
  static final Shown ALL = new Shown(List.of(ReadableProperties.ALL), false, false);

  /** For a class without elements. */
  static final Shown EMPTY = new Shown(List.of(), false, false);

  /** For elements that are all alike. Null means hidden. */
  static Shown of(@Nullable ReadableProperties readable) {
    return new Shown(readable == null ? List.of() : List.of(readable), readable == null, false);
  }

  /** For the elements of both classes. */
  Shown or(Shown other) {
    if (covers(other) || other.covers(this)) {
      return covers(other) ? this : other;
    }
    return new Shown(
        Stream.concat(cases.stream(), other.cases.stream()).distinct().toList(),
        hidesSome || other.hidesSome,
        byMarks || other.byMarks);
  }

  /** For the same elements, if any property but the key may show on some of them. */
  Shown withOwnValues() {
    if (cases.isEmpty()) {
      return this;
    }
    ReadableProperties all = ReadableProperties.all(!never(Filter.KEY));
    return new Shown(Stream.concat(cases.stream(), Stream.of(all)).toList(), hidesSome, byMarks);
  }

  boolean hidesAll() {
    return hidesSome && cases.isEmpty();
  }

  /** Whether the property can be read on every element that shows. */
  boolean always(int property) {
    for (int i = 0; i < cases.size(); i++) {
      if (!cases.get(i).test(property)) {
        return false;
      }
    }
    return true;
  }

  boolean never(int property) {
    return !always(property) && cases.stream().noneMatch(readable -> readable.test(property));
  }

  /** Whether every element shows, with its key and all its properties. */
  boolean isWhole() {
    return !hidesSome && alwaysWholeRows() && always(Filter.KEY);
  }

  boolean alwaysWholeRows() {
    return cases.stream().allMatch(ReadableProperties::isWholeRow);
  }

  private boolean covers(Shown other) {
    return (hidesSome || !other.hidesSome)
        && (byMarks || !other.byMarks)
        && cases.containsAll(other.cases);
  }
}
