package keystone.query.procedure;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Tokens;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.ValueType;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * {@code db.schema.nodeTypeProperties} and {@code relTypeProperties}: the properties that each set
 * of labels, or each type, has. No schema is kept, so as in Neo4j they read every element.
 */
final class SchemaSurvey {
  private static final Projection ROWS = new Projection(true, false, new int[0], true, false);
  private static final int ENTRY_BYTES = 256;

  private static final class Seen {
    final Set<String> types = new TreeSet<>();
    long count;
  }

  private static final class Group {
    final Map<String, Seen> properties = new TreeMap<>();
    long count;
  }

  private final Execution execution;
  private final Memory.Reservation memory;
  private final Map<List<String>, Group> groups = new LinkedHashMap<>();

  private SchemaSurvey(Execution execution) {
    this.execution = execution;
    this.memory = execution.memory().scope();
  }

  static List<List<?>> ofVertices(Execution execution) {
    SchemaSurvey survey = new SchemaSurvey(execution);
    Catalog catalog = execution.catalog();
    survey.read(
        new ReadSpec.Scan(ReadSpec.ANY_LABEL, List.of(), Limit.NONE, ROWS),
        (vertex, row) -> {
          int key = catalog.keyProperty(vertex.label());
          survey.add(
              LabelMarks.labelsOf(vertex.label(), row, catalog).stream().sorted().toList(),
              execution.entities().isKey(vertex, key) ? row.with(key, vertex.keyValue()) : row);
        });
    return survey.rows(true);
  }

  static List<List<?>> ofEdges(Execution execution) {
    SchemaSurvey survey = new SchemaSurvey(execution);
    Tokens types = execution.catalog().types();
    for (String type : types.names()) {
      survey.read(
          new ReadSpec.EdgeScan(types.token(type), false, List.of(), Limit.NONE, ROWS),
          (_, row) -> survey.add(List.of(type), row));
    }
    return survey.rows(false);
  }

  private void read(ReadSpec scan, BiConsumer<VertexId, PropertyMap> each) {
    try (Read read = execution.open(scan, ReadInput.NONE)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        execution.checkpoint();
        for (int row = 0; row < rows.size(); row++) {
          each.accept(rows.vertices().get(row), rows.wholeRows().get(row));
        }
      }
    }
  }

  private void add(List<String> names, PropertyMap row) {
    Group group = groups.computeIfAbsent(names, _ -> held(new Group()));
    group.count++;
    for (int i = 0; i < row.size(); i++) {
      String property = execution.catalog().properties().name(row.keyAt(i));
      if (!LabelMarks.isHidden(property)) {
        Seen seen = group.properties.computeIfAbsent(property, _ -> held(new Seen()));
        seen.count++;
        seen.types.add(typeOf(row.valueAt(i)));
      }
    }
  }

  private <T> T held(T entry) {
    memory.grow(ENTRY_BYTES);
    return entry;
  }

  private List<List<?>> rows(boolean withLabels) {
    List<List<?>> rows = new ArrayList<>();
    groups.forEach((names, group) -> {
      String title = names.stream().map(name -> ":`" + name + "`").collect(Collectors.joining());
      List<Object> start = withLabels ? List.of(title, names) : List.of(title);
      if (group.properties.isEmpty()) {
        rows.add(row(start, null, null, false));
      }
      group.properties.forEach((name, seen) ->
          rows.add(row(start, name, List.copyOf(seen.types), seen.count == group.count)));
    });
    return rows;
  }

  private static List<?> row(
      List<Object> start,
      @Nullable String property,
      @Nullable List<String> types,
      boolean mandatory) {
    List<@Nullable Object> row = new ArrayList<>(start);
    Collections.addAll(row, property, types, mandatory);
    return row;
  }

  /** Neo4j 5's name for it. */
  private static String typeOf(@Nullable Object value) {
    return switch (value) {
      case Long _ -> "Long";
      case Double _ -> "Double";
      case byte[] _ -> "ByteArray";
      case List<?> list -> (list.isEmpty() ? "String" : typeOf(list.getFirst())) + "Array";
      case null, default -> ValueType.of(value).displayName();
    };
  }
}
