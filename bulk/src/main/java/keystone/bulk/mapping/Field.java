package keystone.bulk.mapping;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.ListType;
import keystone.bulk.cell.PointType;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.cell.ZonedType;
import org.jspecify.annotations.Nullable;

/**
 * One column's heading: a plain name, or neo4j-admin's {@code name:TYPE(space){options}}.
 *
 * @param owner the label or edge type that its file's flag names, or an empty string
 * @param name what flags and messages call it; empty for a heading such as {@code :ID}
 * @param type null unless the heading declares one
 * @param space the set of ids that an id column belongs to; empty for the default one
 * @param label from an id column's {@code label} option
 */
record Field(
    String owner,
    int index,
    String heading,
    String name,
    Role role,
    @Nullable ColumnType type,
    String space,
    @Nullable String label) {

  enum Role {
    PROPERTY,
    ID,
    START_ID,
    END_ID,
    LABEL,
    TYPE,
    IGNORE
  }

  private static final Pattern ANNOTATED =
      Pattern.compile("(?s)(.*?):\\s*([A-Za-z_]+(?:\\[])?)(?:\\((.*)\\))?\\s*(\\{[^{}]*}?)?");
  private static final Pattern AFTER_COLON =
      Pattern.compile("[:\uFF1A]\\s*([A-Za-z_]+)\\s*([\\p{Ps}\\p{Pe}]|$)");
  private static final Pattern OPTION = Pattern.compile("([\\w-]+)\\s*:\\s*['\"]?([^'\"]*)['\"]?");

  static Field plain(String owner, int index, String heading, String name) {
    return new Field(owner, index, heading, name, Role.PROPERTY, null, "", null);
  }

  static int indexOf(@Nullable Field field) {
    return field == null ? Layout.NO_COLUMN : field.index;
  }

  /**
   * Reads a heading. One whose suffix is no known role or type is a plain name, colon and all.
   *
   * @throws BadCell if it has an option that would be ignored
   */
  static Field parse(String owner, int index, String heading) {
    Matcher parts = ANNOTATED.matcher(heading);
    Role role = parts.matches() ? roleNamed(parts.group(2)) : null;
    if (role == null && !(parts.matches() && typeNamed(parts.group(2)) != null)) {
      return plain(owner, index, heading, heading);
    }
    String name = parts.group(1).strip();
    String options = Objects.requireNonNullElse(parts.group(4), "");
    if (role == null) {
      if (parts.group(3) != null) {
        throw new BadCell("only a column of ids has an id space");
      }
      return new Field(
          owner,
          index,
          heading,
          name,
          Role.PROPERTY,
          typeNamed(parts.group(2) + options),
          "",
          null);
    }
    Map<String, String> given = options(options, "id-type", "label");
    String idType = given.get("id-type");
    ColumnType type = idType == null ? null : typeNamed(idType);
    if (idType != null && type == null) {
      throw new BadCell("ids are of the type long or string");
    }
    String space = Objects.requireNonNullElse(parts.group(3), "");
    return new Field(owner, index, heading, name, role, type, space, given.get("label"));
  }

  /**
   * The type that a text such as {@code long}, {@code date[]} or {@code datetime{timezone:UTC}}
   * names, or null.
   *
   * @throws BadCell if it has an option that would be ignored
   */
  static @Nullable ColumnType typeNamed(String text) {
    int brace = text.indexOf('{');
    String name = brace < 0 ? text : text.substring(0, brace);
    boolean list = name.endsWith("[]");
    ScalarType item = ScalarType.named(list ? name.substring(0, name.length() - 2) : name);
    if (item == null) {
      return null;
    }
    String crs =
        item == ScalarType.POINT ? options(text.substring(name.length()), "crs").get("crs") : null;
    if (crs != null) {
      return list ? new ListType(PointType.in(crs)) : PointType.in(crs);
    }
    String zone = options(text.substring(name.length()), "timezone").get("timezone");
    ZonedType zoned = zone == null ? null : ZonedType.of(item, zone);
    if (zoned != null) {
      return list ? new ListType(zoned) : zoned;
    }
    return list ? new ListType(item) : item;
  }

  /** Whether the heading asks for something that would be ignored, or is mistyped. */
  boolean hasUnknownAnnotation() {
    return role == Role.PROPERTY
        && type == null
        && (ANNOTATED.matcher(heading).matches()
            || AFTER_COLON
                .matcher(heading)
                .results()
                .map(word -> word.group(1))
                .anyMatch(word -> roleNamed(word) != null || ScalarType.named(word) != null));
  }

  private static @Nullable Role roleNamed(String name) {
    for (Role role : Role.values()) {
      if (role != Role.PROPERTY && role.name().equals(name.toUpperCase(Locale.ROOT))) {
        return role;
      }
    }
    return null;
  }

  private static Map<String, String> options(String braces, String... known) {
    Map<String, String> options = new HashMap<>();
    if (!braces.isEmpty() && !braces.endsWith("}")) {
      throw new BadCell("its { is not closed. A heading with a comma in it needs quotes");
    }
    String inside = braces.isEmpty() ? "" : braces.substring(1, braces.length() - 1);
    for (String item : inside.isBlank() ? new String[0] : inside.split(",", -1)) {
      Matcher option = OPTION.matcher(item.strip());
      String name = option.matches() ? option.group(1).toLowerCase(Locale.ROOT) : "";
      if (!List.of(known).contains(name)) {
        throw new BadCell("the option " + BadCell.quote(item.strip()) + " is not supported there");
      }
      options.put(name, option.group(2).strip());
    }
    return options;
  }
}
