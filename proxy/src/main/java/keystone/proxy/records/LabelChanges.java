package keystone.proxy.records;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import keystone.model.PropertyMap;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.change.Change;
import keystone.model.value.ElementIds;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Graph;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryState;

/**
 * When a vertex last gained or lost each label. That outlives the vertex, so that one which was
 * hidden and then deleted stays hidden at earlier checkpoints (K13). A record's key is a digest of
 * the vertex and the mark, with the catalog's secret.
 */
public final class LabelChanges {
  private static final int CHANGED_AT = 0;
  private static final int IS_MARKED = 1;

  /** Covers the time between a record's stamp and its commit. */
  private static final long MARGIN_MILLIS = Duration.ofMinutes(10).toMillis();

  private LabelChanges() {}

  /** Adds the records for a transaction's changes. The time must not be early. */
  public static void note(List<Change> changes, Graph graph, LongSupplier nowMillis) {
    for (Change change : changes) {
      if (change instanceof Change.PatchVertex(VertexId vertex, PropertyMap patch, _)
          && vertex.label() < Catalog.FIRST_INTERNAL_LABEL) {
        for (int at = 0; at < patch.size(); at++) {
          if (LabelMarks.isMark(graph.catalog().properties().name(patch.keyAt(at)))) {
            graph
                .writes()
                .putVertex(
                    recordOf(vertex, patch.keyAt(at), graph.catalog()),
                    PropertyMap.EMPTY
                        .with(CHANGED_AT, nowMillis.getAsLong())
                        .with(IS_MARKED, patch.valueAt(at) != null));
            graph.checkpoint();
          }
        }
      }
    }
  }

  /**
   * For each vertex that has any, a patch of those marks that were written between two versions.
   */
  public static Map<VertexId, PropertyMap> between(
      EntryTable.Reader then,
      EntryTable.Reader today,
      Collection<VertexId> vertices,
      List<LabelMarks.Mark> marks,
      Catalog catalog) {
    record Marking(VertexId vertex, int mark) {}
    Map<VertexId, Marking> asked = new LinkedHashMap<>();
    for (VertexId vertex : vertices) {
      for (LabelMarks.Mark mark : marks) {
        if (mark.carrier() == vertex.label()) {
          asked.put(
              recordOf(vertex, mark.property(), catalog), new Marking(vertex, mark.property()));
        }
      }
    }
    Map<VertexId, PropertyMap> latest = Records.fetchAll(today, asked.keySet());
    Map<VertexId, PropertyMap> earlier = Records.fetchAll(then, latest.keySet());
    Map<VertexId, PropertyMap> patches = new LinkedHashMap<>();
    latest.forEach((record, row) -> {
      if (!row.equals(earlier.get(record))) {
        Marking marking = requireNonNull(asked.get(record));
        patches.merge(
            marking.vertex,
            PropertyMap.EMPTY.with(
                marking.mark, Objects.equals(row.get(IS_MARKED), true) ? true : null),
            PropertyMap::then);
      }
    });
    return patches;
  }

  /** Deletes the records that every checkpoint has. */
  public static void expireAll(Transactor transactor, Supplier<HistoryState> history) {
    long neededMillis = transactor.earliestMillis();
    for (Checkpoint checkpoint : history.get().listed()) {
      neededMillis =
          Math.min(neededMillis, Duration.ofSeconds(checkpoint.takenSeconds()).toMillis());
    }
    long cutoffMillis = neededMillis - MARGIN_MILLIS;
    Records.expireAll(transactor, Records.LABEL_CHANGE, CHANGED_AT, () -> cutoffMillis);
  }

  private static VertexId recordOf(VertexId vertex, int mark, Catalog catalog) {
    return VertexId.of(
        Records.LABEL_CHANGE,
        ElementIds.hashedId(vertex, catalog.idSecret()) ^ VertexHash.mix(mark));
  }
}
