package keystone.query.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import keystone.model.VertexId;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.batch.Batch;
import keystone.query.graph.Footprint;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * A scan that may meet hidden keys, in the {@link ScanOrder}. Storage's order would tell of their
 * hashes. Each pass reads everything, and keeps the next rows that fit.
 */
final class SortedScan implements Read {
  private static final int PLACE_BYTES = 96;

  private final Execution execution;
  private final ReadSpec whole;
  private final Supplier<ScanOrder> currentOrder;
  private final long windowBytes;
  private final Memory.Reservation memory;
  private List<Place> places = new ArrayList<>();
  private Rows held;
  private long wantedRows;
  private int givenRows;
  private boolean needsPass = true;
  private @Nullable Place last;

  /** Where a row comes. A chunk has it at that group and row. */
  private record Place(long number, VertexId vertex, long edgeId, int group, int row) {
    int order(Place other) {
      int order = Long.compareUnsigned(number, other.number);
      order = order != 0 ? order : vertex.compareTo(other.vertex);
      return order != 0 ? order : Long.compare(edgeId, other.edgeId);
    }
  }

  SortedScan(Execution execution, ReadSpec scan, Supplier<ScanOrder> order, long windowBytes) {
    this.execution = execution;
    this.currentOrder = order;
    this.windowBytes = windowBytes;
    memory = execution.reserve();
    wantedRows = scan.limit().enoughRows();
    Projection asked = scan.projection();
    whole =
        (scan instanceof ReadSpec.EdgeScan edges ? edges.withStarts() : scan)
            .with(
                scan.filters(),
                scan.limit().orderBy() == Limit.ANY_ORDER ? Limit.NONE : scan.limit(),
                new Projection(
                    true,
                    scan instanceof ReadSpec.EdgeScan,
                    asked.properties(),
                    asked.wholeRows(),
                    false));
    held = new Rows(whole.projection(), 0);
  }

  static boolean isNeededFor(ReadSpec spec, ScanOrder order) {
    Projection asked = spec.projection();
    boolean rowsDiffer =
        asked.vertices()
            || asked.edgeIds()
            || asked.wholeRows()
            || asked.properties().length > 0
            || (spec instanceof ReadSpec.EdgeScan edges && edges.starts());
    return rowsDiffer
        && !asked.countOnly()
        && order.isSecret(spec instanceof ReadSpec.Scan scan ? scan.label() : ReadSpec.ANY_LABEL);
  }

  @Override
  public @Nullable Rows next() {
    if (givenRows == places.size() && needsPass && wantedRows > 0) {
      pass();
    }
    int from = givenRows;
    givenRows = Math.min(places.size(), from + Batch.ROWS);
    return givenRows == from ? null : held.slice(from, givenRows);
  }

  @Override
  public void close() {
    memory.release();
  }

  private void pass() {
    keepFirst(0);
    ScanOrder order = currentOrder.get();
    Place firstDropped = null;
    try (Read read = execution.openUnsorted(whole)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        take(rows, order, firstDropped);
        while (places.size() > 1
            && (places.size() / 2 >= wantedRows || memory.bytes() > windowBytes)) {
          firstDropped = keepFirst(Math.min(places.size() / 2, wantedRows));
        }
        execution.checkpoint();
      }
    }
    keepFirst(wantedRows);
    needsPass = firstDropped != null;
    wantedRows -= places.size();
    givenRows = 0;
    last = places.isEmpty() ? last : places.getLast();
  }

  private void take(Rows rows, ScanOrder order, @Nullable Place firstDropped) {
    boolean ofEdges = whole instanceof ReadSpec.EdgeScan;
    int before = places.size();
    for (int group = 0; group < rows.groupCount(); group++) {
      for (int row = rows.start(group); row < rows.end(group); row++) {
        VertexId vertex = (ofEdges ? rows.starts() : rows.vertices()).get(row);
        Place place =
            new Place(
                order.placeOf(vertex),
                vertex,
                ofEdges ? rows.edgeIds().getLong(row) : 0,
                group,
                row);
        if ((last == null || place.order(last) > 0)
            && (firstDropped == null || place.order(firstDropped) < 0)) {
          hold(rows, place);
        }
        execution.checkpointAt(row);
      }
    }
    memory.grow(
        (places.size() - before)
            * (PLACE_BYTES + Footprint.ofChunk(rows) / Math.max(1, rows.size())));
  }

  private void hold(Rows rows, Place place) {
    held.addFrom(rows, place.row, whole.projection(), _ -> true);
    held.endGroup(rows.input(place.group), rows.type(place.group), rows.direction(place.group), 1);
    places.add(new Place(place.number, place.vertex, place.edgeId, places.size(), places.size()));
  }

  /** Sorts what it holds. Returns the first that it drops, if any. */
  private @Nullable Place keepFirst(long count) {
    List<Place> all = places;
    Rows rows = held;
    all.sort(Place::order);
    places = new ArrayList<>();
    held = new Rows(whole.projection(), 0);
    for (int at = 0; at < Math.min(count, all.size()); at++) {
      hold(rows, all.get(at));
      execution.checkpointAt(at);
    }
    memory.resize((long) places.size() * PLACE_BYTES + Footprint.ofChunk(held));
    return places.size() < all.size() ? all.get(places.size()) : null;
  }
}
