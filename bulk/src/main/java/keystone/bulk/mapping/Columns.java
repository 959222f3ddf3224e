package keystone.bulk.mapping;

import static keystone.bulk.mapping.ColumnFlags.IGNORED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.CellParser;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.InferredType;
import keystone.bulk.cell.ListType;
import keystone.bulk.cell.NullTexts;
import keystone.bulk.cell.OwnType;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.cell.SeenTypes;
import keystone.bulk.mapping.Field.Role;

/** Decides each column's property and type, from its heading and the user's flags. */
final class Columns {
  /** Spreadsheets pad rows with empty columns, but a value needs a name to be stored under. */
  private static final CellParser NAMELESS =
      (cell, _, column) -> {
        if (!cell.isBlank()) {
          throw new BadCell(
              "the header gives this column no name. If the file starts with a title, pass --skip-lines");
        }
        column.addNull();
      };

  /**
   * What all rows of a file are.
   *
   * @param name their identifying label or their type; empty if each names its own
   */
  record Owner(boolean ofEdges, String name, List<String> moreLabels) {
    PropertyTypes.Property property(String property) {
      return new PropertyTypes.Property(ofEdges, name, property);
    }
  }

  private final ColumnFlags flags;
  private final Map<String, InferredType> inferred = new LinkedHashMap<>();
  private final Map<PropertyTypes.Property, RowNumbers> rowNumbers = new HashMap<>();
  private final PropertyTypes propertyTypes = new PropertyTypes();

  Columns(ColumnFlags flags) {
    this.flags = flags;
  }

  /** The types that are taken from values, by {@code Label.property}. */
  Map<String, InferredType> inferred() {
    return inferred;
  }

  PropertyTypes propertyTypes() {
    return propertyTypes;
  }

  /** Files of one label or edge type share an inferred type, so that they agree. */
  InferredType inferredKeyType(String label, Field field, SeenTypes seenTypes) {
    return inferred.computeIfAbsent(
        label + "." + flags.propertyOf(field),
        _ -> new InferredType(flags.nameOf(field), seenTypes, true));
  }

  /**
   * What a column's property holds elsewhere, under each label that all its rows have.
   *
   * @param open the user has not chosen the column's type, so the cluster must be asked
   * @param follows passes the second labels from which it may take its type
   */
  SeenTypes seenTypes(
      Owner owner, String property, Field field, boolean open, Predicate<String> follows) {
    // The rows are then of many labels or types, and what one holds says nothing of another.
    return owner.name.isEmpty()
        ? new SeenTypes(flags.nameOf(field))
        : propertyTypes.ofColumn(
            owner.property(property), owner.moreLabels, flags.nameOf(field), open, follows);
  }

  /**
   * Lays out the columns that hold properties.
   *
   * @param special the types of the columns that the caller reads itself, by position
   * @param reserved a property that one of those stands for, or an empty string
   */
  Layout.Cells layOut(
      Header header, Owner owner, Map<Integer, ColumnType> special, String reserved) {
    List<ColumnType> types = new ArrayList<>();
    List<Layout.Property> properties = new ArrayList<>();
    Set<String> seen = new HashSet<>(Set.of(reserved));
    for (Field field : header.fields()) {
      ColumnType type = special.get(field.index());
      if (type == null && field.role() != Role.PROPERTY && field.role() != Role.IGNORE) {
        throw header.failure(BadCell.quote(field.heading()) + " has no use in this file");
      }
      if (type == null && header.mayNumberTheRows(field) && !flags.isMentioned(field)) {
        type =
            rowNumbers.computeIfAbsent(
                owner.property(field.name()), _ -> new RowNumbers(flags.nameOf(field)));
      }
      if (type == null && field.role() == Role.PROPERTY && !field.name().isEmpty()) {
        String property = flags.propertyOf(field);
        type = propertyType(header, owner, field);
        // Export gives a property of mixed types one typed column for each.
        boolean repeats = !seen.add(property + (field.type() == null ? "" : ":" + type));
        if (!type.equals(IGNORED) && (repeats || property.equals(reserved))) {
          throw header.failure("two columns hold the property " + property);
        }
        if (!type.equals(IGNORED)) {
          properties.add(
              new Layout.Property(field.index(), property, flags.nameOf(field), isChosen(field)));
        }
        if (type instanceof ListType list && !list.equals(field.type())) {
          type = list.refusingBrackets(flags.nameOf(field));
        }
      }
      types.add(
          withNullTexts(
              header,
              field,
              type != null ? type : field.role() == Role.IGNORE ? IGNORED : _ -> NAMELESS));
    }
    return new Layout.Cells(header.file(), types, properties);
  }

  private boolean isChosen(Field field) {
    return flags.declaredType(field) != null && !flags.isTypedLoosely(field);
  }

  private ColumnType withNullTexts(Header header, Field field, ColumnType type) {
    Set<String> texts = flags.nullTexts(field);
    return texts.isEmpty() || type.equals(IGNORED)
        ? type
        : new NullTexts(
            type,
            field.name().isEmpty() ? field.heading() : flags.nameOf(field),
            texts,
            header.file().options().choices().quotedNulls());
  }

  private ColumnType propertyType(Header header, Owner owner, Field field) {
    ColumnType declared = flags.declaredType(field);
    if (IGNORED.equals(declared)) {
      return IGNORED;
    }
    String property = flags.propertyOf(field);
    SeenTypes seenTypes = seenTypes(owner, property, field, !isChosen(field), _ -> true);
    if (declared != null) {
      seenTypes.add(declared, header.file().name(), isChosen(field));
      return declared;
    }
    if (header.file().isTyped(field.index())) {
      return new OwnType(seenTypes);
    }
    if (header.isAnnotated() || owner.name.isEmpty()) {
      seenTypes.addFound(ScalarType.STRING, header.file().name());
      return ScalarType.STRING;
    }
    return inferred.computeIfAbsent(
        owner.property(property).toString(),
        _ -> new InferredType(flags.nameOf(field), seenTypes, false));
  }
}
