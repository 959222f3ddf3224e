package keystone.bulk.mapping;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import keystone.bulk.ImportRequest;
import keystone.bulk.ImportTarget;
import keystone.bulk.cell.InferredType;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.crew.Crew;
import keystone.bulk.table.InputFile;
import keystone.bulk.table.ReadOptions;

/** Works out what every column of every file means, from the flags, the headers and the schema. */
public final class Mapping {
  private final Labels labels;
  private final ReadOptions reading;
  private final Columns columns;
  private final VertexLayouts vertexLayouts;
  private final EndSpaces endSpaces;
  private final Lookups lookups;
  private final RowTypes rowTypes = new RowTypes();
  private final Set<String> choices = new LinkedHashSet<>();
  private final List<Layout.Vertices> vertices = new ArrayList<>();
  private final List<Layout.Edges> edges = new ArrayList<>();

  /** Reads only headers and first rows, and changes nothing in the cluster. */
  public Mapping(ImportRequest request, Labels labels) {
    this.labels = labels;
    this.reading = request.reading();
    List<List<Header>> ofVertices =
        request.vertices().stream()
            .map(list -> headersOf(list.files(), list.key() == null ? "" : list.key().label()))
            .toList();
    List<List<Header>> ofEdges =
        request.edges().stream()
            .map(list -> headersOf(list.files(), Objects.requireNonNullElse(list.type(), "")))
            .toList();
    ColumnFlags flags =
        new ColumnFlags(
            request.columns(),
            reading,
            Stream.concat(ofVertices.stream(), ofEdges.stream()).flatMap(List::stream));
    AtomicLong tableBytesLeft = new AtomicLong(request.memoryBytes() / 2);
    columns = new Columns(flags);
    vertexLayouts = new VertexLayouts(labels, flags, columns, choices, tableBytesLeft);
    for (int list = 0; list < ofVertices.size(); list++) {
      noteHeader(ofVertices.get(list).getFirst());
      vertices.addAll(vertexLayouts.layOut(request.vertices().get(list), ofVertices.get(list)));
    }
    endSpaces = new EndSpaces(labels, vertices, tableBytesLeft);
    EdgeLayouts edgeLayouts = new EdgeLayouts(labels, flags, columns, choices, endSpaces);
    for (int list = 0; list < ofEdges.size(); list++) {
      noteHeader(ofEdges.get(list).getFirst());
      edges.addAll(edgeLayouts.layOut(request.edges().get(list), ofEdges.get(list)));
    }
    flags.refuseUnused();
    requireNoEarlierIds();
    List<IdSpace> ofEnds =
        edges.stream()
            .flatMap(file -> Stream.of(file.from().space(), file.to().space()))
            .distinct()
            .toList();
    lookups = new Lookups(labels, vertices, vertexLayouts.spaces(), ofEnds, tableBytesLeft);
  }

  public List<Layout.Vertices> vertices() {
    return vertices;
  }

  public List<Layout.Edges> edges() {
    return edges;
  }

  public Lookups lookups() {
    return lookups;
  }

  public RowTypes rowTypes() {
    return rowTypes;
  }

  /**
   * The lines that were taken for headers, and the columns that were taken for keys and ends though
   * neither a flag nor a header said so.
   */
  public Set<String> choices() {
    return choices;
  }

  /** Once every vertex is read: a line for each way in which edges find their ends. */
  public List<String> describeEnds() {
    return edges.stream()
        .filter(_ -> !reading.exported())
        .map(file ->
            "%s finds its starts by %s, and its ends by %s"
                .formatted(
                    file.type().isEmpty() ? file.cells().file().name() : file.type(),
                    describe(file.from().space()),
                    describe(file.to().space())))
        .distinct()
        .toList();
  }

  /** Has each column without a type take the one that its property has. Call it before reading. */
  public void followStoredTypes(ImportTarget target, Crew crew) {
    requireStoredTypes(target, crew);
    columns.inferred().values().forEach(InferredType::follow);
  }

  /** Checks the types that are known. Only behind the fence does the answer stay true. */
  public void requireStoredTypes(ImportTarget target, Crew crew) {
    columns.propertyTypes().lookUp(target, crew);
    columns.propertyTypes().requireAgreement();
  }

  /** Once each member has read some files: checks the rows that named their labels or types. */
  public void requireTypesOfRows(ImportTarget target, Crew crew) {
    if (rowTypes.moveTo(columns.propertyTypes(), crew)) {
      requireStoredTypes(target, crew);
    }
  }

  /** Once each member has read its vertices: tells all of them what any has found. */
  public void poolVertices(ImportTarget target, Crew crew) {
    labels.pool(crew);
    lookups.settle(crew);
    // Only now is it known what the ids are to rows that name their labels.
    requireNoEarlierIds();
    vertexLayouts.noteTypesOfIds();
    requireTypesOfRows(target, crew);
    endSpaces.withoutFiles().forEach(this::settleKeyType);
  }

  /** The types that are taken from values, by {@code Label.property}. */
  public Map<String, InferredType> inferredTypes() {
    return columns.inferred();
  }

  /** An export's ends are always its own vertices. */
  private void requireNoEarlierIds() {
    if (!reading.exported()) {
      endSpaces.requireNoEarlierIds();
    }
  }

  /** Ends are text unless the cluster or any file gives their label an integer key. */
  private void settleKeyType(IdSpace space) {
    Naming naming = Objects.requireNonNull(space.sharedNaming());
    PropertyTypes.Property key = new PropertyTypes.Property(false, naming.label(), naming.name());
    boolean givenIntegers =
        columns.propertyTypes().of(key, false).has(ScalarType.LONG)
            || endSpaces
                .idColumns()
                .map(Layout.IdColumn::space)
                .anyMatch(
                    own -> own.namings().contains(naming) && own.settledType() == ScalarType.LONG);
    if (space.holdsKeys()
        && !givenIntegers
        && !labels.seemsToHaveIntegers(naming.label(), naming.name())) {
      space.setIdType(ScalarType.STRING);
    }
  }

  private static String describe(IdSpace space) {
    Naming naming = space.sharedNaming();
    return naming == null ? space.toString() : naming.toString();
  }

  private List<Header> headersOf(List<Path> files, String owner) {
    return InputFile.of(files, reading).stream().map(file -> Header.of(file, owner)).toList();
  }

  private void noteHeader(Header header) {
    if (!header.file().isTyped() && !reading.exported()) {
      choices.add("%s has the header %s".formatted(header.file().name(), header.headings()));
      header.fields().stream()
          .filter(field -> !header.isAnnotated() && field.type() != null)
          .forEach(field ->
              choices.add(
                  "%s is read as the column %s with a type. If all of it is a name, pass --no-annotations"
                      .formatted(field.heading(), field.name())));
    }
  }
}
