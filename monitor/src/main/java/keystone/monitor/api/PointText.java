package keystone.monitor.api;

import static java.util.stream.Collectors.joining;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import keystone.model.value.Crs;
import keystone.model.value.Point;

/** A point as the Query API has it, in extended well-known text: {@code SRID=7203;POINT (1 2)}. */
final class PointText {
  private static final Pattern FORM =
      Pattern.compile("(?i)SRID=(\\d++);\\s*+POINT\\s*+Z?\\s*+\\(([^()]{1,1000})\\)");

  private PointText() {}

  static String of(Point point) {
    return DoubleStream.of(point.coordinates())
        .mapToObj(Double::toString)
        .collect(
            joining(
                " ",
                "SRID=" + point.srid() + (point.crs().hasZ() ? ";POINT Z (" : ";POINT ("),
                ")"));
  }

  static Point parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException();
    }
    return Point.of(
        Crs.withSrid(Long.parseLong(parts.group(1))),
        Stream.of(parts.group(2).strip().split("\\s+", -1))
            .mapToDouble(Double::parseDouble)
            .toArray());
  }
}
