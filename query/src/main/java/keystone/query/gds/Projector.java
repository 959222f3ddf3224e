package keystone.query.gds;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.ValueType;
import keystone.query.batch.Columns;
import keystone.query.execution.CreationStamps;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.graph.Footprint;
import keystone.query.graph.LabelScan;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link ProjectedGraph}, in the stable order, so that the same data gives the same
 * results.
 */
public final class Projector {
  private static final String ALL = "*";

  // With the room that growing arrays and tables keep.
  private static final int VERTEX_BYTES = 60;
  private static final int CELL_BYTES = 12;
  private static final int SCAN_BYTES = 128;

  private final Execution execution;
  private final Catalog catalog;
  private final Memory.Reservation memory;
  private final VertexColumn vertices = new VertexColumn(0);
  private final LongArrayList stamps = new LongArrayList();
  private final Long2IntOpenHashMap numberById = new Long2IntOpenHashMap();
  private final List<ReadSpec> scans = new ArrayList<>();

  private record Weight(String name, int property, double ifAbsent, DoubleArrayList values) {}

  public Projector(Execution execution) {
    this.execution = execution;
    if (CreationStamps.token(execution.catalog()) == Catalog.UNKNOWN) {
      execution.graph().createStampToken();
    }
    catalog = execution.catalog();
    memory = execution.reserve();
    numberById.defaultReturnValue(-1);
  }

  /** Takes the arguments of {@code gds.graph.project}. Call it once. */
  public ProjectedGraph project(
      @Nullable Object ofNodes, @Nullable Object ofEdges, Settings settings) {
    Object sharedProperties = settings.value("relationshipProperties", List.of());
    settings.complete();
    Map<String, BitSet> labels = new TreeMap<>();
    Map<String, ProjectedGraph.Edges> types = new TreeMap<>();
    try {
      Settings.byName(ofNodes, "label")
          .forEach((name, own) -> labels.put(name, readLabel(name, own)));
      Settings.byName(ofEdges, "type")
          .forEach((name, own) -> types.put(name, readType(name, own, sharedProperties)));
      return new ProjectedGraph(
          vertices,
          stamps,
          numberById,
          labels,
          types,
          scans,
          memory.bytes(),
          execution.statementTime());
    } catch (KeystoneException e) {
      throw e.code() != ErrorCode.LIMIT_EXCEEDED
          ? e
          : new KeystoneException(
              e.code(),
              "The graph is too large to project. Take it to another tool with `keystone export --format parquet`. "
                  + e.getMessage(),
              e);
    } finally {
      memory.release();
    }
  }

  private BitSet readLabel(String name, Settings settings) {
    String label = settings.text("label", name);
    settings.complete();
    List<LabelScan> carriers =
        label.equals(ALL)
            ? List.of(new LabelScan(ReadSpec.ANY_LABEL, List.of()))
            : LabelScan.allOf(label, catalog);
    if (carriers.isEmpty()
        || !(label.equals(ALL) || execution.graph().visibility().listsLabel(label))) {
      throw Settings.failure("Invalid node projection: there is no label `" + label + "`");
    }
    BitSet members = new BitSet();
    for (LabelScan scan : carriers) {
      Projection ids =
          new Projection(true, false, new int[] {CreationStamps.token(catalog)}, false, false);
      forEachRow(
          new ReadSpec.Scan(scan.carrier(), scan.filters(), Limit.NONE.withStable(true), ids),
          (rows, row) ->
              members.set(
                  add(
                      rows.vertices().get(row),
                      CreationStamps.stampBy(
                          rows.vertices().get(row), rows.property(0).get(row), catalog))));
    }
    memory.grow(members.size() / Byte.SIZE);
    return members;
  }

  private int add(VertexId vertex, long stamp) {
    int known = numberById.putIfAbsent(execution.idOf(vertex), vertices.size());
    if (known >= 0) {
      return known;
    }
    memory.grow(VERTEX_BYTES + Footprint.of(vertex.text()));
    vertices.add(vertex);
    stamps.add(stamp);
    return vertices.size() - 1;
  }

  private int numberOf(VertexId vertex) {
    int number = numberById.get(execution.uncheckedIdOf(vertex));
    return number >= 0 && (vertex.text() == null || vertex.equals(vertices.get(number)))
        ? number
        : -1;
  }

  private ProjectedGraph.Edges readType(String name, Settings settings, Object sharedProperties) {
    String type = settings.text("type", name);
    Orientation orientation = settings.choice("orientation", Orientation.NATURAL);
    List<Weight> weights =
        weightsOf(List.of(sharedProperties, settings.value("properties", List.of())));
    settings.complete();
    int named = catalog.types().token(type);
    if (!type.equals(ALL)
        && (named == Catalog.UNKNOWN || !execution.graph().visibility().showsEdges(named))) {
      throw Settings.failure("Invalid relationship projection: there is no type `" + type + "`");
    }
    ProjectedGraph.Edges edges =
        new ProjectedGraph.Edges(
            new IntArrayList(),
            new IntArrayList(),
            weights.stream().collect(Collectors.toMap(Weight::name, Weight::values)));
    Projection columns =
        new Projection(
            true, false, weights.stream().mapToInt(Weight::property).toArray(), false, false);
    for (int token :
        type.equals(ALL) ? Columns.sequence(catalog.types().names().size()) : new int[] {named}) {
      forEachRow(
          new ReadSpec.EdgeScan(token, true, List.of(), Limit.NONE.withStable(true), columns),
          (rows, row) -> {
            int start = numberOf(rows.starts().get(row));
            int end = start < 0 ? start : numberOf(rows.vertices().get(row));
            if (end >= 0 && orientation.goesForwards()) {
              add(edges, start, end, weights, rows, row);
            }
            if (end >= 0 && orientation.goesBackwards()) {
              add(edges, end, start, weights, rows, row);
            }
          });
    }
    return edges;
  }

  private List<Weight> weightsOf(Object properties) {
    List<Weight> weights = new ArrayList<>();
    Settings.byName(properties, "property")
        .forEach((name, own) -> {
          String stored = own.text("property", name);
          int token = catalog.properties().token(stored);
          if (token == Catalog.UNKNOWN || !execution.graph().visibility().listsProperty(token)) {
            throw Settings.failure(
                "Invalid relationship projection: there is no property `" + stored + "`");
          }
          weights.add(
              new Weight(
                  name,
                  token,
                  asNumber("defaultValue", own.value("defaultValue", Double.NaN)),
                  new DoubleArrayList()));
          own.complete();
        });
    return weights;
  }

  private void add(
      ProjectedGraph.Edges edges, int from, int to, List<Weight> weights, Rows rows, int row) {
    memory.grow(CELL_BYTES * (1L + weights.size()));
    edges.from().add(from);
    edges.to().add(to);
    for (int i = 0; i < weights.size(); i++) {
      Weight weight = weights.get(i);
      Object value = rows.property(i).get(row);
      weight.values.add(value == null ? weight.ifAbsent : asNumber(weight.name, value));
    }
  }

  private static double asNumber(String name, Object value) {
    if (value instanceof Number number) {
      return number.doubleValue();
    }
    throw Settings.failure(
        "`%s` must be a number, and not a %s".formatted(name, ValueType.of(value).displayName()));
  }

  private void forEachRow(ReadSpec scan, ObjIntConsumer<Rows> visitor) {
    memory.grow(SCAN_BYTES);
    scans.add(scan);
    try (Read read = execution.open(scan, ReadInput.NONE)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int row = 0; row < rows.size(); row++) {
          visitor.accept(rows, row);
        }
        execution.checkpoint();
      }
    }
  }
}
