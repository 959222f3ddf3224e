package keystone.proxy.packstream;

import keystone.model.value.Crs;
import keystone.model.value.Point;

/** Bolt's structures for points: the SRID, and two or three floats. */
final class PointStructures {
  private static final int POINT_2D = 'X';
  private static final int POINT_3D = 'Y';

  private PointStructures() {}

  static boolean isPoint(int tag) {
    return tag == POINT_2D || tag == POINT_3D;
  }

  /** Reads the fields of a structure whose head has been read. */
  static Point read(PackStreamReader in, int tag, int fields) {
    double[] coordinates = new double[tag == POINT_2D ? 2 : 3];
    if (fields != 1 + coordinates.length) {
      throw PackStreamReader.malformed("a point with " + fields + " fields");
    }
    long srid = in.readInteger();
    for (int i = 0; i < coordinates.length; i++) {
      if (!(in.readValue() instanceof Number coordinate)) {
        throw PackStreamReader.malformed("a coordinate that is no number");
      }
      coordinates[i] = coordinate.doubleValue();
    }
    return Point.of(Crs.withSrid(srid), coordinates);
  }

  static void write(PackStreamWriter out, Point point) {
    double[] coordinates = point.coordinates();
    out.writeStructureHeader(point.crs().hasZ() ? POINT_3D : POINT_2D, 1 + coordinates.length);
    out.writeInteger(point.srid());
    for (double coordinate : coordinates) {
      out.writeValue(coordinate);
    }
  }
}
