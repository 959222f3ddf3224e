package keystone.wire.history;

import java.nio.ByteBuffer;
import java.util.List;
import keystone.model.catalog.CatalogUpdate;
import keystone.model.catalog.CutoffLog;
import keystone.model.io.ByteReader;
import keystone.wire.directory.Mark;
import org.jspecify.annotations.Nullable;

/**
 * The header of all that committed after one version and through another (A4). It is written after
 * its files, so any that exists is whole and true, whether or not the directory has logged it. It
 * is {@link Framed}, with the fields in order.
 *
 * @param timeMillis the directory's time of day, when the epoch's end was its latest version
 * @param nextId above every id that had been given out
 * @param previous the name of the header that ends where this begins, or nothing at the archive's
 *     start
 * @param catalog how it has changed since its beginning, if it has
 * @param files in an order in which each partition's versions rise
 * @param links empty unless the change feed was on before it
 * @param cutoffs from its beginning on, if the change feed is on. Release 0.3.0 neither wrote nor
 *     reads them
 * @param lineage reaches back to its beginning
 */
public record Epoch(
    int level,
    long after,
    long through,
    long timeMillis,
    long nextId,
    String previous,
    @Nullable CatalogUpdate catalog,
    List<ChangeFileRef> files,
    EpochLinks links,
    CutoffLog cutoffs,
    Lineage lineage) {
  private static final int FORMAT = 2;

  public static Epoch decode(byte[] object, String name) {
    ByteReader in = Framed.open(object, name, FORMAT);
    return new Epoch(
        in.level(),
        in.readVarLong(),
        in.readVarLong(),
        in.readLong(),
        in.readVarLong(),
        in.readString(),
        CatalogUpdate.read(in),
        in.readList(ChangeFileRef::read),
        // Format 1 ends here.
        in.remaining() == 0 ? EpochLinks.NONE : EpochLinks.read(in),
        in.remaining() == 0 ? CutoffLog.EMPTY : CutoffLog.read(in),
        Lineage.read(in));
  }

  /** That of its end. None below format level 4. */
  public Mark mark() {
    return lineage.markAt(through);
  }

  /** The files that hold its commits between two versions, each limited to those. */
  public List<ChangeFileRef> filesWithin(long otherAfter, long otherThrough) {
    long from = Math.max(after, otherAfter);
    long to = Math.min(through, otherThrough);
    return files.stream()
        .filter(file -> file.overlaps(from, to))
        .map(file -> file.within(from, to))
        .toList();
  }

  public ByteBuffer encode() {
    return Framed.encode(
        FORMAT,
        level,
        out -> {
          out.writeVarLong(after);
          out.writeVarLong(through);
          out.writeLong(timeMillis);
          out.writeVarLong(nextId);
          out.writeString(previous);
          CatalogUpdate.write(catalog, out);
          out.writeList(files, ChangeFileRef::write);
          links.write(out);
          cutoffs.write(out);
          lineage.write(out);
        });
  }
}
