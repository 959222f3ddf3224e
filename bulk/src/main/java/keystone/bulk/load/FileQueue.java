package keystone.bulk.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.DoubleAdder;
import keystone.bulk.BulkException;
import keystone.bulk.table.InputFile;
import keystone.bulk.table.Table;
import org.jspecify.annotations.Nullable;

/**
 * Hands out the chunks of one member's share of some files, once. Cutting a file into chunks is
 * serial, so each worker has a file to itself until none is left, and only then helps with
 * another's. Chunks wait for room, so that long rows are parsed a few at a time. So do files, whose
 * buffers may take half of the memory.
 */
final class FileQueue implements AutoCloseable {
  /** A chunk, and the number of its file. */
  record Work(int file, Table.Chunk chunk) {}

  /** A row is held as characters, twice; as a string; as UTF-8; and in a buffer that doubles. */
  private static final int BYTES_PER_CHAR = 16;

  private final Semaphore roomChars;
  private final int maxChunkChars;
  private final long bufferRoomBytes;

  private final List<InputFile> files;
  private final FileShares shares;
  private final long totalBytes;
  private final DoubleAdder bytesRead = new DoubleAdder();
  private final @Nullable Cursor[] ofWorker;

  // Guarded by this.
  private final List<Cursor> started = new ArrayList<>();
  private int nextFile;

  FileQueue(List<InputFile> files, FileShares shares, int workers, long memoryBytes) {
    bufferRoomBytes =
        Math.min(memoryBytes / 2, files.stream().mapToLong(InputFile::bufferBytes).sum());
    int chars = Math.clamp((memoryBytes - bufferRoomBytes) / BYTES_PER_CHAR, 2, Integer.MAX_VALUE);
    this.roomChars = new Semaphore(chars, true);
    int maxRowChars = files.stream().mapToInt(InputFile::maxRowChars).max().orElse(1);
    this.maxChunkChars = Math.min(maxRowChars, chars / 2);
    this.files = files;
    this.shares = shares;
    this.totalBytes = shares.openedBytes();
    this.ofWorker = new Cursor[workers];
  }

  /** Refuses a file that could not be read even by itself. */
  static void requireRoom(InputFile file, long memoryBytes) {
    if (file.bufferBytes() > Math.max(memoryBytes, Table.USUAL_BUFFER_BYTES)) {
      throw new BulkException(
          "reading %s takes about %d MiB at once. Write it with smaller row groups, or give the import more --memory."
              .formatted(file.name(), file.bufferBytes() >> 20));
    }
  }

  /** Null at the end. The caller must give any other result to {@link #finished}. */
  @Nullable Work next(int worker) throws IOException {
    Cursor cursor = ofWorker[worker];
    Work work = cursor == null ? null : cursor.next();
    while (work == null && (cursor = following(cursor, worker)) != null) {
      work = cursor.next();
    }
    ofWorker[worker] = cursor;
    return work;
  }

  void finished(Work work) {
    roomChars.release(roomFor(work.chunk));
  }

  private int roomFor(Table.Chunk chunk) {
    return (int) Math.min(maxChunkChars, chunk.lengthChars());
  }

  double fractionRead() {
    return bytesRead.sum() / totalBytes;
  }

  @Override
  public synchronized void close() throws IOException {
    for (Cursor cursor : started) {
      cursor.close();
    }
  }

  private synchronized @Nullable Cursor following(@Nullable Cursor finished, int worker) {
    started.remove(finished);
    while (nextFile < files.size() && hasRoomFor(files.get(nextFile))) {
      int file = nextFile++;
      if (shares.opens(file)) {
        started.add(new Cursor(file));
        return started.getLast();
      }
    }
    return started.isEmpty() ? null : started.get(worker % started.size());
  }

  private boolean hasRoomFor(InputFile next) {
    long openBytes =
        started.stream().mapToLong(cursor -> files.get(cursor.file).bufferBytes()).sum();
    return openBytes == 0
        || next.bufferBytes() == 0
        || openBytes + next.bufferBytes() <= bufferRoomBytes;
  }

  private final class Cursor {
    private final int file;
    private @Nullable Table table;
    private boolean closed;
    private long chunks;
    private double fraction;

    Cursor(int file) {
      this.file = file;
    }

    /** A chunk's length is known only once it has been cut, so it starts with the most room. */
    synchronized @Nullable Work next() throws IOException {
      roomChars.acquireUninterruptibly(maxChunkChars);
      Work work = null;
      try {
        work = cut();
        return work;
      } catch (RuntimeException e) {
        // Another worker may be waiting to read on, and would report a failure of its own making.
        closed = true;
        throw e;
      } finally {
        roomChars.release(maxChunkChars - (work == null ? 0 : roomFor(work.chunk)));
      }
    }

    private @Nullable Work cut() throws IOException {
      while (!closed) {
        Table open = table == null ? files.get(file).open() : table;
        table = open;
        Table.Chunk chunk = open.next();
        double now = open.fractionRead();
        bytesRead.add((now - fraction) * files.get(file).estimatedBytes());
        fraction = now;
        if (chunk == null) {
          close();
        } else if (shares.parses(file, chunks++)) {
          return new Work(file, chunk);
        }
      }
      return null;
    }

    synchronized void close() throws IOException {
      closed = true;
      if (table != null) {
        table.close();
        table = null;
      }
    }
  }
}
