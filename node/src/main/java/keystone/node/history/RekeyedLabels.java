package keystone.node.history;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.FormerKey;
import keystone.model.catalog.LabelMarks;
import keystone.model.change.Change;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.store.job.StoredRows;
import keystone.store.manifest.Manifest;
import keystone.store.segment.ListTag;

/**
 * The labels whose key has changed since the archive's last version. Each was empty then, and a
 * rebuild must not fill it again with vertices that the new key would misread (Q3). Or else its key
 * was released, and its rows need their copies of that (U13). Its methods block the calling fiber.
 */
final class RekeyedLabels {
  private static final int VERTICES_A_COMMIT = 10_000;
  private static final ReadSpec ROWS =
      new ReadSpec.Fetch(List.of(), new Projection(false, false, new int[0], true, false));
  private static final ReadSpec EDGES =
      ReadSpec.Expand.ofAll(new Projection(true, true, new int[0], false, false));

  private final Set<Integer> labels;
  private final Set<Integer> marks;

  /** The property of each key that has been released, by label. */
  private final Map<Integer, Integer> released;

  RekeyedLabels(Catalog archived, Catalog today) {
    released =
        archived.keys().stream()
            .filter(key ->
                today.key(key.label()) == null
                    && today.formerKeys().contains(new FormerKey(key.label(), key.property())))
            .collect(Collectors.toMap(Catalog.Key::label, Catalog.Key::property));
    labels =
        IntStream.range(0, archived.labels().names().size())
            .filter(label -> archived.keyProperty(label) != today.keyProperty(label))
            .filter(label -> !released.containsKey(label))
            .boxed()
            .collect(Collectors.toSet());
    marks =
        LabelMarks.all(archived.labels(), archived.properties()).stream()
            .filter(mark ->
                LabelMarks.hasKey(mark.label(), today)
                    && !LabelMarks.hasKey(mark.label(), archived))
            .map(LabelMarks.Mark::property)
            .collect(Collectors.toSet());
  }

  /**
   * Deletes their vertices, and takes them from those that had them as second labels. Edges to the
   * other partitions are left to {@link EdgeMending}, since those have seen them deleted.
   */
  void empty(LostPartitions lost, Map<Integer, Manifest> archived, StoredRows stored) {
    if (labels.isEmpty() && marks.isEmpty() && released.isEmpty()) {
      return;
    }
    Set<VertexId> suspects = new LinkedHashSet<>();
    StoredRows.Visitor visitor =
        (vertex, tag, rows) -> {
          if (tag == ListTag.ROW
              && (labels.contains(vertex.label())
                  || released.containsKey(vertex.label())
                  || isMarked(rows.properties(0)))) {
            suspects.add(vertex.toId());
          }
        };
    archived.forEach((partition, manifest) ->
        manifest.segments().forEach(segment -> stored.forEachPart(partition, segment, visitor)));
    for (List<VertexId> some :
        suspects.stream().gather(Gatherers.windowFixed(VERTICES_A_COMMIT)).toList()) {
      lost.commit(removals(lost, some));
    }
  }

  private List<Change> removals(LostPartitions lost, List<VertexId> suspects) {
    List<Change> changes = new ArrayList<>();
    List<VertexId> deleted = new ArrayList<>();
    lost.read(
        suspects,
        ROWS,
        (vertex, rows, group) -> {
          PropertyMap row = rows.wholeRows().get(rows.start(group));
          if (labels.contains(vertex.label())) {
            deleted.add(vertex);
          } else if (isMarked(row) || released.containsKey(vertex.label())) {
            changes.add(new Change.PutVertex(vertex, fitted(vertex, row)));
          }
        });
    lost.read(
        deleted,
        EDGES,
        (vertex, rows, group) -> {
          for (int row = rows.start(group); row < rows.end(group); row++) {
            VertexId far = rows.vertices().get(row);
            if (lost.hold(far)) {
              changes.add(
                  new Change.DeleteEdge(
                      vertex,
                      rows.direction(group),
                      rows.type(group),
                      far,
                      rows.edgeIds().getLong(row)));
            }
          }
        });
    deleted.forEach(vertex -> changes.add(new Change.DeleteVertex(vertex)));
    return changes;
  }

  private PropertyMap fitted(VertexId vertex, PropertyMap row) {
    PropertyMap unmarked = row.only(key -> !marks.contains(key));
    Integer key = released.get(vertex.label());
    return key == null ? unmarked : unmarked.with(key, vertex.keyValue());
  }

  private boolean isMarked(PropertyMap row) {
    return marks.stream().anyMatch(mark -> row.get(mark) != null);
  }
}
