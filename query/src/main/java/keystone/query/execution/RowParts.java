package keystone.query.execution;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Tokens;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.graph.Footprint;
import keystone.query.graph.Graph;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Vertices' properties, each fetched when it is first used, for a run that {@link Graph#mayMove}.
 * Any change of what such a run has read makes it start again, so it avoids whole rows.
 */
final class RowParts {
  private static final int ENTRY_BYTES = 96;

  private final Execution execution;
  private final Memory.Reservation memory;

  /** A null value says that the vertex lacks the property. */
  private final Map<VertexId, PropertyMap> known = new HashMap<>();

  private final Map<VertexId, List<VertexId>> batches = new HashMap<>();
  private int[] marks = {};
  private int namesSeen;

  RowParts(Execution execution, Memory.Reservation memory) {
    this.execution = execution;
    this.memory = memory;
  }

  /** Says that whatever is asked of one of these will be asked of the others. */
  void expect(List<VertexId> batch) {
    if (batch.size() > 1) {
      batch.forEach(vertex -> batches.put(vertex, batch));
      memory.grow((long) ENTRY_BYTES * batch.size());
    }
  }

  List<VertexId> batchOf(VertexId vertex) {
    return batches.getOrDefault(vertex, List.of(vertex));
  }

  /** A part of a row that covers its marks of labels, or null if there is no such vertex. */
  @Nullable PropertyMap withMarks(VertexId vertex) {
    Tokens names = execution.catalog().properties();
    if (namesSeen != names.names().size()) {
      namesSeen = names.names().size();
      marks =
          LabelMarks.all(execution.catalog().labels(), names).stream()
              .mapToInt(LabelMarks.Mark::property)
              .toArray();
    }
    return with(vertex, marks);
  }

  /** The same for some properties, in ascending order. */
  @Nullable PropertyMap with(VertexId vertex, int... properties) {
    if (lacks(vertex, properties)) {
      fetch(batchOf(vertex).stream().filter(each -> lacks(each, properties)).toList(), properties);
    }
    return lacks(vertex, properties)
        ? null
        : PropertyMap.EMPTY.patched(requireNonNull(known.get(vertex)));
  }

  void patched(VertexId vertex, PropertyMap patch) {
    known.computeIfPresent(vertex, (_, part) -> part.then(patch));
  }

  /** The caller releases the memory. */
  void clear() {
    known.clear();
    batches.clear();
  }

  private boolean lacks(VertexId vertex, int[] properties) {
    PropertyMap part = known.get(vertex);
    return part == null || Arrays.stream(properties).anyMatch(each -> part.indexOf(each) < 0);
  }

  private void fetch(List<VertexId> vertices, int[] properties) {
    ReadSpec spec =
        new ReadSpec.Fetch(List.of(), new Projection(false, false, properties, false, false));
    try (Read read = execution.open(spec, ReadInput.of(Entities.columnOf(vertices)))) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int group = 0; group < rows.groupCount(); group++) {
          @Nullable Object[] values = new Object[properties.length];
          for (int i = 0; i < values.length; i++) {
            values[i] = rows.property(i).get(group);
          }
          PropertyMap part = new PropertyMap(properties, values);
          known.merge(vertices.get(rows.input(group)), part, PropertyMap::then);
          memory.grow(ENTRY_BYTES + Footprint.of(part));
        }
      }
    }
  }
}
