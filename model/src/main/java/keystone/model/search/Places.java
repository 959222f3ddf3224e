package keystone.model.search;

import java.nio.ByteBuffer;
import java.util.List;
import keystone.model.io.ByteWriter;
import keystone.model.value.Crs;
import keystone.model.value.Point;
import org.jspecify.annotations.Nullable;

/**
 * A POINT index's terms. A point has one: the position of its {@link Crs}, and then its place on a
 * Z-order curve, in eight bytes. The curve interleaves x and y as 32-bit floats, so it needs no
 * bounds. It leaves out z.
 */
public final class Places implements TermScheme {
  private static final long X_BITS = 0xAAAA_AAAA_AAAA_AAAAL;
  private static final long Y_BITS = ~X_BITS;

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
    return new TermQuery.Has(0, new Box(crs.ordinal(), placeOf(west, south), placeOf(east, north)));
  }

  private static long placeOf(double x, double y) {
    return Long.expand(rankOf(x), X_BITS) | Long.expand(rankOf(y), Y_BITS);
  }

  /** Unsigned, and never less for a greater coordinate. Both zeros have the same. */
  private static int rankOf(double coordinate) {
    int bits = Float.floatToIntBits((float) coordinate + 0.0f);
    return bits ^ (bits >> 31 | Integer.MIN_VALUE);
  }

  /** The terms of one system from one corner's place to another's, in both x and y. */
  record Box(int system, long low, long high) implements TermSet {
    @Override
    public int match(byte[] term, int length) {
      if (term[0] != system) {
        return 1;
      }
      return meetsCell(placeIn(term), placeIn(term)) ? MATCH : length;
    }

    @Override
    public boolean mayOverlap(byte[] first, byte[] last) {
      return first[0] <= system
          && system <= last[0]
          && meetsCurve(
              first[0] < system ? 0 : placeIn(first), last[0] > system ? -1 : placeIn(last));
    }

    /** Halves the least cell that holds a stretch of the curve, until the stretch fills it. */
    private boolean meetsCurve(long from, long to) {
      long free = from == to ? 0 : -1L >>> Long.numberOfLeadingZeros(from ^ to);
      long middle = to & ~(free >>> 1);
      return meetsCell(from & ~free, from | free)
          && (to - from == free || meetsCurve(from, middle - 1) || meetsCurve(middle, to));
    }

    private boolean meetsCell(long least, long greatest) {
      return isBelow(least, high) && isBelow(low, greatest);
    }

    private static boolean isBelow(long place, long other) {
      return Long.compareUnsigned(place & X_BITS, other & X_BITS) <= 0
          && (place & Y_BITS) <= (other & Y_BITS);
    }

    private static long placeIn(byte[] term) {
      return ByteBuffer.wrap(term).getLong(1);
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(3);
      out.writeByte(system);
      out.writeLong(low);
      out.writeLong(high);
    }
  }
}
