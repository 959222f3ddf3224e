package keystone.bulk.cell;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.cypher.function.Points;
import keystone.model.KeystoneException;
import keystone.model.column.ValueColumn;
import keystone.model.value.Crs;
import keystone.model.value.Point;
import org.jspecify.annotations.Nullable;

/**
 * Points in the forms of neo4j-admin, {@code {latitude: 1, longitude: 2}}, of APOC's JSON, and of
 * {@code toString()}.
 *
 * @param crs from the heading, for the cells that name none
 */
public record PointType(@Nullable Crs crs) implements ColumnType, CellParser {
  private static final Pattern MAP = Pattern.compile("(?is)\\{(.*)}|point\\(\\s*+\\{(.*)}\\s*+\\)");
  private static final Pattern FIELD =
      Pattern.compile("\\s*+(['\"]?)(\\w++)\\1\\s*+:\\s*+(['\"]?)([\\w.+-]++)\\3\\s*+");

  public static PointType in(String system) {
    try {
      return new PointType(Crs.named(system));
    } catch (KeystoneException e) {
      throw new BadCell(e.getMessage());
    }
  }

  @Override
  public CellParser newParser(String file) {
    return this;
  }

  @Override
  public void parse(Cell cell, long line, ValueColumn column) {
    column.add(cell.isBlank() ? null : read(cell.trimmed()));
  }

  @Override
  public String toString() {
    return ScalarType.POINT.toString();
  }

  Point read(String text) {
    try {
      Map<String, Object> fields = fieldsOf(text);
      if (crs != null && !fields.containsKey("srid")) {
        fields.putIfAbsent("crs", crs.toString());
      }
      return requireNonNull(Points.of(fields));
    } catch (KeystoneException e) {
      throw new BadCell(BadCell.quote(text) + " is not a point. " + e.getMessage());
    } catch (IllegalArgumentException _) {
      throw new BadCell(
          BadCell.quote(text) + " is not a point such as {latitude: 48.2, longitude: 11.5}");
    }
  }

  private static Map<String, Object> fieldsOf(String text) {
    Matcher map = matched(MAP, text);
    Map<String, Object> fields = new HashMap<>();
    for (String item : Objects.requireNonNullElse(map.group(1), map.group(2)).split(",", -1)) {
      Matcher field = matched(FIELD, item);
      String name = field.group(2).toLowerCase(Locale.ROOT);
      String value = field.group(4);
      // APOC gives a flat point a height of null.
      if (!value.equals("null") && fields.put(name, valueOf(name, value)) != null) {
        throw new IllegalArgumentException();
      }
    }
    return fields;
  }

  private static Object valueOf(String name, String text) {
    return switch (name) {
      case "crs" -> text;
      case "srid" -> (Object) Long.valueOf(text);
      case "x", "y", "z", "longitude", "latitude", "height" -> (Object) Double.valueOf(text);
      default -> throw new IllegalArgumentException();
    };
  }

  private static Matcher matched(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException();
    }
    return matcher;
  }
}
