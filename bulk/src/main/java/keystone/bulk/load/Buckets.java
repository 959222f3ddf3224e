package keystone.bulk.load;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import keystone.bulk.ImportRequest;
import keystone.bulk.crew.Crew;
import keystone.bulk.mapping.Layout;
import keystone.bulk.spill.Spill;
import keystone.model.VertexHash;
import keystone.model.VertexId;

/**
 * An import's rows on local disk, by the hash of the vertex that will store them. A bucket is a
 * partition, or an equal share of one where whole partitions would not fit in memory. Each has one
 * owner in the crew, which checks and writes it.
 */
final class Buckets implements AutoCloseable {
  /** A worker's peak is about this many slices: two being sorted, their indexes, and a segment. */
  private static final int SLICES_PER_WORKER = 16;

  private static final int MIN_SLICE_BYTES = 16 << 10;

  /** A segment is made of up to three, and should be no larger than a merge would write it. */
  private static final int MAX_SLICE_BYTES = 96 << 20;

  private static final int MAX_BUCKETS = 1 << 20;
  private static final int RUNS_PER_WORKER = 64;

  final Spill vertices;
  final Spill outgoing;
  final Spill incoming;

  /** Edges with a constraint's value in place of an end, until that is looked up. */
  final Spill byValue;

  /** The ids of edges that are left out, in the bucket of each half that was spilled. */
  final Spill dropped;

  /** The entries of edges' unique constraints, as vertices. */
  final Spill edgeEntries;

  private final List<Layout> files;

  private final Crew crew;
  private final int count;
  private final int sliceBytes;
  private final long memoryBytes;
  private final Records.OfBucket[] inMemory;

  Buckets(ImportRequest request, List<Layout> files, int partitions, Crew crew) {
    this.files = files;
    this.memoryBytes = request.memoryBytes();
    this.crew = crew;
    this.inMemory = Records.OfBucket.forWorkers(request.threads());
    long affordableBytes = request.memoryBytes() / request.threads() / SLICES_PER_WORKER;
    sliceBytes =
        Math.clamp(
            crew.numbers(affordableBytes).min().orElseThrow(), MIN_SLICE_BYTES, MAX_SLICE_BYTES);
    // Short keys make a record up to twice the size of its line.
    long spillBytes = 2 * files.stream().mapToLong(f -> f.cells().file().estimatedBytes()).sum();
    int perPartition =
        Math.clamp(
            Math.ceilDiv(spillBytes, (long) partitions * sliceBytes),
            1,
            Math.max(1, MAX_BUCKETS / partitions));
    count = partitions * perPartition;
    // Short runs are filled within the processor's cache, but many of them make reading seek.
    int runBytes =
        Math.clamp(
            spillBytes / crew.size() / request.threads() / RUNS_PER_WORKER,
            Math.min(sliceBytes, 2048 * count),
            sliceBytes);
    vertices = new Spill(request.tempFolder(), request.threads(), count, runBytes, sliceBytes);
    outgoing = new Spill(request.tempFolder(), request.threads(), count, runBytes, sliceBytes);
    incoming = new Spill(request.tempFolder(), request.threads(), count, runBytes, sliceBytes);
    byValue = new Spill(request.tempFolder(), request.threads(), count, runBytes, sliceBytes);
    dropped = new Spill(request.tempFolder(), request.threads(), count, runBytes, sliceBytes);
    edgeEntries = new Spill(request.tempFolder(), request.threads(), count, runBytes, sliceBytes);
  }

  int count() {
    return count;
  }

  /** Where a worker holds the bucket that it is working on. */
  Records.OfBucket inMemory(int worker) {
    return inMemory[worker];
  }

  int sliceBytes() {
    return sliceBytes;
  }

  /** How many workers fit in memory, where long rows have made slices larger than planned. */
  long affordableWorkers() {
    long largestBytes = Math.max(outgoing.largestExtentBytes(), incoming.largestExtentBytes());
    largestBytes = Math.max(largestBytes, byValue.largestExtentBytes());
    for (int bucket = 0; bucket < count; bucket++) {
      largestBytes = Math.max(largestBytes, vertices.whole(bucket).sizeBytes());
      largestBytes = Math.max(largestBytes, edgeEntries.whole(bucket).sizeBytes());
    }
    return memoryBytes / SLICES_PER_WORKER / Math.max(1, largestBytes);
  }

  int ownerOf(int bucket) {
    return bucket % crew.size();
  }

  /** The buckets of this member. */
  int[] owned() {
    return IntStream.range(0, count).filter(bucket -> ownerOf(bucket) == crew.index()).toArray();
  }

  int of(VertexId vertex) {
    return ofHash(vertex.hash());
  }

  int ofHash(long hash) {
    return VertexHash.partition(hash, count);
  }

  /** The number by which records say which file they came from. */
  int numberOf(Layout file) {
    for (int number = 0; ; number++) {
      if (files.get(number).cells().file().equals(file.cells().file())) {
        return number;
      }
    }
  }

  Layout file(int number) {
    return files.get(number);
  }

  /** How many records this member's buckets have. */
  long total(Spill spill) {
    return IntStream.of(owned()).mapToLong(spill::recordCount).sum();
  }

  /** Frees one worker's files, which takes long enough to be worth doing side by side. */
  void discard(int worker) throws IOException {
    for (Spill spill : List.of(vertices, outgoing, incoming, byValue, dropped, edgeEntries)) {
      spill.discard(worker);
    }
  }

  @Override
  public void close() throws IOException {
    for (Spill spill : List.of(vertices, outgoing, incoming, byValue, dropped, edgeEntries)) {
      spill.close();
    }
  }
}
