package keystone.bulk.mapping;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.cell.SeenTypes;
import keystone.bulk.mapping.Field.Role;
import keystone.bulk.mapping.Layout.IdChoice;
import keystone.bulk.mapping.Layout.IdColumn;
import org.jspecify.annotations.Nullable;

/** Lays out the files of vertices, and makes their id spaces. */
final class VertexLayouts {
  /** A file's ids, whose type the user has not chosen, and what their property holds elsewhere. */
  private record OpenIds(String file, IdSpace space, SeenTypes seen) {}

  private final Labels labels;
  private final ColumnFlags flags;
  private final Columns columns;
  private final Set<String> choices;
  private final AtomicLong tableBytesLeft;
  private final Map<String, IdSpace> spaces = new LinkedHashMap<>();
  private final List<OpenIds> openIds = new ArrayList<>();

  VertexLayouts(
      Labels labels,
      ColumnFlags flags,
      Columns columns,
      Set<String> choices,
      AtomicLong tableBytesLeft) {
    this.labels = labels;
    this.flags = flags;
    this.columns = columns;
    this.choices = choices;
    this.tableBytesLeft = tableBytesLeft;
  }

  List<Layout.Vertices> layOut(VertexFiles list, List<Header> headers) {
    Header first = headers.getFirst();
    String key = keyColumn(list.key(), first, headers.size() > 1);
    // A later file may have its columns in another order, so it goes by their names.
    return headers.stream()
        .map(header ->
            layOut(list, header, first.isAnnotated() ? keyColumn(list.key(), header, false) : key))
        .toList();
  }

  List<IdSpace> spaces() {
    return List.copyOf(spaces.values());
  }

  /** Once every vertex is read. */
  void noteTypesOfIds() {
    openIds.forEach(ids -> ids.seen.addFound(ids.space.settledType(), ids.file));
  }

  private Layout.Vertices layOut(VertexFiles list, Header header, @Nullable String column) {
    LabelColumn flag = list.key();
    Field labelField = header.withRole(Role.LABEL);
    Field id = column == null ? header.withRole(Role.ID) : header.named(column);
    String label = flag != null ? flag.label() : id == null || id.label() == null ? "" : id.label();
    Columns.Owner owner = new Columns.Owner(false, label, list.moreLabels());
    String property = id == null ? null : propertyOf(id, label, flag);
    List<String> possibleKeys =
        Stream.concat(
                Stream.ofNullable(property),
                header.fields().stream()
                    .filter(field -> column == null && field.role() == Role.PROPERTY)
                    .map(flags::propertyOf))
            .toList();
    String spaceName = id != null && id.role() == Role.ID ? id.space() : label;
    Naming naming =
        label.isEmpty() && labelField != null
            ? null
            : labels.identify(label, property, spaceName, possibleKeys, header.file().name()).ids();
    Map<Integer, ColumnType> special = new HashMap<>();
    if (labelField != null) {
      special.put(labelField.index(), ScalarType.STRING);
    }
    IdColumn ids = id == null ? null : idColumn(header, id, owner, property, naming);
    if (ids != null) {
      special.put(ids.column(), ids.space().idType());
    }
    if (id != null && flag != null && flag.column() == null && !header.isAnnotated()) {
      choices.add("%s has its key in the column %s".formatted(label, id.name()));
    }
    Layout.Cells cells =
        columns.layOut(header, owner, special, Objects.requireNonNullElse(property, ""));
    if (id != null && ids != null && property != null) {
      cells =
          cells.with(new Layout.Property(id.index(), property, flags.nameOf(id), ids.declared()));
    }
    return new Layout.Vertices(
        cells,
        label,
        list.moreLabels(),
        Field.indexOf(labelField),
        ids,
        choiceOf(id, flag),
        property,
        possibleKeys);
  }

  private static IdChoice choiceOf(@Nullable Field id, @Nullable LabelColumn flag) {
    if (id == null || id.role() == Role.ID) {
      return id == null ? IdChoice.IMPORT : IdChoice.HEADING;
    }
    return (flag != null && flag.column() != null) || KeyColumn.isUsual(id.name())
        ? IdChoice.NAME
        : IdChoice.IMPORT;
  }

  /** The name of the column that holds the keys, or null if the header marks it. */
  private @Nullable String keyColumn(@Nullable LabelColumn flag, Header header, boolean ofSeveral) {
    if (header.isAnnotated() || (flag != null && flag.column() != null)) {
      return flag == null ? null : flag.column();
    }
    if (flag == null) {
      throw header.lacksFlag("the vertices' label", "--nodes Account");
    }
    return new KeyColumn(header.asWritten(), flag.label(), flags)
        .find(labels.idProperties(flag.label()), ofSeveral)
        .name();
  }

  /** The schema's or the flag's spelling wins over a header's that differs only in case. */
  private @Nullable String propertyOf(Field id, String label, @Nullable LabelColumn flag) {
    String property = flags.propertyOf(id);
    List<String> declared =
        labels.idProperties(label).stream().filter(property::equalsIgnoreCase).toList();
    if (!declared.isEmpty()) {
      return declared.contains(property) ? property : declared.getFirst();
    }
    if (flag != null && property.equals(id.name()) && flag.column() != null) {
      return flag.column();
    }
    return property.isEmpty() ? null : property;
  }

  private IdColumn idColumn(
      Header header,
      Field id,
      Columns.Owner owner,
      @Nullable String property,
      @Nullable Naming naming) {
    ColumnType declared = flags.declaredIdType(id);
    if (declared != null
        && !List.of(ScalarType.LONG, ScalarType.STRING, ScalarType.ENCODED).contains(declared)) {
      throw header.failure("the ids in " + id.heading() + " must be of the type long or string");
    }
    boolean chosen = declared != null && !flags.isTypedLoosely(id);
    // Each label has keys of its own, unless a constraint on a second label spans them.
    boolean isKey = naming != null && naming.kind() == Naming.Kind.KEY;
    SeenTypes seen =
        property == null
            ? new SeenTypes(flags.nameOf(id))
            : columns.seenTypes(
                owner,
                property,
                id,
                !chosen,
                second -> !isKey || labels.namingBy(second, property) != null);
    String name = spaceName(id, owner.name(), naming);
    IdSpace space = spaces.get(name);
    if (space == null) {
      String label = owner.name().isEmpty() ? name : owner.name();
      // As in Neo4j, an :ID column holds text, unless the label has integers already.
      boolean text =
          id.role() == Role.ID
              && (property == null || !labels.seemsToHaveIntegers(label, property));
      ColumnType type =
          declared != null
              ? declared
              : text ? ScalarType.STRING : columns.inferredKeyType(label, id, seen);
      space = new IdSpace(name, type, tableBytesLeft);
      spaces.put(name, space);
    } else if (declared != null && !declared.equals(space.idType())) {
      throw header.failure("another file gives the ids of " + space + " a different type");
    }
    space.addFile(naming);
    if (!chosen) {
      openIds.add(new OpenIds(header.file().name(), space, seen));
    } else if (!space.holdsKeys() || !owner.moreLabels().isEmpty()) {
      // Only keys may be integers in one id space and text in another.
      seen.add(space.idType(), header.file().name(), true);
    }
    return new IdColumn(id.index(), space, chosen, flags.howToDeclare(id));
  }

  /** Plain files of one label share a space only if their ids are the same property. */
  private String spaceName(Field id, String label, @Nullable Naming naming) {
    if (id.role() == Role.ID) {
      return id.space();
    }
    IdSpace usual = spaces.get(label);
    return naming == null
            || usual == null
            || usual.namings().contains(naming)
            || usual.rowsNameLabels()
        ? label
        : naming.toString();
  }
}
