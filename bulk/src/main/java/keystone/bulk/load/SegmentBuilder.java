package keystone.bulk.load;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import keystone.bulk.spill.Spill;
import keystone.model.catalog.Catalog;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.model.io.ByteReader;
import keystone.store.manifest.SegmentRef.Age;
import keystone.store.segment.SegmentWriter;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a bucket and writes it as segments: one as a rule, and more where a supernode has made the
 * bucket's edges too many to hold at once.
 */
record SegmentBuilder(Buckets buckets, EdgeIds edgeIds, Catalog catalog, Uploads uploads) {
  /** With a linker, checks the edges' ends on the way, and uploads no more once any is wrong. */
  void build(int worker, int bucket, @Nullable Linker linker) throws IOException {
    Records.OfBucket held = buckets.inMemory(worker);
    List<Spill.Slice> outgoing = buckets.outgoing.slices(bucket);
    List<Spill.Slice> incoming = buckets.incoming.slices(bucket);
    LongSet dropped = linker == null ? droppedIds(bucket) : LongSet.of();
    long nextId = edgeIds.first(bucket);
    int slices = sliceCount(bucket);
    Records rows = held.vertices().load(buckets.vertices.whole(bucket)).sort();
    for (int slice = 0; slice < slices; slice++) {
      Records ends = held.incoming().load(at(incoming, slice));
      if (linker != null) {
        linker.checkEnds(worker, bucket, rows, ends);
        if (linker.hasFoundProblems()) {
          continue;
        }
      }
      ends.sort();
      Records starts = held.outgoing().load(at(outgoing, slice)).numberFrom(nextId);
      nextId += starts.count();
      upload(new Contents(slice == 0 ? rows : Records.none(), starts, ends, dropped), 1 + slice);
    }
  }

  /** Writes further sorted rows of a bucket, above its other segments. */
  void addRows(int bucket, Records rows) {
    upload(
        new Contents(rows, Records.none(), Records.none(), LongSet.of()), 1 + sliceCount(bucket));
  }

  private int sliceCount(int bucket) {
    return Math.max(
        1,
        Math.max(buckets.outgoing.slices(bucket).size(), buckets.incoming.slices(bucket).size()));
  }

  private void upload(Contents contents, int run) {
    VertexColumn vertices = contents.vertices();
    if (vertices.size() > 0) {
      uploads.write(
          vertices.get(0), catalog, Age.ANY, run, segment -> contents.write(vertices, segment));
    }
  }

  LongSet droppedIds(int bucket) throws IOException {
    LongSet ids = new LongOpenHashSet();
    for (ByteReader in = new ByteReader(buckets.dropped.whole(bucket).read());
        in.remaining() > 0; ) {
      ids.add(in.readLong());
    }
    return ids;
  }

  private static Spill.Slice at(List<Spill.Slice> slices, int slice) {
    return slice < slices.size() ? slices.get(slice) : Spill.Slice.EMPTY;
  }

  /** What goes into one segment. */
  private record Contents(Records rows, Records outgoing, Records incoming, LongSet dropped) {
    /** The vertices that have anything to store, in the order that a segment wants. */
    VertexColumn vertices() {
      VertexSet all = new VertexSet(rows.count());
      for (int owner = 0; owner < rows.owners().size(); owner++) {
        if (rows.hasRow(owner)) {
          all.add(rows.owners().vertices(), owner);
        }
      }
      for (Records halves : List.of(outgoing, incoming)) {
        keptOwners(halves).stream().forEach(owner -> all.add(halves.owners().vertices(), owner));
      }
      VertexColumn vertices = all.vertices();
      long[] hashes = IntStream.range(0, all.size()).mapToLong(vertices::hash).toArray();
      int[] order = IntStream.range(0, all.size()).toArray();
      IntArrays.quickSort(
          order,
          (a, b) ->
              hashes[a] != hashes[b]
                  ? Long.compareUnsigned(hashes[a], hashes[b])
                  : vertices.get(a).compareTo(vertices.get(b)));
      return vertices.gather(order, order.length);
    }

    void write(VertexColumn vertices, SegmentWriter segment) {
      for (int vertex = 0; vertex < vertices.size(); vertex++) {
        segment.vertex(vertices.label(vertex), vertices.key(vertex), vertices.text(vertex));
        int row = rows.owners().indexOf(vertices, vertex);
        if (row >= 0) {
          rows.writeRow(rows.start(row), segment);
        }
        writeEdges(outgoing, outgoing.owners().indexOf(vertices, vertex), segment);
        writeEdges(incoming, incoming.owners().indexOf(vertices, vertex), segment);
      }
    }

    private void writeEdges(Records halves, int owner, SegmentWriter segment) {
      if (owner < 0) {
        return;
      }
      for (int half = halves.start(owner); half < halves.start(owner + 1); half++) {
        if (isKept(halves, half)) {
          halves.writeEdge(half, segment);
        }
      }
    }

    private BitSet keptOwners(Records halves) {
      BitSet owners = new BitSet();
      if (dropped.isEmpty()) {
        owners.set(0, halves.owners().size());
      } else {
        IntStream.range(0, halves.count())
            .filter(half -> isKept(halves, half))
            .forEach(half -> owners.set(halves.owner(half)));
      }
      return owners;
    }

    private boolean isKept(Records halves, int half) {
      return dropped.isEmpty() || !dropped.contains(halves.id(half));
    }
  }
}
