package keystone.proxy.schema;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.TimeKind;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.system.Administration;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/** Questions about the times of a type's edges that have not expired. Each is a scan of its own. */
record StoredTimes(Administration.Reader reader, int type, int property) {
  /** A type may be far too large to read whole within a statement. */
  static final int SAMPLE_SIZE = 10_000;

  boolean hasEdge() {
    return !scan(List.of(), List.of(), 1).isEmpty();
  }

  /** All the times, or else at least {@link #SAMPLE_SIZE} of them. */
  List<Object> sample() {
    return times(List.of(test(Comparison.IS_NOT_NULL, null)), List.of(), SAMPLE_SIZE);
  }

  /** Whether any edge has a time, and would outlast these cutoffs. */
  boolean hasTimeThatOutlasts(Expiry expiry) {
    return !times(List.of(test(Comparison.IS_NOT_NULL, null)), List.of(expiry), 1).isEmpty();
  }

  /** Some time above a bound, if any is, and comparable with it. */
  Stream<Object> oneAbove(Object bound) {
    return times(List.of(test(Comparison.GREATER, bound)), List.of(), 1).stream();
  }

  /** Some number in a range, if any is. Segments' bounds spare reading integers outside it. */
  Stream<Object> oneBetween(long first, long last) {
    List<Filter> within =
        List.of(test(Comparison.GREATER_OR_EQUAL, first), test(Comparison.LESS_OR_EQUAL, last));
    return times(within, List.of(), 1).stream();
  }

  /** Whether any time shares its cutoff's scale with this kind. */
  boolean hasTimeLike(TimeKind kind) {
    Stream<Object> earliest =
        kind.isNumber()
            ? Stream.of(Long.MIN_VALUE)
            : Stream.of(LocalDateTime.MIN.atZone(ZoneOffset.UTC), LocalDateTime.MIN, LocalDate.MIN);
    return earliest.flatMap(this::oneAbove).findAny().isPresent();
  }

  private Filter test(Comparison comparison, @Nullable Object operand) {
    return new Filter(property, comparison, operand);
  }

  private List<Object> times(List<Filter> filters, List<Expiry> expiries, int most) {
    return scan(filters, expiries, most).stream().flatMap(Stream::ofNullable).toList();
  }

  private List<@Nullable Object> scan(List<Filter> filters, List<Expiry> expiries, int most) {
    Limit limit = new Limit(most, Limit.ANY_ORDER, false);
    Projection time = new Projection(false, true, new int[] {property}, false, false);
    ReadSpec scan = new ReadSpec.EdgeScan(type, false, filters, limit, time, expiries);

    List<@Nullable Object> found = new ArrayList<>();
    try (Read read = reader.open(scan, ReadInput.NONE)) {
      for (Rows rows; found.size() < most && (rows = read.next()) != null; ) {
        for (int row = 0; row < rows.size(); row++) {
          found.add(rows.property(0).get(row));
        }
      }
    }
    return found;
  }
}
