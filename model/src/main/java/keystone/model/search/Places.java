package keystone.model.search;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import keystone.model.value.Crs;
import keystone.model.value.Point;
import org.jspecify.annotations.Nullable;

/**
 * A POINT index's terms. A point has one: the position of its {@link Crs}, and then its place on a
 * Z-order curve, in eight bytes. The curve interleaves x and y as 32-bit floats, so it needs no
 * bounds. It leaves out z.
 */
public final class Places implements TermScheme {

  /** A circle's box is wider by this much, in proportion and in radians, than rounding needs. */
  private static final double SLACK = 1e-7;

  @Override
  public boolean covers(@Nullable Object value) {
    return value instanceof Point;
  }

  @Override
  public void forEachTerm(Object value, Sink sink) {
    Point point = (Point) value;
    byte[] term = new byte[1 + Long.BYTES];
    ByteBuffer.wrap(term).put((byte) point.crs().ordinal()).putLong(placeOf(point.x(), point.y()));
    sink.accept(term, term.length);
  }

  /** One region for each system, so that a dictionary is gone through once for them all. */
  @Override
  public TermQuery anyOf(List<TermQuery> queries) {
    if (queries.size() == 1) {
      return queries.getFirst();
    }
    Map<Integer, List<Region>> bySystem =
        queries.stream()
            .flatMap(TermQuery::leaves)
            .map(leaf -> (Region) leaf.terms())
            .collect(Collectors.groupingBy(Region::system));
    return new TermQuery.AnyOf(
        bySystem.values().stream()
            .<TermQuery>map(boxes -> new TermQuery.Has(0, Region.unionOf(boxes)))
            .toList());
  }

  /** At least the points that are {@linkplain Point#isWithin within} two corners. */
  public static TermQuery within(Point lowerLeft, Point upperRight) {
    return box(lowerLeft.crs(), lowerLeft.x(), lowerLeft.y(), upperRight.x(), upperRight.y());
  }

  /** At least the points that are no further than this from a centre. */
  public static TermQuery near(Point centre, double distance) {
    if (distance < 0 || Double.isNaN(distance)) {
      return TermQuery.none();
    }
    double reach = distance * (1 + SLACK);
    double x = centre.x();
    double y = centre.y();
    if (!centre.crs().isGeographic()) {
      return box(centre.crs(), x - reach, y - reach, x + reach, y + reach);
    }
    // Distances are measured at the mean height, and the other point may lie as far below.
    double angle =
        reach
                / Math.max(
                    Double.MIN_NORMAL,
                    Point.EARTH_RADIUS_METRES + (centre.crs().hasZ() ? centre.z() - reach / 2 : 0))
            + SLACK;
    double up = Math.toDegrees(angle);
    if (Math.abs(y) + up >= 90) {
      return box(centre.crs(), -180, y - up, 180, y + up);
    }
    double across =
        Math.toDegrees(Math.asin(Math.min(1, Math.sin(angle) / Math.cos(Math.toRadians(y)))));
    return box(
        centre.crs(),
        Math.IEEEremainder(x - across, 360),
        y - up,
        Math.IEEEremainder(x + across, 360),
        y + up);
  }

  private static TermQuery box(Crs crs, double west, double south, double east, double north) {
    if (crs.isGeographic() && west > east) {
      return new TermQuery.AnyOf(
          List.of(
              box(crs, west, south, Double.POSITIVE_INFINITY, north),
              box(crs, Double.NEGATIVE_INFINITY, south, east, north)));
    }
    return new TermQuery.Has(
        0, new Region(crs.ordinal(), placeOf(west, south), placeOf(east, north), List.of()));
  }

  private static long placeOf(double x, double y) {
    return Long.expand(rankOf(x), Region.X_BITS) | Long.expand(rankOf(y), Region.Y_BITS);
  }

  /** Unsigned, and never less for a greater coordinate. Both zeros have the same. */
  private static int rankOf(double coordinate) {
    int bits = Float.floatToIntBits((float) coordinate + 0.0f);
    return bits ^ (bits >> 31 | Integer.MIN_VALUE);
  }
}
