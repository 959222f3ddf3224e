package keystone.node.history;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.node.history.RowFitting.Origin;
import keystone.store.job.StoredRows;
import keystone.store.manifest.Manifest;
import keystone.store.segment.ListTag;

/**
 * The labels whose key has changed since the archive's last version. Each was empty then, and a
 * rebuild must not fill it again with vertices that the new key would misread (Q3). Or else its key
 * was released, and its rows are stored again, to be fitted. Its methods block the calling fiber.
 */
final class RekeyedLabels {
  private static final int VERTICES_A_COMMIT = 10_000;
  private static final ReadSpec ROWS =
      new ReadSpec.Fetch(List.of(), new Projection(false, false, new int[0], true, false));
  private static final ReadSpec EDGES =
      ReadSpec.Expand.ofAll(new Projection(true, true, new int[0], false, false));

  private final RowFitting fitting;
  private final Set<Integer> labels;

  RekeyedLabels(RowFitting fitting) {
    this.fitting = fitting;
    labels = fitting.emptiedLabels();
  }

  /**
   * Deletes their vertices, and takes them from those that had them as second labels. Edges to the
   * other partitions are left to {@link EdgeMending}, since those have seen them deleted.
   */
  void empty(LostPartitions lost, Map<Integer, Manifest> archived, StoredRows stored) {
    if (labels.isEmpty() && !fitting.mayChangeArchivedRows()) {
      return;
    }
    Set<VertexId> suspects = new LinkedHashSet<>();
    StoredRows.Visitor visitor =
        (vertex, tag, rows) -> {
          if (tag == ListTag.ROW
              && (labels.contains(vertex.label()) || isMisfit(vertex.toId(), rows.properties(0)))) {
            suspects.add(vertex.toId());
          }
        };
    archived.forEach((partition, manifest) ->
        manifest.segments().forEach(segment -> stored.forEachPart(partition, segment, visitor)));
    for (List<VertexId> some :
        suspects.stream().gather(Gatherers.windowFixed(VERTICES_A_COMMIT)).toList()) {
      lost.commit(Origin.ARCHIVE, removals(lost, some));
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
          } else if (isMisfit(vertex, row)) {
            changes.add(new Change.PutVertex(vertex, row));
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

  private boolean isMisfit(VertexId vertex, PropertyMap row) {
    return !fitting.fitted(vertex, row, Origin.ARCHIVE).equals(row);
  }
}
