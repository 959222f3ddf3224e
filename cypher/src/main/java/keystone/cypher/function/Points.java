package keystone.cypher.function;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.value.Crs;
import keystone.model.value.Point;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/** The spatial functions, and a point's components. */
public final class Points {
  private Points() {}

  /** What {@code point()} makes of a map, whose keys may be in any letter case. */
  public static @Nullable Point of(Map<?, ?> given) {
    Map<String, Object> fields = new HashMap<>();
    for (Map.Entry<?, ?> entry : given.entrySet()) {
      if (entry.getValue() == null) {
        return null;
      }
      if (fields.put(Strings.lowerAscii((String) entry.getKey()), entry.getValue()) != null) {
        throw Errors.argument(
            GqlStatus.INVALID_TEMPORAL, "The field " + entry.getKey() + " is given twice");
      }
    }
    boolean cartesian = fields.containsKey("x") && fields.containsKey("y");
    Number x = field(fields, cartesian ? "x" : "longitude", Number.class);
    Number y = field(fields, cartesian ? "y" : "latitude", Number.class);
    Number z = field(fields, cartesian || fields.containsKey("z") ? "z" : "height", Number.class);
    if (x == null || y == null) {
      throw invalid("A point must contain either 'x' and 'y' or 'latitude' and 'longitude'");
    }
    Crs flat = cartesian ? Crs.CARTESIAN : Crs.WGS_84;
    Crs solid = cartesian ? Crs.CARTESIAN_3D : Crs.WGS_84_3D;
    Crs crs = Objects.requireNonNullElse(declaredSystem(fields), z == null ? flat : solid);
    if (!cartesian && !crs.isGeographic()) {
      throw invalid("A point in " + crs + " has no latitude or longitude");
    }
    return z == null
        ? Point.of(crs, x.doubleValue(), y.doubleValue())
        : Point.of(crs, x.doubleValue(), y.doubleValue(), z.doubleValue());
  }

  /** Null unless both are points of one system. */
  static @Nullable Double distance(Object from, Object to) {
    return from instanceof Point a && to instanceof Point b && a.srid() == b.srid()
        ? a.distanceTo(b)
        : null;
  }

  /** Null unless all are points of one system. */
  static @Nullable Boolean isWithin(Object value, Object lowerLeft, Object upperRight) {
    return value instanceof Point point
            && lowerLeft instanceof Point low
            && upperRight instanceof Point high
            && point.srid() == low.srid()
            && point.srid() == high.srid()
        ? point.isWithin(low, high)
        : null;
  }

  static Object component(Point point, String name) {
    Crs crs = point.crs();
    Object value =
        switch (Strings.lowerAscii(name)) {
          case "x" -> (Object) point.x();
          case "y" -> (Object) point.y();
          case "z" -> crs.hasZ() ? point.z() : null;
          case "longitude" -> crs.isGeographic() ? point.x() : null;
          case "latitude" -> crs.isGeographic() ? point.y() : null;
          case "height" -> crs == Crs.WGS_84_3D ? point.z() : null;
          case "crs" -> crs.toString();
          case "srid" -> (Object) (long) crs.srid();
          default -> null;
        };
    if (value == null) {
      throw invalid("A point in " + crs + " has no field " + name);
    }
    return value;
  }

  private static @Nullable Crs declaredSystem(Map<String, Object> fields) {
    String name = field(fields, "crs", String.class);
    Long srid = field(fields, "srid", Long.class);
    if (name != null && srid != null) {
      throw invalid("A point takes either 'crs' or 'srid', and not both");
    }
    return name != null ? Crs.named(name) : srid != null ? Crs.withSrid(srid) : null;
  }

  private static <T> @Nullable T field(Map<String, Object> fields, String name, Class<T> type) {
    Object value = fields.get(name);
    if (value != null && !type.isInstance(value)) {
      throw Errors.argument(
          GqlStatus.INVALID_TYPE,
          "A point's '%s' cannot be a %s".formatted(name, ValueType.of(value).displayName()));
    }
    return type.cast(value);
  }

  private static KeystoneException invalid(String message) {
    return Errors.argument(GqlStatus.INVALID_DATA, message);
  }
}
