package keystone.proxy.records;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.query.graph.EntryTable;
import keystone.wire.directory.ClusterImage;
import org.jspecify.annotations.Nullable;

/** What {@link LastLabels} has recorded since a checkpoint, for one transaction that reads it. */
public final class LaterEndings {
  private final EntryTable.Reader then;
  private final EntryTable.Reader today;
  private final Supplier<ClusterImage> image;
  private final LongConsumer charge;

  private @Nullable EndingFormat format;

  /** The sorted digests of the packs, by their marks. Null until they are needed. */
  private @Nullable Map<PropertyMap, LongArrayList> packed;

  /**
   * Makes one that has read nothing.
   *
   * @param image that of the version which {@code today} reads
   * @param charge is told of the bytes that it keeps
   */
  public LaterEndings(
      EntryTable.Reader then,
      EntryTable.Reader today,
      Supplier<ClusterImage> image,
      LongConsumer charge) {
    this.then = then;
    this.today = today;
    this.image = image;
    this.charge = charge;
  }

  /** The marks with which these vertices, and later ones with their keys, have been deleted. */
  public Map<VertexId, List<PropertyMap>> marksOf(Collection<VertexId> vertices) {
    Map<VertexId, List<VertexId>> records = new LinkedHashMap<>();
    vertices.forEach(vertex -> records.put(vertex, format().recordsOf(vertex)));
    Map<VertexId, List<PropertyMap>> apart = new HashMap<>();
    forEachLater(
        records.values().stream().flatMap(List::stream).toList(),
        (record, ending) ->
            apart.computeIfAbsent(record, _ -> new ArrayList<>()).add(ending.marks()));
    Map<VertexId, List<PropertyMap>> all = new HashMap<>();
    records.forEach((vertex, places) -> {
      long digest = format().digestOf(vertex);
      List<PropertyMap> own = new ArrayList<>();
      places.forEach(record -> own.addAll(apart.getOrDefault(record, List.of())));
      packed()
          .forEach((marks, digests) -> {
            if (Arrays.binarySearch(digests.elements(), 0, digests.size(), digest) >= 0) {
              own.add(marks);
            }
          });
      all.put(vertex, own);
    });
    return all;
  }

  private EndingFormat format() {
    if (format == null) {
      format = new EndingFormat(image.get());
    }
    return format;
  }

  private Map<PropertyMap, LongArrayList> packed() {
    if (packed == null) {
      Map<PropertyMap, LongArrayList> found = new LinkedHashMap<>();
      Records.scan(
          today,
          Records.PACKED_ENDINGS,
          List.of(),
          packs ->
              forEachLater(
                  packs,
                  (_, ending) -> {
                    charge.accept(2L * Long.BYTES * ending.digests().size());
                    found
                        .computeIfAbsent(ending.marks(), _ -> new LongArrayList())
                        .addAll(ending.digests());
                  }));
      found.values().forEach(digests -> Arrays.sort(digests.elements(), 0, digests.size()));
      packed = found;
    }
    return packed;
  }

  private void forEachLater(List<VertexId> records, BiConsumer<VertexId, Ending> action) {
    Map<VertexId, PropertyMap> latest = FetchedRows.whole(today, records);
    Map<VertexId, PropertyMap> earlier = FetchedRows.whole(then, latest.keySet());
    latest.forEach((record, row) -> {
      List<Ending> known = format().allIn(earlier.get(record));
      format().allIn(row).stream()
          .filter(ending -> !known.contains(ending))
          .forEach(ending -> action.accept(record, ending));
    });
  }
}
