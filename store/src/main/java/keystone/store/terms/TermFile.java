package keystone.store.terms;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.search.Postings;
import keystone.store.manifest.HashRange;
import keystone.store.page.Footer;
import keystone.store.page.PageWriter;

/**
 * The footer of an index file that lists a segment's rows under their terms.
 *
 * <p>The file is runs of rows, in the segment's order, each small enough to invert in memory. A run
 * has {@link Postings}, and pages of <em>entries</em> that say whose each row is. Such a page is
 * one framed chunk, with a vertex's label and key and, if edges are indexed, an edge's id.
 *
 * <pre>
 * footer = magic:int version:int runCount run*
 * run    = pageCount (offset size rowCount firstHash:long lastHash:long)* postings
 * </pre>
 */
public final class TermFile implements Footer {
  static final int MAGIC = 0x4D52544B;
  static final int FORMAT_VERSION = 1;

  private static final int BYTES_PER_PAGE = 64;

  final List<Run> runs;

  /** A page of entries. */
  public record EntryPage(long offset, int sizeBytes, int rows, HashRange hashes) {
    static EntryPage read(ByteReader in) {
      return new EntryPage(
          in.readVarLong(),
          in.readVarInt(),
          in.readVarInt(),
          new HashRange(in.readLong(), in.readLong()));
    }

    void write(ByteWriter out) {
      out.writeVarLong(offset);
      out.writeVarInt(sizeBytes);
      out.writeVarInt(rows);
      out.writeLong(hashes.from());
      out.writeLong(hashes.to());
    }
  }

  record Run(List<EntryPage> entries, Postings postings) {
    HashRange hashes() {
      return new HashRange(entries.getFirst().hashes.from(), entries.getLast().hashes.to());
    }
  }

  public TermFile(ByteReader in) {
    PageWriter.checkFormat(in, MAGIC, FORMAT_VERSION, "index file of terms");
    runs =
        List.copyOf(
            in.readList(
                from -> new Run(List.copyOf(from.readList(EntryPage::read)), new Postings(from))));
  }

  @Override
  public long memoryBytes() {
    return runs.stream()
        .mapToLong(run -> run.postings.memoryBytes() + (long) BYTES_PER_PAGE * run.entries.size())
        .sum();
  }
}
