package keystone.node.wal;

import java.io.IOException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.runtime.Checked;
import keystone.runtime.Disk;
import keystone.wire.directory.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * Says which files make up the log, so that one which is missing or another log's is noticed, and
 * how far each process got in it. The file {@code log-index} holds one {@link Checked} frame:
 *
 * <pre>
 * byte format, long disk id, varint first file, list of long salts, list of {@link LogPosition}
 * </pre>
 *
 * <p>A file is listed after it is made and before its first frame, and is taken off the list before
 * it goes. So after any crash, every listed file is there, and no later one has a frame.
 *
 * <p>Each change blocks until it is durable. Any thread may call.
 */
public final class WalIndex {
  static final String FILE = "log-index";

  private static final int FORMAT = 1;

  /** The end of a run that no recovery has measured yet. */
  private static final long OPEN = Long.MAX_VALUE;

  private final Disk disk;
  private final long diskId;
  private long firstFile;
  private List<Long> salts;
  private volatile List<LogPosition> runs;

  WalIndex(Disk disk, long diskId, long firstFile, List<Long> salts, List<LogPosition> runs) {
    this.disk = disk;
    this.diskId = diskId;
    this.firstFile = firstFile;
    this.salts = salts;
    this.runs = runs;
  }

  static @Nullable WalIndex load(Disk disk) throws IOException, CorruptLogException {
    if (!disk.list().contains(FILE)) {
      return null;
    }
    byte[] payload = Checked.readFile(disk, FILE);
    if (payload == null) {
      throw new CorruptLogException("the list of its files fails its checksum");
    }
    ByteReader in = new ByteReader(payload);
    in.readFormat("the file '" + FILE + "'", FORMAT);
    return new WalIndex(
        disk,
        in.readLong(),
        in.readVarLong(),
        in.readList(ByteReader::readLong),
        in.readList(LogPosition::read));
  }

  /** A place in the log, as one number that only rises. */
  static long position(long file, long offsetBytes) {
    return (file << Integer.SIZE) + offsetBytes;
  }

  /** That of the folder's identity. */
  public long diskId() {
    return diskId;
  }

  synchronized long firstFile() {
    return firstFile;
  }

  synchronized long nextFile() {
    return firstFile + salts.size();
  }

  synchronized boolean lists(long number, long salt) {
    return number >= firstFile
        && number < nextFile()
        && salts.get((int) (number - firstFile)) == salt;
  }

  /** Lists the file that follows the last. */
  synchronized void add(long salt) throws IOException {
    salts = Stream.concat(salts.stream(), Stream.of(salt)).toList();
    store();
  }

  /** Takes all other files off the list. */
  synchronized void keep(long first, long next) throws IOException {
    salts = List.copyOf(salts.subList((int) (first - firstFile), (int) (next - firstFile)));
    firstFile = first;
    store();
  }

  /** Takes what recovery found. A run that once ended later has since lost its last frame. */
  synchronized void recovered(long next, long end) throws IOException {
    runs =
        runs.stream()
            .map(run -> run.end() <= end ? run : new LogPosition(run.incarnation(), end))
            .toList();
    keep(firstFile, next);
  }

  /**
   * Call it before the process writes a frame, or tells anyone its position.
   *
   * @param needed the earlier incarnations to remember
   */
  public synchronized void beginRun(int incarnation, IntPredicate needed) throws IOException {
    runs =
        Stream.concat(
                runs.stream().filter(run -> needed.test(run.incarnation())),
                Stream.of(new LogPosition(incarnation, OPEN)))
            .toList();
    store();
  }

  /** All runs, if the present one has come so far. It does not block. */
  List<LogPosition> runs(long durableEnd) {
    return runs.stream()
        .map(run -> run.end() == OPEN ? new LogPosition(run.incarnation(), durableEnd) : run)
        .toList();
  }

  private void store() throws IOException {
    ByteWriter out = new ByteWriter();
    out.writeByte(FORMAT);
    out.writeLong(diskId);
    out.writeVarLong(firstFile);
    out.writeList(salts, (salt, to) -> to.writeLong(salt));
    out.writeList(runs, LogPosition::write);
    Checked.writeFile(disk, FILE, out.toArray());
  }
}
