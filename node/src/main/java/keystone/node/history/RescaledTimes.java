package keystone.node.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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
import keystone.model.catalog.Cutoffs;
import keystone.model.catalog.NumberCutoff;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.node.history.RowFitting.Origin;
import keystone.store.job.StoredRows;
import keystone.store.manifest.Manifest;
import keystone.store.segment.ListTag;
import keystone.wire.history.ChangeFile;
import org.jspecify.annotations.Nullable;

/**
 * The types whose cutoff someone has moved since the archive's last version. It was meant for times
 * that may be lost (E5), and an edge that a rebuild brought back with an earlier one would expire
 * at once. So it gets the same time in the cutoff's unit, or none, or else the operator decides
 * (Q8). Its methods block the calling fiber.
 */
final class RescaledTimes {
  private static final int VERTICES_A_COMMIT = 10_000;
  private static final ReadSpec EDGES = ReadSpec.Expand.ofAll(Projection.EVERYTHING);

  private final boolean keepsDoubtful;
  private final Map<Integer, Leap> leaps = new HashMap<>();
  private final Set<VertexId> suspects = new LinkedHashSet<>();

  /** The edges to other partitions that would expire by their archived times, even if rescaled. */
  private final Set<Long> doomed = new HashSet<>();

  /** The types of which such an edge has since been given a time that has not expired. */
  private final Set<Integer> renewedTypes = new HashSet<>();

  private final List<Rebuild.TimelessEdge> timelessEdges = new ArrayList<>();
  private long rescaledEdges;
  private long expiredEdges;

  /**
   * A move of a cutoff.
   *
   * @param archived as it would be if nobody had changed it
   * @param mayChangeScale as in E5. If not, an edge's old time is no sign that it was renewed
   */
  private record Leap(@Nullable TimeProperty archived, TimeProperty today, boolean mayChangeScale) {
    boolean expires(PropertyMap row) {
      Object time = row.get(today.property());
      return today.hasExpired(time) && (archived == null || !archived.hasExpired(time));
    }

    TimeProperty undone() {
      return today.with(today.retention(), archived == null ? Cutoffs.NONE : archived.cutoffs());
    }

    /** Whether the cutoff is a time since 1970, and the row's number is one in no unit. */
    boolean isOffScale(PropertyMap row) {
      return row.get(today.property()) instanceof Number time
          && numberCutoff().seconds() >= Retention.Unit.SECONDS.firstApparent()
          && numberCutoff().unitOf(TimePoint.of(time).whole()) == null;
    }

    private NumberCutoff numberCutoff() {
      return NumberCutoff.of(today.cutoff(TimeKind.INTEGER).whole());
    }

    /** The row with its time in the cutoff's unit, or null if it would have expired even so. */
    @Nullable PropertyMap rescaled(PropertyMap row) {
      if (!mayChangeScale || !(row.get(today.property()) instanceof Number time)) {
        return null;
      }
      NumberCutoff cutoff = numberCutoff();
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

  RescaledTimes(Catalog archived, Catalog today, boolean keepsDoubtful) {
    this.keepsDoubtful = keepsDoubtful;
    for (TimeProperty time : today.timeProperties()) {
      TimeProperty earlier = archived.time(time.type());
      if (time.hasLeaptFrom(earlier)) {
        leaps.put(time.type(), new Leap(earlier, time, true));
      } else if (earlier != null && time.hasMovedFrom(earlier.runOnTo(time))) {
        leaps.put(time.type(), new Leap(earlier.runOnTo(time), time, false));
      }
    }
  }

  /** The catalog for a flush, which drops what has expired and must spare what may yet be saved. */
  Catalog withoutLeaps(Catalog today) {
    return today.withTimeProperties(
        today.timeProperties().stream()
            .map(time -> leaps.containsKey(time.type()) ? leaps.get(time.type()).undone() : time)
            .toList());
  }

  long rescaledEdges() {
    return rescaledEdges;
  }

  List<Rebuild.TimelessEdge> timelessEdges() {
    return timelessEdges;
  }

  /** Those whose times are on the cutoff's scale and before it, with no sign that they changed. */
  long expiredEdges() {
    return expiredEdges;
  }

  /** Finds the edges that would expire. It comes before {@link EdgeMending} changes any. */
  void find(LostPartitions lost, Map<Integer, Manifest> archived, StoredRows stored) {
    if (leaps.isEmpty()) {
      return;
    }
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
    for (List<VertexId> some : batches()) {
      for (Change.ReplaceEdge half : expiring(lost, some)) {
        if (!lost.hold(half.far()) && leapOf(half).rescaled(half.properties()) == null) {
          doomed.add(half.edgeId());
        }
      }
    }
  }

  /** Takes each of the other partitions' commits. */
  void follow(ChangeFile.Part part) {
    for (Change change : part.changes()) {
      if (change instanceof Change.ReplaceEdge half
          && doomed.contains(half.edgeId())
          && !leapOf(half).expires(half.properties())) {
        renewedTypes.add(half.type());
      }
    }
  }

  /** Edges to the other partitions are left to {@link EdgeMending}, which has their last times. */
  void rescale(LostPartitions lost) {
    for (List<VertexId> some : batches()) {
      List<Change> changes = new ArrayList<>();
      for (Change.ReplaceEdge half : expiring(lost, some)) {
        PropertyMap row = lost.hold(half.far()) ? saved(half) : null;
        if (row != null) {
          changes.add(
              new Change.ReplaceEdge(
                  half.vertex(), half.direction(), half.type(), half.far(), half.edgeId(), row));
        }
      }
      lost.commit(Origin.ARCHIVE, changes);
    }
  }

  /** The row with which the edge lives on, or null if it is meant to expire. */
  private @Nullable PropertyMap saved(Change.ReplaceEdge half) {
    Leap leap = leapOf(half);
    PropertyMap old = half.properties();
    int edges = half.direction() == Direction.OUT ? 1 : 0;
    PropertyMap rescaled = leap.rescaled(old);
    if (rescaled != null) {
      rescaledEdges += edges;
      return rescaled;
    }
    boolean isInDoubt =
        !leap.mayChangeScale || (!leap.isOffScale(old) && !renewedTypes.contains(half.type()));
    if (isInDoubt && !keepsDoubtful) {
      expiredEdges += edges;
      return null;
    }
    int time = leap.today.property();
    if (half.direction() == Direction.OUT) {
      timelessEdges.add(
          new Rebuild.TimelessEdge(
              half.vertex(), half.type(), half.far(), requireNonNull(old.get(time))));
    }
    return old.without(time);
  }

  private Leap leapOf(Change.EdgeChange half) {
    return requireNonNull(leaps.get(half.type()));
  }

  private List<List<VertexId>> batches() {
    return suspects.stream().gather(Gatherers.windowFixed(VERTICES_A_COMMIT)).toList();
  }

  /** Those of the vertices' halves that only a leap expires, with their rows as they are. */
  private List<Change.ReplaceEdge> expiring(LostPartitions lost, List<VertexId> vertices) {
    List<Change.ReplaceEdge> halves = new ArrayList<>();
    lost.read(
        vertices,
        EDGES,
        (vertex, rows, group) -> {
          Leap leap = leaps.get(rows.type(group));
          for (int row = rows.start(group); leap != null && row < rows.end(group); row++) {
            PropertyMap old = rows.wholeRows().get(row);
            if (leap.expires(old)) {
              halves.add(
                  new Change.ReplaceEdge(
                      vertex,
                      rows.direction(group),
                      rows.type(group),
                      rows.vertices().get(row),
                      rows.edgeIds().getLong(row),
                      old));
            }
          }
        });
    return halves;
  }
}
