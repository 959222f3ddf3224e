package keystone.bulk.mapping;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import keystone.bulk.BulkException;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.CellParser;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.InferredType;
import keystone.bulk.cell.OwnType;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.cell.SeenTypes;
import keystone.bulk.mapping.Field.Role;
import org.jspecify.annotations.Nullable;

/** Decides each column's property and type, from its heading and the user's options. */
final class Columns {
  static final ColumnType IGNORED = _ -> CellParser.IGNORING;

  /** Spreadsheets pad rows with empty columns, but a value needs a name to be stored under. */
  private static final CellParser NAMELESS =
      (cell, _, column) -> {
        if (!cell.isBlank()) {
          throw new BadCell(
              "the header gives this column no name. If the file starts with a title, pass --skip-lines");
        }
        column.addNull();
      };

  private record Owner(boolean ofEdges, String name) {}

  private final ColumnOptions options;
  private final Set<String> unusedOptions = new TreeSet<>();
  private final Map<String, InferredType> inferred = new LinkedHashMap<>();

  private final Map<Owner, RowNumbers> rowNumbers = new HashMap<>();

  private final PropertyTypes propertyTypes = new PropertyTypes();

  Columns(ColumnOptions options) {
    this.options = options;
    unusedOptions.addAll(options.types().keySet());
    unusedOptions.addAll(options.renames().keySet());
  }

  /** The types that are taken from values, by {@code Label.property}. */
  Map<String, InferredType> inferred() {
    return inferred;
  }

  PropertyTypes propertyTypes() {
    return propertyTypes;
  }

  @Nullable ScalarType idType() {
    return options.idType();
  }

  String propertyOf(Field field) {
    String renamed = option(options.renames(), field);
    return renamed == null ? field.name() : renamed;
  }

  /** Whether a flag speaks of the column, so that the user takes its heading for a name. */
  boolean isMentioned(Field field) {
    return option(options.types(), field) != null || option(options.renames(), field) != null;
  }

  @Nullable ColumnType declaredType(Field field) {
    String name = option(options.types(), field);
    if (name == null) {
      return field.type();
    }
    ColumnType type;
    try {
      type = name.equalsIgnoreCase("ignore") ? IGNORED : Field.typeNamed(name);
    } catch (BadCell e) {
      throw new BulkException("--type %s=%s: %s".formatted(field.name(), name, e.getMessage()), e);
    }
    if (type == null) {
      throw new BulkException(
          "--type "
              + field.name()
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

  /** Files of one label or edge type share an inferred type, so that they agree. */
  InferredType inferredKeyType(String label, Field field, SeenTypes seenTypes) {
    return inferred.computeIfAbsent(
        label + "." + propertyOf(field), _ -> new InferredType(field.name(), seenTypes, true));
  }

  /** What the cluster's keys of a label are, for a column that declares no type. */
  SeenTypes keyTypes(String label, String key, Field field) {
    return propertyTypes.ofUndeclared(new PropertyTypes.Property(false, label, key), field.name());
  }

  /**
   * Lays out the columns that hold properties.
   *
   * @param special the types of the columns that the caller reads itself, by position
   * @param reserved a property that one of those stands for, or an empty string
   */
  Layout.Cells layOut(
      Header header,
      boolean ofEdges,
      String owner,
      Map<Integer, ColumnType> special,
      String reserved) {
    List<ColumnType> types = new ArrayList<>();
    List<Layout.Property> properties = new ArrayList<>();
    Set<String> seen = new HashSet<>(Set.of(reserved));
    for (Field field : header.fields()) {
      ColumnType type = special.get(field.index());
      if (type == null && field.role() != Role.PROPERTY && field.role() != Role.IGNORE) {
        throw header.failure(BadCell.quote(field.heading()) + " has no use in this file");
      }
      if (type == null && field.index() == 0 && field.heading().isEmpty() && !isMentioned(field)) {
        type = rowNumbers.computeIfAbsent(new Owner(ofEdges, owner), _ -> new RowNumbers());
      }
      if (type == null && header.file().isUnnamedRange(field.heading()) && !isMentioned(field)) {
        type = IGNORED;
      }
      if (type == null && field.role() == Role.PROPERTY && !field.name().isEmpty()) {
        type =
            propertyType(
                header, new PropertyTypes.Property(ofEdges, owner, propertyOf(field)), field);
        // Export gives a property of mixed types one typed column for each.
        boolean repeats = !seen.add(propertyOf(field) + (field.type() == null ? "" : ":" + type));
        if (!type.equals(IGNORED) && (repeats || propertyOf(field).equals(reserved))) {
          throw header.failure("two columns hold the property " + propertyOf(field));
        }
        if (!type.equals(IGNORED)) {
          properties.add(new Layout.Property(field.index(), propertyOf(field)));
        }
      }
      types.add(type != null ? type : field.role() == Role.IGNORE ? IGNORED : _ -> NAMELESS);
    }
    return new Layout.Cells(header.file(), types, properties);
  }

  void refuseUnusedOptions() {
    if (!unusedOptions.isEmpty()) {
      throw new BulkException(
          "--type or --rename names a column that no file has: "
              + String.join(", ", unusedOptions));
    }
  }

  private ColumnType propertyType(Header header, PropertyTypes.Property property, Field field) {
    ColumnType declared = declaredType(field);
    if (declared != null) {
      if (!declared.equals(IGNORED)) {
        propertyTypes
            .ofDeclared(property, field.name())
            .addDeclared(declared, header.file().name());
      }
      return declared;
    }
    if (property.owner().isEmpty()) {
      // Its rows are of many labels or types, and what one of them holds says nothing of another.
      SeenTypes alone = new SeenTypes(property.name(), field.name());
      return header.file().isTyped(field.index()) ? new OwnType(alone) : ScalarType.STRING;
    }
    SeenTypes seenTypes = propertyTypes.ofUndeclared(property, field.name());
    if (header.file().isTyped(field.index())) {
      return new OwnType(seenTypes);
    }
    if (header.isAnnotated()) {
      seenTypes.addFound(ScalarType.STRING, header.file().name());
      return ScalarType.STRING;
    }
    return inferred.computeIfAbsent(
        property.toString(), _ -> new InferredType(field.name(), seenTypes, false));
  }

  private @Nullable String option(Map<String, String> byColumn, Field field) {
    for (Map.Entry<String, String> option : byColumn.entrySet()) {
      boolean exact = option.getKey().equals(field.name());
      if (exact
          || (!byColumn.containsKey(field.name())
              && option.getKey().equalsIgnoreCase(field.name()))) {
        unusedOptions.remove(option.getKey());
        return option.getValue();
      }
    }
    return null;
  }
}
