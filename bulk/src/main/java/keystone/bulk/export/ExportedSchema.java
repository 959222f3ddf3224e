package keystone.bulk.export;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Index;
import keystone.model.catalog.IndexKind;
import keystone.model.catalog.IndexType;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeProperty;
import keystone.model.catalog.Unique;
import org.jspecify.annotations.Nullable;

/**
 * The schema of an exported graph, as rows of its manifest. Labels, types and properties are
 * spelled as in its files.
 *
 * <pre>
 * key,NAME,LABEL,PROPERTY,whether it says IS KEY[,yields]
 * unique,NAME,LABEL,PROPERTY...
 * constraint,NAME,KIND,whether it is on edges,VALUE_TYPE,LABEL_OR_TYPE,PROPERTY...
 * node-index,NAME,LABEL,PROPERTY...
 * edge-index,NAME,TYPE,PROPERTY...
 * node-search,NAME,KIND,ANALYZER,the number of labels,LABEL...,PROPERTY...
 * edge-search,NAME,KIND,ANALYZER,the number of types,TYPE...,PROPERTY...
 * time,TYPE,PROPERTY,RECENT_WINDOW[,RETENTION_SECONDS,UNIT,DROP_LATE_EDGES,ALLOW_OTHER_TIMES]
 * </pre>
 */
record ExportedSchema(
    List<Key> keys, List<Constraint> constraints, List<Rule> rules, List<Time> times) {
  record Key(String name, String label, String property, Catalog.Key.Origin origin) {
    private static final String YIELDS = "yields";

    static Key read(List<String> row) {
      Catalog.Key.Origin unsaid =
          row.size() > 5 && row.get(5).equals(YIELDS)
              ? Catalog.Key.Origin.IS_UNIQUE
              : Catalog.Key.Origin.IMPLIED;
      return new Key(
          row.get(1),
          row.get(2),
          row.get(3),
          Boolean.parseBoolean(row.get(4)) ? Catalog.Key.Origin.IS_KEY : unsaid);
    }

    List<String> cells() {
      return row(
          List.of("key", name, label, property, origin == Catalog.Key.Origin.IS_KEY),
          origin == Catalog.Key.Origin.IS_UNIQUE ? List.of(YIELDS) : List.of());
    }
  }

  record Constraint(String name, ConstraintType type, String labelOrType, List<String> properties) {
    static Constraint of(Unique unique, Catalog catalog) {
      return new Constraint(
          unique.name(),
          unique.type(),
          unique.subject(catalog),
          unique.properties().stream().map(catalog.properties()::name).toList());
    }

    static Constraint read(List<String> row) {
      if (row.getFirst().equals("unique")) {
        return new Constraint(
            row.get(1), ConstraintType.UNIQUE_VERTICES, row.get(2), row.subList(3, row.size()));
      }
      List<String> valueTypes =
          row.get(4).isEmpty() ? List.of() : List.of(row.get(4).split(" \\| ", -1));
      return new Constraint(
          row.get(1),
          new ConstraintType(
              ConstraintType.Kind.valueOf(row.get(2)),
              Boolean.parseBoolean(row.get(3)),
              valueTypes),
          row.get(5),
          row.subList(6, row.size()));
    }

    List<String> cells() {
      return row(
          type.equals(ConstraintType.UNIQUE_VERTICES)
              ? List.of("unique", name, labelOrType)
              : List.of(
                  "constraint", name, type.kind(), type.onEdges(), type.valueType(), labelOrType),
          properties);
    }
  }

  /** An index. */
  record Rule(
      Kind kind, String name, IndexType type, List<String> labelsOrTypes, List<String> properties) {
    static Rule read(Kind kind, List<String> row) {
      if (!kind.hasType()) {
        return new Rule(
            kind, row.get(1), IndexType.RANGE, row.subList(2, 3), row.subList(3, row.size()));
      }
      int end = 5 + Integer.parseInt(row.get(4));
      IndexType type = new IndexType(IndexKind.valueOf(row.get(2)), row.get(3));
      return new Rule(kind, row.get(1), type, row.subList(5, end), row.subList(end, row.size()));
    }

    List<String> cells() {
      List<?> start =
          kind.hasType()
              ? List.of(kind.word, name, type.kind(), type.analyzer(), labelsOrTypes.size())
              : List.of(kind.word, name);
      return row(row(start, labelsOrTypes), properties);
    }
  }

  /** A time property. Its retention, if it has one, is stopped. */
  record Time(String type, String property, long recentWindow, @Nullable Retention retention) {}

  enum Kind {
    VERTEX_INDEX("node-index"),
    EDGE_INDEX("edge-index"),
    VERTEX_SEARCH("node-search"),
    EDGE_SEARCH("edge-search");

    private final String word;

    Kind(String word) {
      this.word = word;
    }

    boolean isOnEdges() {
      return word.startsWith("edge-");
    }

    boolean hasType() {
      return this == VERTEX_SEARCH || this == EDGE_SEARCH;
    }
  }

  /** A constraint that is still being built is left out, since the graph may break it. */
  static ExportedSchema of(Catalog catalog) {
    return new ExportedSchema(
        catalog.keys().stream()
            .map(key ->
                new Key(
                    key.name(),
                    catalog.labels().name(key.label()),
                    catalog.properties().name(key.property()),
                    key.origin()))
            .toList(),
        catalog.uniques().stream()
            .filter(Unique::isReady)
            .map(each -> Constraint.of(each, catalog))
            .toList(),
        catalog.declaredIndexes().stream().map(each -> ruleOf(each, catalog)).toList(),
        catalog.timeProperties().stream().map(time -> timeOf(time, catalog)).toList());
  }

  static Rule ruleOf(Index index, Catalog catalog) {
    Kind range = index.onEdges() ? Kind.EDGE_INDEX : Kind.VERTEX_INDEX;
    Kind search = index.onEdges() ? Kind.EDGE_SEARCH : Kind.VERTEX_SEARCH;
    return new Rule(
        index.isRange() ? range : search,
        index.name(),
        index.type(),
        catalog.subjectsOf(index),
        index.properties().stream().map(catalog.properties()::name).toList());
  }

  /** Passes over rows of other kinds. */
  static ExportedSchema read(List<List<String>> rows) {
    ExportedSchema schema =
        new ExportedSchema(
            new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (List<String> row : rows) {
      switch (row.getFirst()) {
        case "key" -> schema.keys.add(Key.read(row));
        case "unique", "constraint" -> schema.constraints.add(Constraint.read(row));
        case "time" ->
            schema.times.add(
                new Time(
                    row.get(1),
                    row.get(2),
                    Long.parseLong(row.get(3)),
                    row.size() > 4 ? readRetention(row.subList(4, row.size())) : null));
        default ->
            Stream.of(Kind.values())
                .filter(kind -> kind.word.equals(row.getFirst()))
                .map(kind -> Rule.read(kind, row))
                .forEach(schema.rules::add);
      }
    }
    return schema;
  }

  List<List<String>> rows() {
    List<List<String>> rows = new ArrayList<>();
    keys.forEach(key -> rows.add(key.cells()));
    constraints.forEach(constraint -> rows.add(constraint.cells()));
    rules.forEach(rule -> rows.add(rule.cells()));
    times.forEach(time ->
        rows.add(
            row(
                List.of("time", time.type, time.property, time.recentWindow),
                cellsOf(time.retention))));
    return rows;
  }

  private static Time timeOf(TimeProperty time, Catalog catalog) {
    Retention running = time.retention();
    return new Time(
        catalog.types().name(time.type()),
        catalog.properties().name(time.property()),
        time.recentWindow(),
        running == null
            ? null
            : Retention.stopped(running.seconds(), running.unit(), running.rules()));
  }

  private static List<?> cellsOf(@Nullable Retention retention) {
    return retention == null
        ? List.of()
        : List.of(
            retention.seconds(),
            retention.unit(),
            retention.rules().dropsLateEdges(),
            retention.rules().allowsOtherTimes());
  }

  private static Retention readRetention(List<String> cells) {
    return Retention.stopped(
        Long.parseLong(cells.get(0)),
        Retention.Unit.valueOf(cells.get(1)),
        Retention.Rules.of(Boolean.parseBoolean(cells.get(2)), Boolean.parseBoolean(cells.get(3))));
  }

  private static List<String> row(List<?> start, List<?> rest) {
    return Stream.concat(start.stream(), rest.stream()).map(String::valueOf).toList();
  }
}
