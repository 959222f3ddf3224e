package keystone.wire.history;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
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
 * the change feed holds {@link FeedRecord}s. A file that has any starts with a section whose one
 * record is their index, and then has them in the order of their keys, a section for each {@link
 * FeedBlock}. Release 0.3.0 wrote them anywhere and in any order, and passes over an index.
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

  /** A reader holds a block of each file that overlaps its place. */
  private static final int BLOCK_HELD_BYTES = 16 << 10;

  private final ByteWriter commits = new ByteWriter();
  private final List<FeedRecord> records = new ArrayList<>();
  private final BitSet partitions = new BitSet();
  private int recordBytes;

  /** One prepare of a committed transaction. */
  public record Part(int partition, long version, TransactionId id, List<Change> changes) {}

  private record Section(boolean isFeed, int partition, ByteReader contents) {}

  /** What the start of a section says of all of it. */
  public record Extent(boolean isFeed, int sizeBytes) {
    public static final int MAX_HEAD_BYTES = 15;

    public static Extent read(ByteReader in) {
      int start = in.skip(Integer.BYTES);
      boolean isFeed = in.readBoolean();
      var _ = in.readVarInt();
      int contentBytes = in.readVarInt();
      return new Extent(isFeed, in.position() - start + contentBytes);
    }
  }

  /** Encodes one part of a section. */
  public static void writePart(long version, ByteReader prepare, ByteWriter section) {
    section.writeVarLong(version);
    section.writeLevel(prepare.level());
    section.writeVarInt(prepare.remaining());
    section.writeRaw(prepare.array(), prepare.position(), prepare.remaining());
  }

  public void add(int partition, ChangesReply.Chunk chunk) {
    if (chunk.commits().length > 0) {
      int start = beginSection(false, partition, commits);
      commits.writeBytes(chunk.commits());
      endSection(start, commits);
      partitions.set(partition);
    }
    addFeedRecords(partition, chunk.feedRecords());
  }

  /** Takes them encoded, from the partition that made them. */
  public void addFeedRecords(int partition, byte[] encoded) {
    for (ByteReader in = new ByteReader(encoded); in.remaining() > 0; ) {
      add(partition, FeedRecord.read(in));
    }
  }

  /** Takes a record from the partition that made it. */
  public void add(int partition, FeedRecord record) {
    add(record);
    partitions.set(partition);
  }

  public void add(FeedRecord record) {
    records.add(record);
    recordBytes += record.heldBytes();
    partitions.set(record.partition());
  }

  public boolean asksForEnds() {
    return records.stream().anyMatch(record -> record.key().kind() == FeedKey.Kind.FAR_END);
  }

  public boolean isEmpty() {
    return partitions.isEmpty();
  }

  public boolean has(int partition) {
    return partitions.get(partition);
  }

  /** The memory that it takes. */
  public int heldBytes() {
    return commits.size() + recordBytes;
  }

  public ByteBuffer encode() {
    // What a record is reckoned to hold covers its head and its entry in the index.
    ByteWriter out = new ByteWriter(heldBytes() + Extent.MAX_HEAD_BYTES);
    out.writeByte(FORMAT);
    if (!records.isEmpty()) {
      writeRecords(out);
    }
    out.writeRaw(commits.array(), 0, commits.size());
    return out.buffer();
  }

  public ChangeFileRef ref(String name, int sizeBytes, long after, long through) {
    return new ChangeFileRef(
        name, sizeBytes, partitions.nextSetBit(0), partitions.length() - 1, after, through);
  }

  /** Records with one key, which are a transaction's origins, stay in one block. */
  private void writeRecords(ByteWriter out) {
    records.sort(Comparator.comparing(FeedRecord::key));
    ByteWriter index = new ByteWriter();
    List<List<FeedRecord>> blocks = new ArrayList<>();
    for (int from = 0, to = 0; from < records.size(); from = to) {
      int heldBytes = 0;
      while (to < records.size()
          && (heldBytes < BLOCK_HELD_BYTES
              || records.get(to).key().equals(records.get(to - 1).key()))) {
        heldBytes += records.get(to++).heldBytes();
      }
      blocks.add(records.subList(from, to));
      FeedBlock.writeEntry(
          records.get(from).key(), sectionBytes(blocks.getLast()), heldBytes, index);
    }
    writeSection(List.of(new FeedRecord(FeedBlock.INDEX, 0, index.toArray())), out);
    blocks.forEach(block -> writeSection(block, out));
  }

  private static int sectionBytes(List<FeedRecord> records) {
    int contentBytes = contentBytes(records);
    return Integer.BYTES + 2 + ByteWriter.varIntBytes(contentBytes) + contentBytes;
  }

  private static int contentBytes(List<FeedRecord> records) {
    return records.stream().mapToInt(FeedRecord::encodedBytes).sum();
  }

  private static void writeSection(List<FeedRecord> records, ByteWriter out) {
    int start = beginSection(true, 0, out);
    out.writeVarInt(contentBytes(records));
    records.forEach(record -> record.write(out));
    endSection(start, out);
  }

  private static int beginSection(boolean isFeed, int partition, ByteWriter out) {
    out.writeInt(0);
    int start = out.size();
    out.writeBoolean(isFeed);
    out.writeVarInt(partition);
    return start;
  }

  private static void endSection(int start, ByteWriter out) {
    out.setInt(start - Integer.BYTES, checksum(out.array(), start, out.size()));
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

  /** Checks the whole object, and decodes the feed records within the reference's versions. */
  public static void readRecords(ChangeFileRef ref, byte[] object, Consumer<FeedRecord> sink) {
    for (Section section : sections(ref.name(), object)) {
      while (section.isFeed && section.contents.remaining() > 0) {
        FeedRecord record = FeedRecord.read(section.contents);
        if (ref.covers(record.key().version())) {
          sink.accept(record);
        }
      }
    }
  }

  /** Reads a file's first byte. */
  public static boolean mayHaveFeed(String name, ByteReader in) {
    return in.readFormat(name, FORMAT) >= 2;
  }

  /** Checks and decodes one section of feed records. */
  public static void readFeed(String name, ByteReader section, Consumer<FeedRecord> sink) {
    for (ByteReader in = readSection(name, FORMAT, section).contents; in.remaining() > 0; ) {
      sink.accept(FeedRecord.read(in));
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
      sections.add(readSection(name, format, in));
    }
    return sections;
  }

  private static Section readSection(String name, int format, ByteReader in) {
    int checksum = in.readInt();
    int start = in.position();
    boolean isFeed = format >= 2 && in.readBoolean();
    int partition = in.readVarInt();
    int sizeBytes = in.readVarInt();
    ByteReader contents = new ByteReader(in.array(), in.skip(sizeBytes), sizeBytes);
    if (checksum != checksum(in.array(), start, in.position())) {
      throw Framed.damaged(name);
    }
    return new Section(isFeed, partition, contents);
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
