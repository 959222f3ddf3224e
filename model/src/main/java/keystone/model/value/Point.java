package keystone.model.value;

import java.util.Comparator;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;

/**
 * Cypher's point. As in Neo4j, a coordinate of -0.0 differs from one of 0.0.
 *
 * @param z 0 in two dimensions
 */
public record Point(int srid, double x, double y, double z) implements Comparable<Point> {
  /** The equatorial radius, rounded as Neo4j has it. */
  public static final double EARTH_RADIUS_METRES = 6_378_140;

  private static final Comparator<Point> ORDER =
      Comparator.comparingInt(Point::srid)
          .thenComparingDouble(Point::x)
          .thenComparingDouble(Point::y)
          .thenComparingDouble(Point::z);

  /** Brings a longitude into the range from -180 to 180, and refuses what is no place. */
  public Point {
    Crs crs = Crs.withSrid(srid);
    if (!Double.isFinite(x) || !Double.isFinite(y) || !Double.isFinite(z)) {
      throw new KeystoneException(ErrorCode.ARGUMENT, "A point's coordinates must be finite");
    }
    if (crs.isGeographic() && Math.abs(y) > 90) {
      throw new KeystoneException(ErrorCode.ARGUMENT, "A latitude must be from -90 to 90");
    }
    if (crs.isGeographic() && Math.abs(x) > 180) {
      x = x % 360 + 0.0;
      x -= Math.abs(x) > 180 ? Math.copySign(360, x) : 0;
    }
  }

  /** Refuses more or fewer coordinates than the system has. */
  public static Point of(Crs crs, double... coordinates) {
    int dimensions = crs.hasZ() ? 3 : 2;
    if (coordinates.length != dimensions) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT, "A point in %s has %d coordinates".formatted(crs, dimensions));
    }
    return new Point(crs.srid(), coordinates[0], coordinates[1], crs.hasZ() ? coordinates[2] : 0);
  }

  public Crs crs() {
    return Crs.withSrid(srid);
  }

  public double[] coordinates() {
    return crs().hasZ() ? new double[] {x, y, z} : new double[] {x, y};
  }

  /** To a point of the same system. On the globe it is in metres, by the haversine formula. */
  public double distanceTo(Point other) {
    double dz = z - other.z;
    if (!crs().isGeographic()) {
      return Math.sqrt(square(x - other.x) + square(y - other.y) + square(dz));
    }
    double latitude = Math.toRadians(y);
    double otherLatitude = Math.toRadians(other.y);
    double across = Math.toRadians(other.x) - Math.toRadians(x);
    double haversine =
        Math.min(
            1,
            square(Math.sin((otherLatitude - latitude) / 2))
                + Math.cos(latitude) * Math.cos(otherLatitude) * square(Math.sin(across / 2)));
    double angle = 2 * Math.atan2(Math.sqrt(haversine), Math.sqrt(1 - haversine));
    double along = (EARTH_RADIUS_METRES + (z + other.z) / 2) * angle;
    return crs().hasZ() ? Math.sqrt(square(along) + square(dz)) : along;
  }

  /** For corners of its own system. On the globe, a box may cross the 180th meridian. */
  public boolean isWithin(Point lowerLeft, Point upperRight) {
    boolean across =
        crs().isGeographic() && lowerLeft.x > upperRight.x
            ? x >= lowerLeft.x || x <= upperRight.x
            : x >= lowerLeft.x && x <= upperRight.x;
    return across && y >= lowerLeft.y && y <= upperRight.y && z >= lowerLeft.z && z <= upperRight.z;
  }

  @Override
  public int compareTo(Point other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return "point({x: %s, y: %s, %scrs: '%s'})"
        .formatted(x, y, crs().hasZ() ? "z: " + z + ", " : "", crs());
  }

  /** The SRID as a varint, and then each coordinate. */
  void write(ByteWriter out) {
    out.writeVarInt(srid);
    for (double coordinate : coordinates()) {
      out.writeDouble(coordinate);
    }
  }

  static Point read(ByteReader in) {
    try {
      Crs crs = Crs.withSrid(in.readVarInt());
      return new Point(
          crs.srid(), in.readDouble(), in.readDouble(), crs.hasZ() ? in.readDouble() : 0);
    } catch (KeystoneException e) {
      throw new FormatException("bad point: " + e.getMessage());
    }
  }

  private static double square(double value) {
    return value * value;
  }
}
