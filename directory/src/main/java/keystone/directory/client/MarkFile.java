package keystone.directory.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.concurrent.Executor;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.runtime.Checked;
import keystone.runtime.Disk;
import keystone.runtime.Loop;
import keystone.wire.directory.Mark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest {@link Mark} that a node has heard, so that it is still a witness after a
 * restart (T8). The file holds one {@link Checked} frame, overwritten in place: a format byte, the
 * cluster id and the mark. Losing it only makes the node know less, so nothing waits for it or
 * fails with it.
 */
final class MarkFile {
  private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);
  private static final String NAME = "mark";
  private static final int FORMAT = 1;

  /** The versions in the write-ahead log cover the rest of a power loss. */
  private static final long SYNC_GAP_NANOS = SECONDS.toNanos(1);

  private final Loop loop;
  private final Disk disk;
  private final Executor diskExecutor;
  private Mark written = Mark.NONE;
  private Mark synced = Mark.NONE;
  private long nextSyncNanos;
  private boolean writing;

  MarkFile(Loop loop, Disk disk, Executor diskExecutor) {
    this.loop = loop;
    this.disk = disk;
    this.diskExecutor = diskExecutor;
  }

  Mark load(long clusterId) throws IOException {
    byte[] payload = disk.list().contains(NAME) ? Checked.readFile(disk, NAME) : null;
    if (payload != null) {
      ByteReader in = new ByteReader(payload);
      in.readFormat("the file '" + NAME + "'", FORMAT);
      if (in.readLong() == clusterId) {
        return Mark.read(in);
      }
    }
    return Mark.NONE;
  }

  /** Starts to write the mark, unless a write is under way. Call it regularly. */
  void save(long clusterId, Mark mark) {
    boolean sync = synced.equals(Mark.NONE) || loop.nowNanos() - nextSyncNanos >= 0;
    if (writing || mark.equals(sync ? synced : written)) {
      return;
    }
    writing = true;
    written = mark;
    if (sync) {
      synced = mark;
      nextSyncNanos = loop.nowNanos() + SYNC_GAP_NANOS;
    }
    diskExecutor.execute(() -> {
      write(clusterId, mark, sync);
      loop.execute(() -> writing = false);
    });
  }

  private void write(long clusterId, Mark mark, boolean sync) {
    ByteWriter payload = new ByteWriter();
    payload.writeByte(FORMAT);
    payload.writeLong(clusterId);
    mark.write(payload);
    try (Disk.File file = disk.open(NAME)) {
      Checked.overwrite(file, payload.toArray());
      if (sync) {
        file.force();
      }
    } catch (IOException e) {
      LOG.warn("Cannot save how far the directory has come: {}", e.getMessage());
    }
  }
}
