package keystone.node.log;

import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.node.wal.CorruptLogException;
import keystone.node.wal.WalRecovery;
import keystone.node.wal.WriteAheadLog;

/**
 * How partitions' logs share the write-ahead log. Each entry is a kind byte and a varint partition,
 * then:
 *
 * <pre>
 * IMAGE    varint partition count, varint promised epoch, a whole {@link PartitionLog}
 * RECORDS  varint previous index, varint length, records: replaces any after that index
 * PROMISE  varint epoch
 * DROP     nothing
 * SEAL     varint index of a manifest record that has taken effect, varint its version
 * </pre>
 *
 * <p>A copy exists from its image on. So a partition needs no file older than the one with its
 * latest image, and entries for a partition with no image yet are left over and ignored. An image
 * or a drop must follow them, or else the oldest file is missing.
 */
public final class LogEntries {
  private static final int IMAGE = 0;
  private static final int RECORDS = 1;
  private static final int PROMISE = 2;
  private static final int DROP = 3;
  private static final int SEAL = 4;

  private final WriteAheadLog wal;

  public LogEntries(WriteAheadLog wal) {
    this.wal = wal;
  }

  /** Returns the oldest file that may hold the image. */
  public long image(int partition, int partitionCount, long promisedEpoch, PartitionLog log) {
    ByteWriter out = start(IMAGE, partition);
    out.writeVarInt(partitionCount);
    out.writeVarLong(promisedEpoch);
    log.writeImage(out);
    return wal.currentFile();
  }

  /** Saves the records of the log that follow an index. */
  public void records(int partition, PartitionLog log, long previousIndex) {
    ByteReader records = log.encodedAfter(previousIndex, log.lastIndex());
    ByteWriter out = start(RECORDS, partition);
    out.writeVarLong(previousIndex);
    out.writeVarInt(records.remaining());
    out.writeRaw(records.array(), records.position(), records.remaining());
  }

  public void promise(int partition, long epoch) {
    start(PROMISE, partition).writeVarLong(epoch);
  }

  public void seal(int partition, long manifestIndex, long manifestVersion) {
    ByteWriter out = start(SEAL, partition);
    out.writeVarLong(manifestIndex);
    out.writeVarLong(manifestVersion);
  }

  public void drop(int partition) {
    start(DROP, partition);
  }

  private ByteWriter start(int kind, int partition) {
    ByteWriter out = wal.entries();
    out.writeByte(kind);
    out.writeVarInt(partition);
    return out;
  }

  /** A partition's copy, as the disk had it. */
  public record Saved(PartitionLog log, long promisedEpoch, long imageFile) {}

  /** Rebuilds the partitions' logs from the entries. */
  public static final class Replay implements WalRecovery.Visitor {
    private final SortedMap<Integer, Saved> copies = new TreeMap<>();
    private final BitSet leftOver = new BitSet();
    private int partitionCount;

    /** The number of partitions in the cluster, or 0 if the log has held none. */
    public int partitionCount() {
      return partitionCount;
    }

    public SortedMap<Integer, Saved> copies() {
      return copies;
    }

    @Override
    public void frame(long fileNumber, ByteReader in) {
      while (in.remaining() > 0) {
        int kind = in.readByte();
        int partition = in.readVarInt();
        leftOver.set(partition, kind != IMAGE && kind != DROP && !copies.containsKey(partition));
        switch (kind) {
          case IMAGE -> {
            partitionCount = in.readVarInt();
            long promisedEpoch = in.readVarLong();
            copies.put(partition, new Saved(PartitionLog.readImage(in), promisedEpoch, fileNumber));
          }
          case RECORDS -> replayRecords(partition, in);
          case PROMISE -> {
            long epoch = in.readVarLong();
            copies.computeIfPresent(
                partition, (_, old) -> new Saved(old.log, epoch, old.imageFile));
          }
          case DROP -> copies.remove(partition);
          case SEAL -> {
            long index = in.readVarLong();
            long version = in.readVarLong();
            copies.computeIfPresent(
                partition,
                (_, old) ->
                    new Saved(
                        old.log.sealedThrough(index, version, 0),
                        old.promisedEpoch,
                        old.imageFile));
          }
          default -> throw new FormatException("unknown kind of log entry: " + kind);
        }
      }
    }

    @Override
    public void ended() throws CorruptLogException {
      if (!leftOver.isEmpty()) {
        throw new CorruptLogException(
            "the file in which partition %d begins is missing".formatted(leftOver.nextSetBit(0)));
      }
    }

    private void replayRecords(int partition, ByteReader in) {
      long previousIndex = in.readVarLong();
      int length = in.readVarInt();
      int offset = in.skip(length);
      Saved saved = copies.get(partition);
      if (saved != null) {
        saved.log.truncateAfter(previousIndex);
        saved.log.append(in.array(), offset, length);
      }
    }
  }
}
