package keystone.proxy.records;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.change.Change;
import keystone.query.graph.EntryTable;
import keystone.wire.directory.ClusterImage;

/**
 * Records the labels with which a transaction deletes vertices, so that one which was hidden stays
 * so at earlier checkpoints (K13). {@link LaterEndings} reads the records.
 *
 * @param stored reads the transaction's snapshot, without its own changes
 * @param version that of the snapshot
 */
public record LastLabels(
    EntryTable.Reader stored, Catalog catalog, long version, ClusterImage image) {
  /** A record takes more of a node's room than a delete does, so more vertices share packs. */
  private static final int MOST_APART = 10_000;

  private static final int PACK_VERTICES = 256;

  /** What to commit with these changes. */
  public List<Change.PutVertex> recordsFor(List<Change> changes) {
    Map<VertexId, PropertyMap> last = lastMarks(changes);
    if (last.isEmpty()) {
      return List.of();
    }
    EndingFormat format = new EndingFormat(image);
    return last.size() <= MOST_APART ? apart(last, format) : packed(last, format);
  }

  /** Of the stored vertices that are deleted, and whose labels can ever have changed. */
  private Map<VertexId, PropertyMap> lastMarks(List<Change> changes) {
    if (!deletesVertex(changes)) {
      return Map.of();
    }
    List<LabelMarks.Mark> marks = LabelMarks.all(catalog.labels(), catalog.properties());
    Set<Integer> carriers =
        marks.stream().map(LabelMarks.Mark::carrier).collect(Collectors.toSet());
    List<VertexId> deleted = new ArrayList<>();
    Map<VertexId, PropertyMap> patches = new HashMap<>();
    Set<VertexId> remaining = new HashSet<>();
    for (Change change : changes) {
      if (change instanceof Change.DeleteVertex && carriers.contains(change.vertex().label())) {
        deleted.add(change.vertex());
        remaining.remove(change.vertex());
      } else if (change instanceof Change.PatchVertex patch) {
        patches.put(patch.vertex(), patch.patch());
      } else if (change instanceof Change.PutVertex) {
        remaining.add(change.vertex());
      }
    }

    // The feed gives a key that is created again as an update, so a copy must hold the stored one.
    remaining.forEach(patches::remove);
    Set<Integer> labels = deleted.stream().map(VertexId::label).collect(Collectors.toSet());
    int[] tokens =
        marks.stream()
            .filter(mark -> labels.contains(mark.carrier()))
            .mapToInt(LabelMarks.Mark::property)
            .toArray();
    Map<VertexId, PropertyMap> last = FetchedRows.of(stored, deleted, tokens);
    last.replaceAll((vertex, row) ->
        row.patched(patches.getOrDefault(vertex, PropertyMap.EMPTY))
            .only(property -> LabelMarks.isMark(catalog.properties().name(property))));
    return last;
  }

  /** Every write asks, and a stream would cost it more than the answer. */
  private static boolean deletesVertex(List<Change> changes) {
    for (Change change : changes) {
      if (change instanceof Change.DeleteVertex) {
        return true;
      }
    }
    return false;
  }

  private List<Change.PutVertex> apart(Map<VertexId, PropertyMap> last, EndingFormat format) {
    Map<VertexId, VertexId> byRecord = new LinkedHashMap<>();
    last.keySet().forEach(vertex -> byRecord.put(format.recordOf(vertex), vertex));
    Map<VertexId, PropertyMap> earlier = FetchedRows.whole(stored, byRecord.keySet());
    List<Change.PutVertex> records = new ArrayList<>();
    byRecord.forEach((record, vertex) -> {
      PropertyMap marks = Objects.requireNonNull(last.get(vertex));
      List<Ending> endings = new ArrayList<>(format.allIn(earlier.get(record)));
      endings.removeIf(ending -> ending.marks().equals(marks));
      endings.add(new Ending(version, marks, List.of(format.digestOf(vertex))));
      records.add(new Change.PutVertex(record, format.rowOf(endings)));
    });
    return records;
  }

  private List<Change.PutVertex> packed(Map<VertexId, PropertyMap> last, EndingFormat format) {
    record Kind(int partition, PropertyMap marks) {}
    Map<Kind, List<VertexId>> byKind = new LinkedHashMap<>();
    last.forEach((vertex, marks) ->
        byKind
            .computeIfAbsent(
                new Kind(vertex.partition(image.partitionCount()), marks), _ -> new ArrayList<>())
            .add(vertex));
    List<Change.PutVertex> packs = new ArrayList<>();
    byKind.forEach((kind, vertices) ->
        vertices.stream()
            .gather(Gatherers.windowFixed(PACK_VERTICES))
            .forEach(some -> packs.add(packOf(some, kind.marks, format))));
    return packs;
  }

  private Change.PutVertex packOf(List<VertexId> vertices, PropertyMap marks, EndingFormat format) {
    List<Long> digests = vertices.stream().map(format::digestOf).toList();
    return new Change.PutVertex(
        format.packOf(vertices.getFirst(), version),
        format.rowOf(List.of(new Ending(version, marks, digests))));
  }
}
