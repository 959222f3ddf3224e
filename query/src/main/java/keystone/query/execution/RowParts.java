package keystone.query.execution;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Tokens;
import keystone.model.column.Column;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.query.graph.Footprint;
import keystone.query.graph.Graph;
import org.jspecify.annotations.Nullable;

/**
 * Vertices' properties, each fetched when it is first used, for a run that {@link Graph#mayMove}.
 * Any change of what such a run has read makes it start again, so it avoids whole rows.
 */
final class RowParts extends VertexRows {
  /** A null value says that the vertex lacks the property. */
  private final Map<VertexId, PropertyMap> parts = new HashMap<>();

  private final Map<VertexId, List<VertexId>> batches = new HashMap<>();
  private int[] marks = {};
  private int namesSeen;

  RowParts(Execution execution, Set<VertexId> deleted) {
    super(execution, deleted);
  }

  @Override
  void load(Column... columns) {
    // Each column is likely to be asked for other properties.
    for (Column column : columns) {
      super.load(column);
    }
  }

  @Override
  void load(List<VertexId> vertices) {
    inBatches(vertices, this::expect);
  }

  @Override
  @Nullable PropertyMap with(VertexId vertex, int property) {
    return partOrWhole(vertex, () -> new int[] {property});
  }

  @Override
  @Nullable PropertyMap with(VertexId vertex, Supplier<IntStream> properties) {
    return partOrWhole(vertex, () -> properties.get().toArray());
  }

  @Override
  @Nullable PropertyMap withMarks(VertexId vertex) {
    return partOrWhole(vertex, this::marks);
  }

  @Override
  List<VertexId> batchOf(VertexId vertex) {
    return batches.getOrDefault(vertex, List.of(vertex));
  }

  @Override
  void patched(VertexId vertex, PropertyMap patch) {
    super.patched(vertex, patch);
    parts.computeIfPresent(vertex, (_, part) -> part.then(patch));
  }

  @Override
  void forgetFetched() {
    super.forgetFetched();
    parts.clear();
    batches.clear();
  }

  /** Notes that whatever is asked of one of these will be asked of the others. */
  private void expect(List<VertexId> batch) {
    // Whether a write is blind does not depend on how its rows are fetched.
    execution.graph().writes().noteRead(WHOLE_ROWS, columnOf(batch));
    if (batch.size() > 1) {
      batch.forEach(vertex -> batches.put(vertex, batch));
      memory.grow((long) ENTRY_BYTES * batch.size());
    }
  }

  private int[] marks() {
    Tokens names = execution.catalog().properties();
    if (namesSeen != names.names().size()) {
      namesSeen = names.names().size();
      marks = execution.names().marks().stream().mapToInt(LabelMarks.Mark::property).toArray();
    }
    return marks;
  }

  private @Nullable PropertyMap partOrWhole(VertexId vertex, Supplier<int[]> wanted) {
    if (!isMissing(vertex)) {
      return whole(vertex);
    }
    load(List.of(vertex));
    int[] properties = wanted.get();
    if (lacks(vertex, properties)) {
      fetchParts(
          batchOf(vertex).stream().filter(each -> lacks(each, properties)).toList(), properties);
    }
    return lacks(vertex, properties)
        ? whole(vertex)
        : PropertyMap.EMPTY.patched(requireNonNull(parts.get(vertex)));
  }

  private boolean lacks(VertexId vertex, int[] properties) {
    PropertyMap part = parts.get(vertex);
    return part == null || Arrays.stream(properties).anyMatch(each -> part.indexOf(each) < 0);
  }

  private void fetchParts(List<VertexId> vertices, int[] properties) {
    ReadSpec spec =
        new ReadSpec.Fetch(List.of(), new Projection(false, false, properties, false, false));
    fetch(
        spec,
        vertices,
        rows -> {
          for (int group = 0; group < rows.groupCount(); group++) {
            @Nullable Object[] values = new Object[properties.length];
            for (int i = 0; i < values.length; i++) {
              values[i] = rows.property(i).get(group);
            }
            PropertyMap part = new PropertyMap(properties, values);
            parts.merge(vertices.get(rows.input(group)), part, PropertyMap::then);
            memory.grow(ENTRY_BYTES + Footprint.of(part));
          }
        });
  }
}
