package keystone.query.execution;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.column.Column;
import keystone.model.column.VertexColumn;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.ElementIds;
import keystone.query.batch.Batch;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a variable on its vertex from one transaction of a statement to the next. A vertex value is
 * only a label and a key, and in between anyone may delete the vertex and use its key again. So a
 * value leaves a transaction with its vertex's {@link LabelMarks#CREATION_STAMP}, and is a deleted
 * vertex in the next unless that has the same one.
 *
 * <p>Vertices get stamps only once the property has a name, which the first statement that needs
 * them or frees a key makes. So whoever uses a key again knows the name.
 *
 * <p>A label without a present or former key needs none, since it generates no id twice. But it may
 * generate one that a vertex had under a key that was dropped. So such vertices share a stamp that
 * is not stored, and that no keyed vertex has.
 */
public final class CreationStamps {
  private static final long NONE = -1;
  private static final long ABSENT = -2;
  private static final long GENERATED = -3;

  /** Starts the text of a value that has a stamp in it. No key has half of a surrogate pair. */
  private static final String PACKED = String.valueOf(Character.MIN_LOW_SURROGATE);

  record Stamped(VertexId vertex, long stamp) {
    VertexId packed() {
      return stamp == GENERATED
          ? vertex
          : VertexId.of(vertex.label(), PACKED + stamp + " " + ElementIds.of(vertex));
    }

    static Stamped unpacked(VertexId value) {
      String text = value.text();
      if (text == null || !text.startsWith(PACKED)) {
        return new Stamped(value, GENERATED);
      }
      int space = text.indexOf(' ');
      return new Stamped(
          requireNonNull(ElementIds.vertexOf(text.substring(space + 1))),
          Long.parseLong(text, PACKED.length(), space, 10));
    }
  }

  private CreationStamps() {}

  /** The property's token, or {@link Catalog#UNKNOWN} while vertices get no stamps. */
  public static int token(Catalog catalog) {
    return catalog.properties().token(LabelMarks.CREATION_STAMP);
  }

  /** Makes values ready to leave this transaction, in at most one round for a batch of vertices. */
  public static Column[] pack(Execution execution, Column... columns) {
    Entities entities = execution.entities();
    List<VertexId> keyed = keyedIn(execution, columns);
    Map<VertexId, Long> stamps =
        stampsOf(execution, keyed.stream().filter(vertex -> !entities.isDeleted(vertex)).toList());
    Map<VertexId, VertexId> packed = new HashMap<>();
    for (VertexId vertex : keyed) {
      VertexId original = entities.replacements.original(vertex);
      Long stamp =
          entities.isDeleted(vertex) ? entities.stampOfDeleted(vertex) : stamps.get(vertex);
      packed.put(vertex, new Stamped(original, stamp == null ? ABSENT : stamp).packed());
    }
    return replaced(columns, packed);
  }

  /** Gives values that were packed their meaning in this transaction, and loads their rows. */
  static Column[] unpack(Execution execution, Column... columns) {
    Entities entities = execution.entities();
    List<VertexId> keyed = keyedIn(execution, columns);
    entities.loadOrMarkDeleted(
        keyed.stream().map(value -> Stamped.unpacked(value).vertex).distinct().toList());
    Map<VertexId, VertexId> unpacked = new HashMap<>();
    for (VertexId value : keyed) {
      Stamped was = Stamped.unpacked(value);
      VertexId vertex = was.vertex;
      boolean alive =
          !entities.isDeleted(vertex)
              && stampOf(vertex, entities.row(vertex), execution.catalog()) == was.stamp;
      unpacked.put(value, alive ? vertex : entities.standInFor(was));
    }
    return replaced(columns, unpacked);
  }

  private static List<VertexId> keyedIn(Execution execution, Column[] columns) {
    Set<VertexId> all = new LinkedHashSet<>();
    Vertices.forEach(execution, columns, all::add, _ -> {});
    Catalog catalog = execution.catalog();
    // A packed value has a text, even if its label's key has been dropped since.
    return all.stream()
        .filter(vertex -> vertex.text() != null || catalog.hasOrHadKey(vertex.label()))
        .toList();
  }

  /** Those of the vertices that exist. */
  public static Map<VertexId, Long> stampsOf(Execution execution, List<VertexId> vertices) {
    int[] property = {token(execution.catalog())};
    ReadSpec spec =
        new ReadSpec.Fetch(List.of(), new Projection(false, false, property, false, false));
    Map<VertexId, Long> stamps = new HashMap<>();
    for (int from = 0; from < vertices.size(); from += Batch.ROWS) {
      List<VertexId> some = vertices.subList(from, Math.min(vertices.size(), from + Batch.ROWS));
      try (Read read =
          execution.open(spec, ReadInput.of(VertexColumn.of(some.toArray(VertexId[]::new))))) {
        for (Rows rows = read.next(); rows != null; rows = read.next()) {
          for (int row = 0; row < rows.groupCount(); row++) {
            VertexId vertex = some.get(rows.input(row));
            stamps.put(vertex, stampBy(vertex, rows.property(0).get(row), execution.catalog()));
          }
        }
      }
    }
    return stamps;
  }

  static long stampOf(VertexId vertex, PropertyMap row, Catalog catalog) {
    return stampBy(vertex, row.get(token(catalog)), catalog);
  }

  /** A vertex's stamp, given its value of the property. */
  public static long stampBy(VertexId vertex, @Nullable Object property, Catalog catalog) {
    if (property instanceof Long stamp) {
      return stamp;
    }
    return catalog.hasOrHadKey(vertex.label()) ? NONE : GENERATED;
  }

  private static Column[] replaced(Column[] columns, Map<VertexId, VertexId> replacements) {
    replacements.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
    return replacements.isEmpty()
        ? columns
        : Arrays.stream(columns)
            .map(column -> Vertices.replaced(column, old -> replacements.getOrDefault(old, old)))
            .toArray(Column[]::new);
  }
}
