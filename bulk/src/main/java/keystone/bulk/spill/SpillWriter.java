package keystone.bulk.spill;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One worker's share of a {@link Spill}: a buffer for each bucket, which are written out together,
 * as one run, whenever they fill. The file has no name once it is open, so even a killed import
 * leaves nothing behind.
 */
final class SpillWriter {
  /** One bucket's records in one run. */
  record Extent(FileChannel file, long position, int sizeBytes) {
    void read(byte[] target, int offset) throws IOException {
      ByteBuffer buffer = ByteBuffer.wrap(target, offset, sizeBytes).slice();
      while (buffer.hasRemaining()) {
        if (file.read(buffer, position + buffer.position()) < 0) {
          throw new EOFException("a temporary file is shorter than what was written to it");
        }
      }
    }
  }

  /** Bucket {@code b} lies from {@code offsets[b]} to {@code offsets[b + 1]}. */
  private record Run(FileChannel file, long position, int[] offsets) {}

  private static final int STAGING_BYTES = 256 << 10;

  private final Path folder;
  private final int runBytes;
  private final @Nullable ByteWriter[] buffers;
  private final long[] recordCounts;
  private final List<Run> runs = new ArrayList<>();
  private @Nullable ByteBuffer staging;
  private @Nullable FileChannel file;
  private ByteWriter latest = new ByteWriter(0);
  private int latestStart;
  private int bufferedBytes;
  private int largestExtentBytes;

  SpillWriter(Path folder, int buckets, int runBytes) {
    this.folder = folder;
    this.runBytes = runBytes;
    this.buffers = new ByteWriter[buckets];
    this.recordCounts = new long[buckets];
  }

  ByteWriter add(int bucket, long records) throws IOException {
    writeIfFull();
    ByteWriter buffer = buffers[bucket];
    if (buffer == null) {
      buffer = new ByteWriter();
      buffers[bucket] = buffer;
    }
    recordCounts[bucket] += records;
    latest = buffer;
    latestStart = buffer.size();
    return buffer;
  }

  void writeIfFull() throws IOException {
    bufferedBytes += latest.size() - latestStart;
    latestStart = latest.size();
    if (bufferedBytes >= runBytes) {
      writeRun();
    }
  }

  int largestExtentBytes() {
    return largestExtentBytes;
  }

  void seal() throws IOException {
    if (latest.size() > 0) {
      writeRun();
    }
    dropBuffers();
  }

  long recordCount(int bucket) {
    return recordCounts[bucket];
  }

  List<Extent> extents(int bucket) {
    List<Extent> extents = new ArrayList<>();
    for (Run run : runs) {
      int sizeBytes = run.offsets[bucket + 1] - run.offsets[bucket];
      if (sizeBytes > 0) {
        extents.add(new Extent(run.file, run.position + run.offsets[bucket], sizeBytes));
      }
    }
    return extents;
  }

  void discard() throws IOException {
    dropBuffers();
    Arrays.fill(recordCounts, 0);
    runs.clear();
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private void writeRun() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile(folder, "keystone-import", ".spill");
      file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    }
    ByteBuffer staged = staging == null ? ByteBuffer.allocateDirect(STAGING_BYTES) : staging;
    staging = staged;
    Run run = new Run(file, file.position(), new int[buffers.length + 1]);
    for (int bucket = 0; bucket < buffers.length; bucket++) {
      ByteWriter buffer = buffers[bucket];
      run.offsets[bucket + 1] = run.offsets[bucket] + (buffer == null ? 0 : buffer.size());
      if (buffer != null) {
        largestExtentBytes = Math.max(largestExtentBytes, buffer.size());
        stage(buffer, staged, file);
        buffer.truncate(0);
        // Otherwise skew that wanders would leave every buffer as large as a run.
        if (buffer.array().length > 4L * runBytes / buffers.length + 1024) {
          buffers[bucket] = null;
        }
      }
    }
    writeStaged(staged, file);
    runs.add(run);
    latest = new ByteWriter(0);
    latestStart = 0;
    bufferedBytes = 0;
  }

  private void stage(ByteWriter buffer, ByteBuffer staged, FileChannel target) throws IOException {
    for (int at = 0; at < buffer.size(); ) {
      int length = Math.min(staged.remaining(), buffer.size() - at);
      staged.put(buffer.array(), at, length);
      at += length;
      if (!staged.hasRemaining()) {
        writeStaged(staged, target);
      }
    }
  }

  private void writeStaged(ByteBuffer staged, FileChannel target) throws IOException {
    try {
      for (staged.flip(); staged.hasRemaining(); ) {
        target.write(staged);
      }
    } catch (IOException e) {
      throw new IOException(
          "cannot write to " + folder + " (choose another with --temp-dir): " + e.getMessage(), e);
    }
    staged.clear();
  }

  private void dropBuffers() {
    Arrays.fill(buffers, null);
    latest = new ByteWriter(0);
    latestStart = 0;
    bufferedBytes = 0;
  }
}
