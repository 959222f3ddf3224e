package keystone.store.history;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.history.ChangeFileRef;

/**
 * An object of committed transactions: a shard's part of an epoch, or a spill. Its sections each
 * hold whole versions of one partition, in the order of (version, transaction id, part).
 *
 * <pre>
 * file    = byte format, section...
 * section = int32 CRC32C of the rest of it, varint partition, varint size, part...
 * part    = varint commit version, byte format level, varint size, the body of a prepare record
 * </pre>
 *
 * <p>The bodies are copied as the log holds them, so whatever is added to a prepare is archived
 * too.
 */
public final class ChangeFile {
  private static final int FORMAT = 1;

  private final ByteWriter out = new ByteWriter();
  private final BitSet partitions = new BitSet();

  /** One prepare of a committed transaction. */
  public record Part(int partition, long version, TransactionId id, List<Change> changes) {}

  /** Starts an empty one. */
  public ChangeFile() {
    out.writeByte(FORMAT);
  }

  /** Encodes one part of a section. */
  public static void writePart(long version, ByteReader prepare, ByteWriter section) {
    section.writeVarLong(version);
    section.writeLevel(prepare.level());
    section.writeVarInt(prepare.remaining());
    section.writeRaw(prepare.array(), prepare.position(), prepare.remaining());
  }

  public void add(int partition, byte[] section) {
    if (section.length > 0) {
      out.writeInt(0);
      int start = out.size();
      out.writeVarInt(partition);
      out.writeBytes(section);
      out.setInt(start - Integer.BYTES, checksum(out.array(), start, out.size()));
      partitions.set(partition);
    }
  }

  public boolean isEmpty() {
    return partitions.isEmpty();
  }

  public boolean has(int partition) {
    return partitions.get(partition);
  }

  public int sizeBytes() {
    return out.size();
  }

  public ByteBuffer bytes() {
    return out.buffer();
  }

  public ChangeFileRef ref(String name, long after, long through) {
    return new ChangeFileRef(
        name, out.size(), partitions.nextSetBit(0), partitions.length() - 1, after, through);
  }

  /**
   * Checks the whole object, and decodes the parts of some partitions that are within the
   * reference's versions.
   */
  public static void read(
      ChangeFileRef ref, byte[] object, IntPredicate wanted, Consumer<Part> sink) {
    ByteReader in = new ByteReader(object);
    in.readFormat(ref.name(), FORMAT);
    while (in.remaining() > 0) {
      int checksum = in.readInt();
      int start = in.position();
      int partition = in.readVarInt();
      int sizeBytes = in.readVarInt();
      ByteReader section = new ByteReader(object, in.skip(sizeBytes), sizeBytes);
      if (checksum != checksum(object, start, in.position())) {
        throw Framed.damaged(ref.name());
      }
      while (section.remaining() > 0 && wanted.test(partition)) {
        Part part = readPart(partition, section, ref.name());
        if (part.version > ref.after() && part.version <= ref.through()) {
          sink.accept(part);
        }
      }
    }
  }

  private static Part readPart(int partition, ByteReader section, String name) {
    long version = section.readVarLong();
    int level = section.readLevel(name);
    int sizeBytes = section.readVarInt();
    ByteReader prepare = new ByteReader(section.array(), section.skip(sizeBytes), sizeBytes);
    prepare.setLevel(level);
    TransactionId id = TransactionId.read(prepare);
    var _ = prepare.readVarLong();
    return new Part(partition, version, id, ChangeCodec.readAll(prepare));
  }

  private static int checksum(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }
}
