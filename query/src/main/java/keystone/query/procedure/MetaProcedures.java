package keystone.query.procedure;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.read.ReadSpec;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/** {@code apoc.meta}, from which tools learn what the graph holds. */
final class MetaProcedures {
  private static final String STATS =
      "labelCount: INTEGER, relTypeCount: INTEGER, propertyKeyCount: INTEGER, nodeCount: INTEGER,"
          + " relCount: INTEGER, labels: MAP, relTypes: MAP, relTypesCount: MAP";

  static final List<Definition> ALL =
      List.of(
          Definition.of(
              Access.READ,
              "apoc.meta.data(config?: MAP) (label: STRING, property: STRING, count: INTEGER, unique: BOOLEAN,"
                  + " index: BOOLEAN, existence: BOOLEAN, type: STRING, array: BOOLEAN, sample: LIST OR NULL,"
                  + " left: INTEGER, right: INTEGER, other: LIST<STRING>, otherLabels: LIST<STRING>, elementType: STRING)",
              "The properties and edges of each label and type, from a sample.",
              call -> new MetaProcedures(call).data()),
          Definition.of(
              Access.READ,
              "apoc.meta.schema(config?: MAP) (value: MAP)",
              "The same as one map, with exact counts of each label and type.",
              call ->
                  Stream.of(
                      List.of(new MetaProcedures(call).schema(new GraphCounts(call.execution()))))),
          Definition.of(
              Access.READ,
              "apoc.meta.stats() (" + STATS + ", stats: MAP)",
              "Exact counts by label and type. relTypes and stats read every vertex.",
              MetaProcedures::stats));

  private final Catalog catalog;
  private final GraphSample sample;

  private MetaProcedures(Call call) {
    catalog = call.catalog();
    sample = new GraphSample(call.execution(), call.map(0));
  }

  private Stream<List<?>> data() {
    Stream.Builder<List<?>> rows = Stream.builder();
    sample.types.forEach((type, properties) ->
        properties.forEach((name, kind) -> rows.add(propertyRow(true, type, name, kind))));
    sample.labels.forEach((label, seen) -> {
      seen.edges()
          .forEach((type, edges) ->
              rows.add(edgesRow(type, label, edges, "relationship"))
                  .add(edgesRow(label, type, edges, "node")));
      seen.properties().forEach((name, kind) -> rows.add(propertyRow(false, label, name, kind)));
    });
    return rows.build();
  }

  private List<?> propertyRow(boolean ofEdges, String owner, String name, ValueType kind) {
    return Arrays.<@Nullable Object>asList(
        owner,
        name,
        0L,
        !ofEdges && isUnique(owner, name),
        isIndexed(ofEdges, owner, name),
        false,
        nameOf(kind),
        nameOf(kind).equals("LIST"),
        null,
        0L,
        0L,
        List.of(),
        List.of(),
        ofEdges ? "relationship" : "node");
  }

  private static List<?> edgesRow(
      String owner, String name, GraphSample.Edges edges, String element) {
    long vertices = edges.degrees.getCount();
    return Arrays.<@Nullable Object>asList(
        owner,
        name,
        vertices,
        false,
        false,
        false,
        "RELATIONSHIP",
        edges.degrees.getMax() > 1,
        null,
        edges.degrees.getSum() / vertices,
        edges.incoming / vertices,
        List.copyOf(edges.farLabels),
        List.of(),
        element);
  }

  private Map<String, Object> schema(GraphCounts counts) {
    Map<String, Long> vertices = counts.byLabel();
    Map<String, Long> edges = counts.byType();
    Map<String, Object> schema = new TreeMap<>();
    sample.labels.forEach((label, seen) ->
        schema.put(
            label,
            Map.of(
                "type",
                "node",
                "count",
                vertices.getOrDefault(label, 0L),
                "labels",
                List.of(),
                "properties",
                describe(false, label, seen.properties()),
                "relationships",
                relationshipsOf(label))));
    sample.types.forEach((type, properties) ->
        schema.put(
            sample.labels.containsKey(type) ? type + " (RELATIONSHIP)" : type,
            Map.of(
                "type",
                "relationship",
                "count",
                edges.getOrDefault(type, 0L),
                "properties",
                describe(true, type, properties))));
    return schema;
  }

  /** A type that goes both ways is given as outgoing. */
  private Map<String, Object> relationshipsOf(String label) {
    Map<String, Object> all = new TreeMap<>();
    sample.types.forEach((type, properties) -> {
      Map<String, GraphSample.Edges> byStart = new TreeMap<>();
      sample.labels.forEach((start, seen) ->
          Optional.ofNullable(seen.edges().get(type))
              .ifPresent(edges -> byStart.put(start, edges)));
      GraphSample.Edges own = byStart.get(label);
      byStart
          .values()
          .removeIf(edges -> own == null ? !edges.farLabels.contains(label) : !edges.equals(own));
      if (!byStart.isEmpty()) {
        all.put(
            type,
            Map.of(
                "direction",
                own == null ? "in" : "out",
                "count",
                byStart.values().stream().mapToLong(edges -> edges.degrees.getSum()).sum(),
                "labels",
                List.copyOf(own == null ? byStart.keySet() : own.farLabels),
                "properties",
                describe(true, type, properties)));
      }
    });
    return all;
  }

  private Map<String, Object> describe(
      boolean ofEdges, String owner, Map<String, ValueType> properties) {
    Map<String, Object> all = new TreeMap<>();
    properties.forEach((name, kind) ->
        all.put(
            name,
            Map.of(
                "type",
                nameOf(kind),
                "indexed",
                isIndexed(ofEdges, owner, name),
                "existence",
                false,
                ofEdges ? "array" : "unique",
                ofEdges ? nameOf(kind).equals("LIST") : isUnique(owner, name))));
    return all;
  }

  private boolean isUnique(String label, String property) {
    return covers(IndexProcedures.ofConstraints(catalog), false, label, property);
  }

  private boolean isIndexed(boolean ofEdges, String owner, String property) {
    return covers(
        Stream.concat(
            catalog.indexes().stream().filter(part -> !part.isOfCarrier(catalog.properties())),
            IndexProcedures.ofConstraints(catalog)),
        ofEdges,
        owner,
        property);
  }

  private boolean covers(Stream<Index> indexes, boolean ofEdges, String owner, String property) {
    return indexes.anyMatch(index ->
        index.onEdges() == ofEdges
            && index.labelOrType() == (ofEdges ? catalog.types() : catalog.labels()).token(owner)
            && index.properties().contains(catalog.properties().token(property)));
  }

  private static String nameOf(ValueType kind) {
    return kind == ValueType.BYTES ? "LIST" : kind.name();
  }

  /** Spark cuts its pages by these counts, so an estimate would lose rows. */
  private static Stream<List<?>> stats(Call call) {
    GraphCounts counts = new GraphCounts(call.execution());
    Map<String, Long> labels = counts.byLabel();
    Map<String, Long> types = counts.byType();
    Map<String, Long> patterns =
        call.read().contains("relTypes") || call.read().contains("stats")
            ? counts.byPattern()
            : new TreeMap<>();
    types.forEach((type, count) -> patterns.put("()-[:" + type + "]->()", count));
    Map<String, Object> stats = new LinkedHashMap<>();
    stats.put("labelCount", (long) labels.size());
    stats.put("relTypeCount", (long) types.size());
    stats.put("propertyKeyCount", SchemaProcedures.propertyKeys(call).count());
    stats.put("nodeCount", counts.vertices(ReadSpec.ANY_LABEL, List.of()));
    stats.put("relCount", types.values().stream().mapToLong(count -> count).sum());
    stats.put("labels", labels);
    stats.put("relTypes", patterns);
    stats.put("relTypesCount", types);
    return Stream.of(Stream.concat(stats.values().stream(), Stream.of(stats)).toList());
  }
}
