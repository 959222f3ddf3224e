package keystone.bulk.spill;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keystone.model.io.ByteWriter;

/**
 * Records sorted into buckets on disk, in bounded memory. Each worker writes through its own {@link
 * SpillWriter}; after {@link #seal}, any thread reads any bucket, and always gets the same records
 * in the same order.
 */
public final class Spill implements AutoCloseable {
  /** Some of a bucket's records, small enough to hold in memory. */
  public static final class Slice {
    public static final Slice EMPTY = new Slice();

    private final List<SpillWriter.Extent> extents = new ArrayList<>();
    private int sizeBytes;

    public int sizeBytes() {
      return sizeBytes;
    }

    public byte[] read() throws IOException {
      byte[] records = new byte[sizeBytes];
      read(records);
      return records;
    }

    /** Fills the start of an array. */
    public void read(byte[] records) throws IOException {
      int at = 0;
      for (SpillWriter.Extent extent : extents) {
        extent.read(records, at);
        at += extent.sizeBytes();
      }
    }
  }

  private final SpillWriter[] writers;
  private final int sliceBytes;

  /** A worker holds about {@code runBytes} of records while writing, and a slice while reading. */
  public Spill(Path folder, int workers, int buckets, int runBytes, int sliceBytes) {
    this.sliceBytes = sliceBytes;
    writers = new SpillWriter[workers];
    for (int worker = 0; worker < workers; worker++) {
      writers[worker] = new SpillWriter(folder, buckets, runBytes);
    }
  }

  /** Starts a record, which the worker writes whole before it starts another. */
  public ByteWriter add(int worker, int bucket) throws IOException {
    return add(worker, bucket, 1);
  }

  /** The same for whole records that another spill has counted. */
  public ByteWriter add(int worker, int bucket, long records) throws IOException {
    return writers[worker].add(bucket, records);
  }

  /** Between records, lets go of a worker's buffers if a long record has overfilled them. */
  public void writeIfFull(int worker) throws IOException {
    writers[worker].writeIfFull();
  }

  /** The most that a slice must hold at once: one bucket's records in one run. */
  public int largestExtentBytes() {
    return Stream.of(writers).mapToInt(SpillWriter::largestExtentBytes).max().orElse(0);
  }

  /** Writes out what one worker still holds, and frees its buffers. */
  public void seal(int worker) throws IOException {
    writers[worker].seal();
  }

  public long recordCount(int bucket) {
    long count = 0;
    for (SpillWriter writer : writers) {
      count += writer.recordCount(bucket);
    }
    return count;
  }

  public Slice whole(int bucket) {
    List<Slice> whole = slices(bucket, Integer.MAX_VALUE);
    return whole.isEmpty() ? Slice.EMPTY : whole.getFirst();
  }

  public List<Slice> slices(int bucket) {
    return slices(bucket, sliceBytes);
  }

  /** A slice is larger than this only if one run was. */
  public List<Slice> slices(int bucket, int maxBytes) {
    List<Slice> slices = new ArrayList<>();
    for (SpillWriter writer : writers) {
      for (SpillWriter.Extent extent : writer.extents(bucket)) {
        if (slices.isEmpty()
            || Math.addExact(slices.getLast().sizeBytes, extent.sizeBytes()) > maxBytes) {
          slices.add(new Slice());
        }
        slices.getLast().extents.add(extent);
        slices.getLast().sizeBytes += extent.sizeBytes();
      }
    }
    return slices;
  }

  public void discard(int worker) throws IOException {
    writers[worker].discard();
  }

  /** Discards every record. The spill can then be written again. */
  @Override
  public void close() throws IOException {
    for (SpillWriter writer : writers) {
      writer.discard();
    }
  }
}
