package keystone.bulk.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import keystone.bulk.mapping.Layout;
import keystone.bulk.spill.Spill;
import keystone.bulk.table.Problems;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.model.column.VertexColumn;

/**
 * Checks keys and ends, one bucket at a time, and makes each edge's incoming half. It runs behind
 * the fence, so what it learns of stored vertices stays true.
 */
record Linker(
    StoredVertices cluster,
    Catalog catalog,
    Buckets buckets,
    EdgeIds edgeIds,
    Problems duplicates,
    Problems dangling,
    Twins twins,
    Readings readings) {

  /** Checks the bucket's keys and its edges' starts, and sends each edge on to its end's bucket. */
  void linkStarts(int worker, int bucket) throws IOException {
    Records vertices = buckets.inMemory(worker).vertices().load(buckets.vertices.whole(bucket));
    checkKeys(vertices);
    twins.check(vertices, file -> ((Layout.Vertices) file).id());
    long nextId = edgeIds.first(bucket);
    for (Spill.Slice slice : buckets.outgoing.slices(bucket)) {
      Records halves = buckets.inMemory(worker).outgoing().load(slice).numberFrom(nextId);
      nextId += halves.count();
      twins.check(halves, file -> ((Layout.Edges) file).from());
      sendOn(worker, bucket, halves, missingOwners(halves, vertices));
    }
  }

  /** Checks the ends of the edges that were sent to the bucket. */
  void checkEnds(int worker, int bucket) throws IOException {
    Records vertices = buckets.inMemory(worker).vertices().load(buckets.vertices.whole(bucket));
    for (Spill.Slice slice : buckets.incoming.slices(bucket)) {
      checkEnds(worker, bucket, vertices, buckets.inMemory(worker).incoming().load(slice));
    }
  }

  /** The same for one slice, which is already in memory with the bucket's vertices. */
  void checkEnds(int worker, int bucket, Records vertices, Records halves) throws IOException {
    twins.check(halves, file -> ((Layout.Edges) file).to());
    BitSet missing = missingOwners(halves, vertices);
    for (int half = 0; !missing.isEmpty() && half < halves.count(); half++) {
      if (missing.get(halves.owner(half))) {
        reportDangling(halves, half, false);
        int startBucket = buckets.ofHash(halves.farHash(half));
        buckets.dropped.add(worker, bucket).writeLong(halves.id(half));
        buckets.dropped.add(worker, startBucket).writeLong(halves.id(half));
      }
    }
  }

  boolean hasFoundProblems() {
    return dangling.count() + twins.ambiguous().count() > 0;
  }

  private void sendOn(int worker, int bucket, Records halves, BitSet missing) throws IOException {
    for (int half = 0; half < halves.count(); half++) {
      if (missing.get(halves.owner(half))) {
        reportDangling(halves, half, true);
        buckets.dropped.add(worker, bucket).writeLong(halves.id(half));
      } else {
        int endBucket = buckets.ofHash(halves.farHash(half));
        halves.writeIncoming(half, buckets.incoming.add(worker, endBucket));
      }
    }
  }

  void checkKeys(Records vertices) {
    VertexColumn keys = vertices.owners().vertices();
    BitSet all = new BitSet();
    all.set(0, keys.size());
    BitSet stored = cluster.among(keys, all);
    if (stored.isEmpty() && keys.size() == vertices.count()) {
      return;
    }
    vertices.sort();
    for (int owner = 0; owner < keys.size(); owner++) {
      List<Origin> rows = new ArrayList<>();
      for (int row = vertices.start(owner); row < vertices.start(owner + 1); row++) {
        rows.add(vertices.origin(row));
      }
      rows.sort(Comparator.comparingInt(Origin::file).thenComparingLong(Origin::line));
      Origin first = rows.getFirst();
      if (stored.get(owner)) {
        reportDuplicate(first, keys.get(owner), "is already in the cluster");
      }
      for (Origin repeat : rows.subList(1, rows.size())) {
        String file = buckets.file(first.file()).cells().file().name();
        reportDuplicate(repeat, keys.get(owner), "is also in " + file + ", line " + first.line());
      }
    }
  }

  /** The owners of halves that are neither among the bucket's vertices nor in the cluster. */
  private BitSet missingOwners(Records halves, Records vertices) {
    VertexColumn owners = halves.owners().vertices();
    BitSet missing = new BitSet();
    for (int owner = 0; owner < owners.size(); owner++) {
      if (vertices.owners().indexOf(owners, owner) < 0) {
        missing.set(owner);
      }
    }
    missing.andNot(cluster.among(owners, missing));
    return missing;
  }

  private void reportDuplicate(Origin origin, VertexId vertex, String problem) {
    Layout file = buckets.file(origin.file());
    int column = Entries.idColumnOf(file);
    if (UniqueEntries.isEntry(vertex.label())) {
      Unique broken = Entries.constraintOf(vertex, catalog);
      readings.noteBroken(broken);
      column = Entries.columnOf(broken, file, catalog);
    }
    file.cells().report(duplicates, origin.line(), column, describe(vertex) + " " + problem);
  }

  private void reportDangling(Records halves, int half, boolean outgoing) {
    Origin origin = halves.origin(half);
    Layout.Edges file = (Layout.Edges) buckets.file(origin.file());
    VertexId missing = halves.owners().vertices().get(halves.owner(half));
    int column = (outgoing ? file.from() : file.to()).column();
    file.cells().report(dangling, origin.line(), column, "there is no " + describe(missing));
  }

  private String describe(VertexId vertex) {
    if (UniqueEntries.isEntry(vertex.label())) {
      return "its value for the constraint " + Entries.constraintOf(vertex, catalog).name();
    }
    return catalog.labels().name(vertex.label()) + " " + RowContext.show(vertex);
  }
}
