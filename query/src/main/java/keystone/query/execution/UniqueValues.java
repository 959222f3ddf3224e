package keystone.query.execution;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.column.Column;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.Values;
import keystone.query.batch.Batch;
import keystone.query.batch.Grouper;
import keystone.query.graph.Footprint;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Keeps unique constraints, at the end of a statement. A writer looks its values up at its own
 * version, and holds their name. So of two that give the same values, the later either finds the
 * first's vertex, or conflicts with it and finds it when replayed.
 */
final class UniqueValues {
  private final Execution execution;
  private final Map<Catalog.Index, Set<VertexId>> written = new LinkedHashMap<>();

  UniqueValues(Execution execution) {
    this.execution = execution;
    for (Catalog.Index index : execution.catalog().indexes()) {
      if (index.unique()) {
        written.put(index, new LinkedHashSet<>());
      }
    }
  }

  /** Notes that a vertex has been given these properties. */
  void note(VertexId vertex, PropertyMap given) {
    written.forEach((index, vertices) -> {
      if (index.labelOrType() == vertex.label()
          && index.properties().stream().anyMatch(property -> given.get(property) != null)) {
        vertices.add(vertex);
      }
    });
  }

  /** For a stand-in that has been replaced. */
  void forget(VertexId vertex) {
    written.values().forEach(vertices -> vertices.remove(vertex));
  }

  /** Throws if a noted vertex now has the same values as another. */
  void check() {
    written.forEach((index, vertices) -> {
      List<VertexId> alive =
          vertices.stream().filter(vertex -> !execution.entities().isDeleted(vertex)).toList();
      for (int from = 0; from < alive.size(); from += Batch.ROWS) {
        try (Memory.Scope _ = execution.memory().enter()) {
          check(index, alive.subList(from, Math.min(alive.size(), from + Batch.ROWS)));
        }
      }
    });
  }

  private void check(Catalog.Index index, List<VertexId> vertices) {
    execution.entities().load(vertices);
    List<Object> entries = new ArrayList<>();
    for (VertexId vertex : vertices) {
      PropertyMap row = execution.entities().row(vertex);
      List<@Nullable Object> entry =
          index.properties().stream().<@Nullable Object>map(row::get).toList();
      // Null and NaN equal nothing.
      if (Boolean.TRUE.equals(Values.equal(entry, entry))) {
        entries.add(entry);
        PropertyMap named = PropertyMap.EMPTY;
        for (int property : index.properties()) {
          named = named.with(property, row.get(property));
        }
        execution
            .graph()
            .writes()
            .holdName(HeldNames.of(vertex.label(), named, execution.catalog()));
      }
    }
    if (!entries.isEmpty()) {
      requireOneOwnerEach(index, entries);
    }
  }

  /** The read sees the transaction's own writes, so it finds each entry at least once. */
  private void requireOneOwnerEach(Catalog.Index index, List<Object> entries) {
    int[] properties = index.properties().stream().mapToInt(Integer::intValue).toArray();
    List<Filter> filters =
        IntStream.range(0, properties.length)
            .mapToObj(i ->
                new Filter(
                    properties[i],
                    Comparison.IN,
                    entries.stream().map(entry -> ((List<?>) entry).get(i)).toList()))
            .toList();
    ReadSpec lookup =
        new ReadSpec.Scan(
            index.labelOrType(),
            filters,
            Limit.NONE,
            new Projection(false, false, properties, false, false));
    Grouper owners = new Grouper(properties.length);
    int found = 0;
    try (Read read = execution.open(lookup, ReadInput.NONE)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        execution.memory().scope().grow(Footprint.ofChunk(rows));
        Column[] values =
            IntStream.range(0, properties.length).mapToObj(rows::property).toArray(Column[]::new);
        int[] groups = owners.addAll(null, values);
        for (int row = 0; row < rows.size(); row++) {
          if (groups[row] != found++) {
            throw duplicate(index);
          }
        }
      }
    }
  }

  private KeystoneException duplicate(Catalog.Index index) {
    Catalog catalog = execution.catalog();
    return new KeystoneException(
        ErrorCode.CONSTRAINT_VIOLATED,
        "A node already exists with label `%s` and the same %s, which the constraint `%s` forbids"
            .formatted(
                catalog.labels().name(index.labelOrType()),
                index.properties().stream().map(catalog.properties()::name).toList(),
                index.name()));
  }
}
