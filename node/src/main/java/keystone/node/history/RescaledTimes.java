package keystone.node.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.NumberCutoff;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.store.job.StoredRows;
import keystone.store.manifest.Manifest;
import keystone.store.segment.ListTag;
import org.jspecify.annotations.Nullable;

/**
 * The types whose cutoff has leapt since the archive's last version. Each had no time in a coarser
 * unit then (E5), and an edge that a rebuild brought back with one would expire at once. So it gets
 * the same time in the cutoff's unit (Q8). Its methods block the calling fiber.
 */
final class RescaledTimes {
  private static final int VERTICES_A_COMMIT = 10_000;
  private static final ReadSpec EDGES = ReadSpec.Expand.ofAll(Projection.EVERYTHING);

  private final Map<Integer, Leap> leaps = new HashMap<>();
  private long rescaledEdges;
  private long expiredEdges;

  private record Leap(@Nullable TimeProperty archived, TimeProperty today) {
    boolean expires(PropertyMap row) {
      Object time = row.get(today.property());
      return today.hasExpired(time) && (archived == null || !archived.hasExpired(time));
    }

    /** The row with its time in the cutoff's unit, or null if it would have expired even so. */
    @Nullable PropertyMap rescaled(PropertyMap row) {
      if (!(row.get(today.property()) instanceof Number time)) {
        return null;
      }
      NumberCutoff cutoff = NumberCutoff.of(today.cutoff(TimeKind.INTEGER).whole());
      Retention.Unit unit = cutoff.coarserUnitOf(TimePoint.of(time).whole());
      if (unit == null) {
        return null;
      }
      long factor = cutoff.unit().of(1) / unit.of(1);
      Object same =
          time instanceof Long whole
              ? (Object) (whole * factor)
              : (Object) (time.doubleValue() * factor);
      return today.hasExpired(same) ? null : row.with(today.property(), same);
    }
  }

  RescaledTimes(Catalog archived, Catalog today) {
    for (TimeProperty time : today.timeProperties()) {
      TimeProperty earlier = archived.time(time.type());
      if (time.hasLeaptFrom(earlier)) {
        leaps.put(time.type(), new Leap(earlier, time));
      }
    }
  }

  long rescaledEdges() {
    return rescaledEdges;
  }

  /** Those that come back before such a cutoff, in any unit. A later time of theirs may be lost. */
  long expiredEdges() {
    return expiredEdges;
  }

  /** Edges to the other partitions are left to {@link EdgeMending}, which has their last times. */
  void rescale(LostPartitions lost, Map<Integer, Manifest> archived, StoredRows stored) {
    if (leaps.isEmpty()) {
      return;
    }
    Set<VertexId> suspects = new LinkedHashSet<>();
    StoredRows.Visitor visitor =
        (vertex, tag, rows) -> {
          Leap leap =
              ListTag.isEdges(tag) && !ListTag.isTombstones(tag)
                  ? leaps.get(ListTag.type(tag))
                  : null;
          if (leap != null
              && IntStream.range(0, rows.rows())
                  .anyMatch(row -> leap.expires(rows.properties(row)))) {
            suspects.add(vertex.toId());
          }
        };
    archived.forEach((partition, manifest) ->
        manifest.segments().forEach(segment -> stored.forEachPart(partition, segment, visitor)));
    for (List<VertexId> some :
        suspects.stream().gather(Gatherers.windowFixed(VERTICES_A_COMMIT)).toList()) {
      lost.commit(replacements(lost, some));
    }
  }

  private List<Change> replacements(LostPartitions lost, List<VertexId> suspects) {
    List<Change> changes = new ArrayList<>();
    lost.read(
        suspects,
        EDGES,
        (vertex, rows, group) -> {
          Leap leap = leaps.get(rows.type(group));
          Direction direction = rows.direction(group);
          for (int row = rows.start(group); leap != null && row < rows.end(group); row++) {
            VertexId far = rows.vertices().get(row);
            PropertyMap old = rows.wholeRows().get(row);
            if (!lost.hold(far) || !leap.expires(old)) {
              continue;
            }
            PropertyMap rescaled = leap.rescaled(old);
            int edges = direction == Direction.OUT ? 1 : 0;
            if (rescaled == null) {
              expiredEdges += edges;
            } else {
              rescaledEdges += edges;
              changes.add(
                  new Change.ReplaceEdge(
                      vertex,
                      direction,
                      rows.type(group),
                      far,
                      rows.edgeIds().getLong(row),
                      rescaled));
            }
          }
        });
    return changes;
  }
}
