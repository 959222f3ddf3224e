package keystone.bulk.mapping;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.CellParser;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.table.ReadOptions;
import org.jspecify.annotations.Nullable;

/**
 * What the flags say of each column. They name it as {@code COLUMN}, in all files, or as {@code
 * OWNER.COLUMN}, in those of one label or edge type. Advice uses the second wherever the first
 * would reach further.
 */
final class ColumnFlags {
  static final ColumnType IGNORED = _ -> CellParser.IGNORING;

  private final ColumnOptions options;
  private final ReadOptions reading;
  private final Set<String> unused = new TreeSet<>();
  private final Map<String, Set<String>> owners = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  ColumnFlags(ColumnOptions options, ReadOptions reading, Stream<Header> headers) {
    this.options = options;
    this.reading = reading;
    unused.addAll(options.types().keySet());
    unused.addAll(options.renames().keySet());
    headers
        .flatMap(header -> header.fields().stream())
        .forEach(
            field -> owners.computeIfAbsent(field.name(), _ -> new HashSet<>()).add(field.owner()));
  }

  /** What a flag calls this column and no other owner's. */
  String nameOf(Field field) {
    String scoped = scopedName(field);
    return scoped != null && owners.getOrDefault(field.name(), Set.of()).size() > 1
        ? scoped
        : field.name();
  }

  String propertyOf(Field field) {
    String key = keyIn(options.renames(), field);
    return key == null ? field.name() : options.renames().getOrDefault(key, field.name());
  }

  /** Whether a flag speaks of the column, so that the user takes its heading for a name. */
  boolean isMentioned(Field field) {
    return keyIn(options.types(), field) != null
        || keyIn(options.renames(), field) != null
        || !ownNullTexts(field).isEmpty();
  }

  /**
   * Whether its type comes from a flag that reaches several owners. That may have been meant for
   * another, so it is still compared with what is stored.
   */
  boolean isTypedLoosely(Field field) {
    String key = keyIn(options.types(), field);
    ColumnType type = declaredType(field);
    return key != null
        && !key.equalsIgnoreCase(nameOf(field))
        && key.equalsIgnoreCase(field.name())
        && type != null
        && !type.equals(field.type());
  }

  @Nullable ColumnType declaredType(Field field) {
    String key = keyIn(options.types(), field);
    String name = key == null ? null : options.types().get(key);
    if (name == null) {
      return field.type();
    }
    ColumnType type;
    try {
      type = name.equalsIgnoreCase("ignore") ? IGNORED : Field.typeNamed(name);
    } catch (BadCell e) {
      throw new BulkException("--type %s=%s: %s".formatted(key, name, e.getMessage()), e);
    }
    if (type == null) {
      throw new BulkException(
          "--type "
              + key
              + "="
              + name
              + ": the types are long, double, boolean, string,"
              + " date, time, localtime, datetime, localdatetime, duration, lists such as long[],"
              + " and ignore");
    }
    // A flag that only repeats the heading's type must not drop the heading's zone.
    return !name.contains("{") && type.toString().equals(String.valueOf(field.type()))
        ? field.type()
        : type;
  }

  @Nullable ColumnType declaredIdType(Field id) {
    ColumnType declared = declaredType(id);
    return declared == null && id.role() != Field.Role.PROPERTY ? options.idType() : declared;
  }

  /** The cells that stand for no value in this column. */
  Set<String> nullTexts(Field field) {
    Set<String> texts = new HashSet<>(reading.nullTexts());
    texts.addAll(ownNullTexts(field));
    return texts;
  }

  /** Tells the user how to say what kind of key this column of ids holds. */
  String howToDeclare(Field field) {
    return "Say which the column holds, with "
        + (field.role() == Field.Role.PROPERTY
            ? "--type %1$s=long or --type %1$s=string".formatted(nameOf(field))
            : "{id-type:long} or {id-type:string} at the end of its heading");
  }

  void refuseUnused() {
    if (!unused.isEmpty()) {
      throw new BulkException(
          "--type or --rename names a column that no file has: " + String.join(", ", unused));
    }
  }

  private Set<String> ownNullTexts(Field field) {
    return namesOf(field).stream()
        .filter(name -> !name.isEmpty())
        .flatMap(name ->
            reading.nullTexts().stream()
                .filter(text -> text.regionMatches(true, 0, name + "=", 0, name.length() + 1))
                .map(text -> text.substring(name.length() + 1)))
        .collect(Collectors.toSet());
  }

  /**
   * Null if that is a heading itself, as LDBC's {@code Person.id} is, or in an export, whose schema
   * follows a rename in every label.
   */
  private @Nullable String scopedName(Field field) {
    String scoped = field.owner() + "." + field.name();
    return field.owner().isEmpty() || owners.containsKey(scoped) || reading.exported()
        ? null
        : scoped;
  }

  private List<String> namesOf(Field field) {
    return Stream.concat(Stream.ofNullable(scopedName(field)), Stream.of(field.name())).toList();
  }

  /** The narrower name wins, and then the one in the column's own letter case. */
  private @Nullable String keyIn(Map<String, String> byColumn, Field field) {
    for (String name : namesOf(field)) {
      String key =
          byColumn.containsKey(name)
              ? name
              : byColumn.keySet().stream().filter(name::equalsIgnoreCase).findFirst().orElse(null);
      if (key != null) {
        unused.remove(key);
        return key;
      }
    }
    return null;
  }
}
