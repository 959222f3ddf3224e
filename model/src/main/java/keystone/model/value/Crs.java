package keystone.model.value;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;

/** The coordinate reference systems that a {@link Point} can be in. */
public enum Crs {
  WGS_84(4326),
  WGS_84_3D(4979),
  CARTESIAN(7203),
  CARTESIAN_3D(9157);

  private static final Crs[] ALL = values();

  private final int srid;

  Crs(int srid) {
    this.srid = srid;
  }

  public static Crs withSrid(long srid) {
    for (Crs crs : ALL) {
      if (crs.srid == srid) {
        return crs;
      }
    }
    throw unknown("with the SRID " + srid);
  }

  /** Takes any letter case. */
  public static Crs named(String name) {
    return Stream.of(ALL)
        .filter(crs -> crs.toString().equalsIgnoreCase(name))
        .findAny()
        .orElseThrow(() -> unknown("of that name"));
  }

  public int srid() {
    return srid;
  }

  /** Whether x and y are a longitude and a latitude, and z is a height in metres. */
  public boolean isGeographic() {
    return this == WGS_84 || this == WGS_84_3D;
  }

  public boolean hasZ() {
    return this == WGS_84_3D || this == CARTESIAN_3D;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static KeystoneException unknown(String which) {
    return new KeystoneException(
        ErrorCode.ARGUMENT,
        "There is no coordinate reference system " + which + ". There are " + List.of(ALL));
  }
}
