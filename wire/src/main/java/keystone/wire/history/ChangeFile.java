package keystone.wire.history;

import java.nio.ByteBuffer;
import java.util.ArrayList;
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

/**
 * An object of committed transactions: a shard's part of an epoch, or a spill. A section of commits
 * holds whole versions of one partition, in the order of (version, transaction id, part). One for
 * the change feed holds {@link FeedRecord}s in any order.
 *
 * <pre>
 * file    = byte format, section...
 * section = int32 CRC32C of the rest of it, byte isFeed (from format 2), varint partition,
 *           varint size, part... or record...
 * part    = varint commit version, byte format level, varint size, the body of a prepare record
 * </pre>
 *
 * <p>The bodies are copied as the log holds them, so whatever is added to a prepare is archived
 * too.
 */
public final class ChangeFile {
  private static final int FORMAT = 2;

  private final ByteWriter out = new ByteWriter();
  private final BitSet partitions = new BitSet();

  /** One prepare of a committed transaction. */
  public record Part(int partition, long version, TransactionId id, List<Change> changes) {}

  private record Section(boolean isFeed, int partition, ByteReader contents) {}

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

  public void add(int partition, ChangesReply.Chunk chunk) {
    addSection(false, partition, chunk.commits());
    addFeedRecords(partition, chunk.feedRecords());
  }

  /** Takes them encoded, from the partition that made them. */
  public void addFeedRecords(int partition, byte[] records) {
    addSection(true, partition, records);
    for (ByteReader in = new ByteReader(records); in.remaining() > 0; ) {
      partitions.set(FeedRecord.read(in).partition());
    }
  }

  private void addSection(boolean isFeed, int partition, byte[] section) {
    if (section.length > 0) {
      out.writeInt(0);
      int start = out.size();
      out.writeBoolean(isFeed);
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
    for (Section section : sections(ref.name(), object)) {
      while (!section.isFeed
          && section.contents.remaining() > 0
          && wanted.test(section.partition)) {
        Part part = readPart(section.partition, section.contents);
        if (ref.covers(part.version)) {
          sink.accept(part);
        }
      }
    }
  }

  /** The same for the records of the change feed. */
  public static void readFeed(ChangeFileRef ref, byte[] object, Consumer<FeedRecord> sink) {
    for (Section section : sections(ref.name(), object)) {
      while (section.isFeed && section.contents.remaining() > 0) {
        FeedRecord record = FeedRecord.read(section.contents);
        if (ref.covers(record.key().version())) {
          sink.accept(record);
        }
      }
    }
  }

  /** Decodes the next part of a section of commits. */
  public static Part readPart(int partition, ByteReader section) {
    long version = section.readVarLong();
    ByteReader prepare = readPrepare(section);
    TransactionId id = TransactionId.read(prepare);
    var _ = prepare.readVarLong();
    return new Part(partition, version, id, ChangeCodec.readAll(prepare));
  }

  /** Whether any transaction in a section of commits asks for its events (D1). */
  public static boolean hasCapture(byte[] commits) {
    for (ByteReader section = new ByteReader(commits); section.remaining() > 0; ) {
      var _ = section.readVarLong();
      ByteReader prepare = readPrepare(section);
      var _ = TransactionId.read(prepare);
      var _ = prepare.readVarLong();
      if (ChangeCodec.startWithCapture(prepare)) {
        return true;
      }
    }
    return false;
  }

  private static List<Section> sections(String name, byte[] object) {
    List<Section> sections = new ArrayList<>();
    ByteReader in = new ByteReader(object);
    int format = in.readFormat(name, FORMAT);
    while (in.remaining() > 0) {
      int checksum = in.readInt();
      int start = in.position();
      boolean isFeed = format >= 2 && in.readBoolean();
      int partition = in.readVarInt();
      int sizeBytes = in.readVarInt();
      sections.add(
          new Section(isFeed, partition, new ByteReader(object, in.skip(sizeBytes), sizeBytes)));
      if (checksum != checksum(object, start, in.position())) {
        throw Framed.damaged(name);
      }
    }
    return sections;
  }

  private static ByteReader readPrepare(ByteReader section) {
    int level = section.readLevel("a file of changes");
    int sizeBytes = section.readVarInt();
    ByteReader prepare = new ByteReader(section.array(), section.skip(sizeBytes), sizeBytes);
    prepare.setLevel(level);
    return prepare;
  }

  private static int checksum(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }
}
