package keystone.bulk.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import keystone.bulk.BulkException;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.model.io.Level;
import keystone.runtime.Checked;
import keystone.runtime.Disk;
import keystone.wire.directory.Mark;
import org.jspecify.annotations.Nullable;

/**
 * One backup: a graph, and the copies that it needs. The file is one {@link Checked} frame, written
 * after all the copies are durable, so a backup that has no file does not exist.
 *
 * <pre>
 * byte format, byte format level (from format 4), int64 when it was taken in epoch milliseconds,
 * int64 cluster id, varint owner epoch of its bucket (these two from format 2),
 * int64 office, varint version: a mark of the directory's history (from format 3),
 * varint version, varint next id, catalog, list of manifests,
 * list of (string object name, varint size, int32 CRC32C)
 * </pre>
 *
 * @param mark at or after the graph's version. Two copies of a cluster may have one owner epoch
 * @param level the format level of its cluster, which none of its objects is past
 */
record BackupFile(
    Instant taken,
    Source source,
    PinnedGraph graph,
    List<Copy> copies,
    @Nullable Mark mark,
    int level) {
  private static final int FORMAT_VERSION = 4;

  /** Another program's {@code .backup} may be of any size, and is not read in to be checked. */
  private static final long MAX_UNFRAMED_BYTES = 64 << 20;

  /** The cluster that a backup is of. Copies of one cluster differ in their owner epoch (B5). */
  record Source(long clusterId, int ownerEpoch) {
    /** That of a backup in format 1 that has no object. No cluster's id is 0. */
    static final Source UNKNOWN = new Source(0, 0);

    /** In format 1, only the names of the objects say whose they are. */
    static Source namedBy(List<Copy> copies) {
      return copies.isEmpty()
          ? UNKNOWN
          : new Source(HexFormat.fromHexDigitsToLong(copies.getFirst().name, 0, 16), 0);
    }
  }

  /** The copy of one object. */
  record Copy(String name, long sizeBytes, int checksum) {}

  static BackupFile read(Path file) throws IOException {
    boolean mayBeOne = Files.size(file) <= MAX_UNFRAMED_BYTES || Checked.looksLikeOneFrame(file);
    byte[] payload = mayBeOne ? Checked.readFile(file) : null;
    if (payload == null) {
      throw new BulkException(file + " is damaged: it is cut short, or fails its checksum.");
    }
    try {
      ByteReader in = new ByteReader(payload);
      int format = in.readFormat("the backup", FORMAT_VERSION);
      in.setLevel(Level.FIRST.number());
      int level = format < 4 ? in.level() : in.readLevel("the backup");
      Instant taken = Instant.ofEpochMilli(in.readLong());
      Source stated = format == 1 ? null : new Source(in.readLong(), in.readVarInt());
      Mark mark = format < 3 ? null : Mark.read(in);
      PinnedGraph graph = PinnedGraph.decode(in);
      List<Copy> copies =
          in.readList(from -> new Copy(from.readString(), from.readVarLong(), from.readInt()));
      Source source = stated == null ? Source.namedBy(copies) : stated;
      return new BackupFile(taken, source, graph, copies, mark, level);
    } catch (FormatException e) {
      throw new BulkException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  void write(Disk folder, String name) throws IOException {
    ByteWriter out = new ByteWriter();
    out.writeByte(mark == null ? 2 : FORMAT_VERSION);
    if (mark == null) {
      out.setLevel(Level.FIRST.number());
    } else {
      out.writeLevel(level);
    }
    out.writeLong(taken.toEpochMilli());
    out.writeLong(source.clusterId);
    out.writeVarInt(source.ownerEpoch);
    if (mark != null) {
      mark.write(out);
    }
    graph.encode(out);
    out.writeList(
        copies,
        (copy, to) -> {
          to.writeString(copy.name);
          to.writeVarLong(copy.sizeBytes);
          to.writeInt(copy.checksum);
        });
    Checked.writeFile(folder, name, out.toArray());
  }

  /**
   * Whether each copy passed its pages' checksums, and came from the bucket of this very history.
   * Before format 3, a backup may have taken a corrupt object, or another history's of that name.
   */
  boolean vetted() {
    return mark != null;
  }

  BackupSummary summary(Path file, long copiedBytes) {
    return new BackupSummary(
        file,
        taken,
        graph.version(),
        graph.manifests().size(),
        copies.stream().mapToLong(Copy::sizeBytes).sum(),
        copiedBytes);
  }
}
