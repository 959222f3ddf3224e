package keystone.bulk.mapping;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import keystone.bulk.BulkException;
import keystone.bulk.ImportRequest;
import keystone.bulk.ImportTarget;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.InferredType;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.cell.SeenTypes;
import keystone.bulk.crew.Crew;
import keystone.bulk.mapping.Field.Role;
import keystone.bulk.mapping.Layout.IdColumn;
import keystone.bulk.table.InputFile;
import keystone.model.catalog.Unique;
import org.jspecify.annotations.Nullable;

/** Works out what every column of every file means, from the flags, the headers and the schema. */
public final class Mapping {
  private static final String IF_TITLED = ". If the file starts with a title, pass --skip-lines";

  /** A file's keys, whose type the user has not declared, and those that their label has. */
  private record OpenKeys(String file, IdSpace space, SeenTypes seen) {}

  /** Where edges' ends are, written {@code LABEL} or {@code LABEL@PROPERTY}. */
  private record Ends(String label, @Nullable String property) {
    static Ends parse(String name) {
      int at = name.lastIndexOf('@');
      return at < 0
          ? new Ends(name, null)
          : new Ends(name.substring(0, at), name.substring(at + 1));
    }
  }

  private final Labels labels;
  private final List<OpenKeys> openKeys = new ArrayList<>();
  private final Columns columns;
  private final AtomicLong tableBytesLeft;
  private final Map<String, IdSpace> spaces = new LinkedHashMap<>();
  private final List<IdSpace> spacesOfValues = new ArrayList<>();
  private final Set<String> choices = new LinkedHashSet<>();
  private final List<Layout.Vertices> vertices = new ArrayList<>();
  private final List<Layout.Edges> edges = new ArrayList<>();

  /** Reads only headers, and changes nothing in the cluster. */
  public Mapping(ImportRequest request, Labels labels) throws IOException {
    this.labels = labels;
    this.columns = new Columns(request.columns());
    this.tableBytesLeft = new AtomicLong(request.memoryBytes() / 2);
    for (VertexFiles list : request.vertices()) {
      List<InputFile> files = InputFile.of(list.files(), request.reading());
      Header first = Header.of(files.getFirst());
      noteHeader(first, request);
      String key = keyColumn(list.key(), first, files.size() > 1);
      for (InputFile file : files) {
        Header header = Header.of(file);
        // A later file may have its columns in another order, so it goes by their names.
        String column = first.isAnnotated() ? keyColumn(list.key(), header, false) : key;
        vertices.add(layOutVertices(list, header, column));
      }
    }
    for (EdgeFiles list : request.edges()) {
      List<InputFile> files = InputFile.of(list.files(), request.reading());
      Header first = Header.of(files.getFirst());
      noteHeader(first, request);
      EndColumns.Choice ends = endColumns(list, first);
      for (InputFile file : files) {
        Header header = Header.of(file);
        edges.add(layOutEdges(list, header, first.isAnnotated() ? endColumns(list, header) : ends));
      }
    }
    columns.refuseUnusedOptions();
  }

  public List<Layout.Vertices> vertices() {
    return vertices;
  }

  public List<Layout.Edges> edges() {
    return edges;
  }

  /**
   * The lines that were taken for headers, and the columns that were taken for keys and ends though
   * neither a flag nor a header said so.
   */
  public Set<String> choices() {
    return choices;
  }

  /** Has each column without a type take the one that its property has. Call it before reading. */
  public void followStoredTypes(ImportTarget target, Crew crew) {
    columns.propertyTypes().lookUp(target, crew);
    columns.propertyTypes().requireAgreement();
    columns.inferred().values().forEach(InferredType::follow);
  }

  /** Checks the types that were read. Call it behind the fence, which keeps the answer true. */
  public void requireStoredTypes(ImportTarget target, Crew crew) {
    openKeys.forEach(keys -> keys.seen.addFound(keys.space.settledType(), keys.file));
    columns.propertyTypes().lookUp(target, crew);
    columns.propertyTypes().requireAgreement();
  }

  /** Once each member has read its vertices: tells all of them what any has found. */
  public void poolVertices(Crew crew) {
    labels.pool(crew);
    spaces.values().forEach(space -> space.pool(crew));
  }

  /** Those that only edges name, whose ids are the values of a constraint in any file's rows. */
  public List<IdSpace> spacesOfValues() {
    return spacesOfValues;
  }

  Collection<IdSpace> spaces() {
    return spaces.values();
  }

  /** The types that are taken from values, by {@code Label.property}. */
  public Map<String, InferredType> inferredTypes() {
    return columns.inferred();
  }

  private void noteHeader(Header header, ImportRequest request) {
    if (!header.file().isTyped() && !request.reading().exported()) {
      choices.add("%s has the header %s".formatted(header.file().name(), header.headings()));
    }
  }

  private Layout.Vertices layOutVertices(VertexFiles list, Header header, @Nullable String column) {
    LabelColumn flag = list.key();
    Field labelField = header.withRole(Role.LABEL);
    Field id = column == null ? header.withRole(Role.ID) : header.named(column);
    String label = flag != null ? flag.label() : id == null || id.label() == null ? "" : id.label();
    Map<Integer, ColumnType> special = new HashMap<>();
    if (labelField != null) {
      special.put(labelField.index(), ScalarType.STRING);
    }
    String named = id == null ? null : keyProperty(id, label, flag);
    Unique constraint =
        labels.declaredKey(label) == null ? labels.constraintOn(label, named) : null;
    String key = constraint == null ? named : null;
    IdColumn idColumn = null;
    if (id != null) {
      boolean declared = declaredIdType(id) != null;
      SeenTypes seen =
          declared || named == null || label.isEmpty()
              ? new SeenTypes(id.heading(), id.name())
              : columns.keyTypes(label, named, id);
      idColumn = new IdColumn(id.index(), spaceOf(header, id, label, seen), declared);
      if (!declared) {
        openKeys.add(new OpenKeys(header.file().name(), idColumn.space(), seen));
      }
      idColumn.space().addFile(label, labelField != null && label.isEmpty(), key != null);
      if (constraint != null) {
        idColumn.space().goBy(constraint);
        labels.checkCarriers(constraint, header.file().name());
      }
      special.put(id.index(), idColumn.space().idType());
    }
    if (id != null && flag != null && flag.column() == null && !header.isAnnotated()) {
      choices.add("%s has its key in the column %s".formatted(label, id.name()));
    }
    if (!label.isEmpty() || labelField == null) {
      labels.check(label, key, header.file().name());
    }
    Layout.Cells cells = columns.layOut(header, false, label, special, named == null ? "" : named);
    if (id != null && named != null && constraint != null) {
      cells = cells.with(new Layout.Property(id.index(), named));
    }
    return new Layout.Vertices(cells, label, list.moreLabels(), indexOf(labelField), idColumn, key);
  }

  /** The name of the column that holds the keys, or null if the header marks it. */
  private @Nullable String keyColumn(@Nullable LabelColumn flag, Header header, boolean ofSeveral) {
    if (header.isAnnotated() || (flag != null && flag.column() != null)) {
      return flag == null ? null : flag.column();
    }
    if (flag == null) {
      throw header.failure(
          "name the vertices' label, as in --nodes Account=" + header.file().name() + IF_TITLED);
    }
    return new KeyColumn(header, flag.label(), columns)
        .find(labels.usualId(flag.label()), ofSeveral)
        .name();
  }

  /** The schema's or the flag's spelling wins over a header's that differs only in case. */
  private @Nullable String keyProperty(Field id, String label, @Nullable LabelColumn flag) {
    String property = columns.propertyOf(id);
    String declared = labels.usualId(label);
    if (property.equalsIgnoreCase(declared)) {
      return declared;
    }
    if (flag != null && property.equals(id.name()) && flag.column() != null) {
      return flag.column();
    }
    return property.isEmpty() ? null : property;
  }

  private @Nullable ColumnType declaredIdType(Field id) {
    ColumnType declared = columns.declaredType(id);
    return declared == null && id.role() != Role.PROPERTY ? columns.idType() : declared;
  }

  private IdSpace spaceOf(Header header, Field id, String label, SeenTypes seen) {
    ColumnType declared = declaredIdType(id);
    if (declared != null && !List.of(ScalarType.LONG, ScalarType.STRING).contains(declared)) {
      throw header.failure("the ids in " + id.heading() + " must be of the type long or string");
    }
    String name = id.role() == Role.ID ? id.space() : label;
    IdSpace space = spaces.get(name);
    if (space == null) {
      ColumnType type = declared;
      if (type == null) {
        // As in Neo4j, an :ID column holds text, unless the label has integers already.
        boolean text = id.role() == Role.ID && !labels.seemsToHaveIntegerKeys(label);
        type = text ? ScalarType.STRING : columns.inferredKeyType(label, id, seen);
      }
      space = new IdSpace(name, type, tableBytesLeft);
      spaces.put(name, space);
    } else if (declared != null && !declared.equals(space.idType())) {
      throw header.failure("another file gives the ids of " + space + " a different type");
    }
    return space;
  }

  private EndColumns.Choice endColumns(EdgeFiles flag, Header header) {
    LabelColumn from = flag.from();
    LabelColumn to = flag.to();
    if (header.isAnnotated()) {
      return new EndColumns.Choice(
          from == null ? null : from.column(), to == null ? null : to.column());
    }
    if (flag.type() == null || from == null || to == null) {
      throw unnamedType(header);
    }
    return new EndColumns(header, flag.type(), endOf(from), endOf(to)).find();
  }

  private EndColumns.End endOf(LabelColumn flag) {
    Ends ends = Ends.parse(flag.label());
    String key = ends.property != null ? ends.property : labels.keyOf(ends.label);
    return new EndColumns.End(
        ends.label, key != null ? key : labels.usualId(ends.label), flag.column());
  }

  private static BulkException unnamedType(Header header) {
    return header.failure(
        "name the edges' type and their ends' labels, as in --edges OWNS:Person:Account="
            + header.file().name()
            + IF_TITLED);
  }

  private Layout.Edges layOutEdges(EdgeFiles flag, Header header, EndColumns.Choice ends) {
    Field typeField = header.withRole(Role.TYPE);
    if (flag.type() == null && typeField == null) {
      throw unnamedType(header);
    }
    Map<Integer, ColumnType> special = new HashMap<>();
    IdColumn from = end(header, ends.startIn(header), flag.from(), special);
    IdColumn to = end(header, ends.endIn(header), flag.to(), special);
    if (from.column() == to.column()) {
      throw header.failure("one column cannot hold both ends. Name each, as in Account.payer");
    }
    if (typeField != null) {
      special.put(typeField.index(), ScalarType.STRING);
    }
    String type = Objects.requireNonNullElse(flag.type(), "");
    if (!header.isAnnotated() && (isUnnamed(flag.from()) || isUnnamed(flag.to()))) {
      List<String> headings = header.file().header();
      choices.add(
          "%s goes from the column %s to %s"
              .formatted(type, headings.get(from.column()), headings.get(to.column())));
    }
    return new Layout.Edges(
        columns.layOut(header, true, type, special, ""), type, indexOf(typeField), from, to);
  }

  private IdColumn end(
      Header header,
      @Nullable Field field,
      @Nullable LabelColumn flag,
      Map<Integer, ColumnType> special) {
    if (field == null) {
      throw header.failure(
          "edges need a column for each end, but it has only " + header.headings());
    }
    String name = flag == null ? field.space() : flag.label();
    IdSpace space = spaceOfEnds(header, name);
    List<IdColumn> sources =
        vertices.stream()
            .map(Layout.Vertices::id)
            .filter(ids -> ids != null && ids.space().equals(space))
            .toList();
    ColumnType declared = sources.isEmpty() ? declaredIdType(field) : columns.declaredType(field);
    boolean bySpace = flag == null && space.equals(spaces.get(name));
    if (declared == null && !bySpace && hasKeysOfBothKinds(name)) {
      throw header.failure(
          "the files give %s both integer and text keys. %s".formatted(name, field.howToDeclare()));
    }
    special.put(field.index(), declared == null ? space.endType() : declared);
    return new IdColumn(
        field.index(),
        space,
        declared != null || (bySpace && sources.stream().anyMatch(IdColumn::declared)));
  }

  private boolean hasKeysOfBothKinds(String label) {
    return spaces.values().stream()
            .filter(space -> space.isOnlyOf(label))
            .map(IdSpace::idType)
            .distinct()
            .count()
        > 1;
  }

  /** The space of that name, or that of the label of that name, in the files or in the cluster. */
  private IdSpace spaceOfEnds(Header header, String name) {
    IdSpace named = spaces.get(name);
    if (named != null) {
      return named;
    }
    for (IdSpace space : spaces.values()) {
      if (space.isOnlyOf(name)) {
        return space;
      }
    }
    String key = labels.declaredKey(name);
    if (key == null) {
      Ends ends = Ends.parse(name);
      if (ends.property != null && ends.property.equals(labels.keyOf(ends.label))) {
        return spaceOfEnds(header, ends.label);
      }
      Unique constraint = labels.constraintOfEnds(ends.label, ends.property);
      if (constraint != null) {
        return spaceOfValues(header, name, constraint);
      }
      throw header.failure(
          name.isEmpty()
              ? "its ends are in the default id space, which no file of vertices has. Name their"
                  + " labels, as in :START_ID(Account)"
              : "its ends are in "
                  + name
                  + ", which is neither a label or id space of these"
                  + " files, nor a label with a key or such a unique constraint in the cluster");
    }
    labels.check(name, key, header.file().name());
    ColumnType type =
        labels.seemsToHaveIntegerKeys(name) ? ScalarType.INTEGER_OR_TEXT : ScalarType.STRING;
    IdSpace stored = new IdSpace(name, type, tableBytesLeft);
    stored.addFile(name, false, true);
    spaces.put(name, stored);
    return stored;
  }

  private IdSpace spaceOfValues(Header header, String name, Unique constraint) {
    labels.checkCarriers(constraint, header.file().name());
    IdSpace space = new IdSpace(name, ScalarType.INTEGER_OR_TEXT, tableBytesLeft);
    space.addFile(name, false, false);
    space.goBy(constraint);
    spaces.put(name, space);
    spacesOfValues.add(space);
    return space;
  }

  private static boolean isUnnamed(@Nullable LabelColumn end) {
    return end == null || end.column() == null;
  }

  private static int indexOf(@Nullable Field field) {
    return field == null ? Layout.NO_COLUMN : field.index();
  }
}
