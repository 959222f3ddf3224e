package keystone.store.scan;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import keystone.model.io.ByteReader;
import keystone.store.column.Chunk;
import keystone.store.index.IndexProbe;
import keystone.store.index.IndexRun;
import keystone.store.manifest.HashRange;
import keystone.store.page.Pages;
import keystone.store.segment.BlockIndex;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import keystone.store.terms.Hits;

/** How a scan gets at the rows of one segment. */
public sealed interface Source {
  /** The hashes that the scan has yet to read, and that the segment answers for. */
  HashRange live();

  /**
   * The last hash of a range from the first of those that holds about so many of the segment's
   * rows.
   */
  long endOfRange(int rows);

  /** One whose rows are named by the entries of an index. */
  sealed interface Indexed extends Source {
    /** Visits at least the entries in a range that may pass the scan's filters. */
    void forEachEntry(HashRange range, ObjIntConsumer<Chunk> visitor);
  }

  /** By what a search has found in a file of terms. */
  record Found(HashRange live, Hits hits) implements Indexed {
    @Override
    public long endOfRange(int rows) {
      return hits.endOfRange(rows);
    }

    @Override
    public void forEachEntry(HashRange range, ObjIntConsumer<Chunk> visitor) {
      hits.forEachEntry(range, visitor);
    }
  }

  /** By reading its blocks. */
  record Blocks(HashRange live, SegmentFooter footer, Pages pages) implements Source {
    private static final int ROWS_PER_BLOCK = 128;
    private static final int MAX_BLOCKS = 128;
    private static final int MAX_BYTES = 1 << 20;

    @Override
    public long endOfRange(int rows) {
      BlockIndex blocks = footer.blocks();
      BlockIndex.Block first = blocks.find(live.from());
      int most = first.number() + Math.clamp(rows / ROWS_PER_BLOCK, 1, MAX_BLOCKS);
      long bytes = first.sizeBytes();
      for (int number = first.number() + 1; number < blocks.count(); number++) {
        BlockIndex.Block next = blocks.get(number);
        bytes += next.sizeBytes();
        if (number == most || bytes > MAX_BYTES) {
          return next.firstHash() - 1;
        }
      }
      return live.to();
    }

    /** Visits the live records in a range. */
    public void forEachRecord(HashRange wanted, Consumer<VertexRecord> visitor) {
      HashRange range = live.and(wanted);
      if (range == null) {
        return;
      }
      VertexKey vertex = new VertexKey();
      VertexRecord record = new VertexRecord();
      BlockIndex blocks = footer.blocks();
      int last = blocks.find(range.to()).number();
      int first = blocks.find(range.from()).number();
      for (int number = first; number <= last; number++) {
        BlockIndex.Block block = blocks.get(number);
        ByteReader page = pages.page(block.offset(), block.sizeBytes());
        if (page != null) {
          int end = page.position() + page.remaining();
          for (int at = page.position(); at < end; at = record.end()) {
            record.wrap(page.array(), at, footer.shapes());
            if ((number > first && number < last)
                || range.contains(record.readKey(vertex).hash())) {
              visitor.accept(record);
            }
          }
        }
      }
    }
  }

  /**
   * By reading some pages of an index file.
   *
   * @param written the hashes that the entries are spread over
   * @param chosen for each run, the pages to read
   */
  record Entries(
      HashRange live,
      HashRange written,
      IndexProbe probe,
      List<IndexRun> runs,
      List<BitSet> chosen,
      Pages pages)
      implements Indexed {
    static final int ENTRIES_PER_PAGE = 256;

    int chosenPages() {
      int count = 0;
      for (BitSet run : chosen) {
        count += run.cardinality();
      }
      return count;
    }

    /** Counts only pages between other chosen ones, since the rest may have one match each. */
    long leastEntries() {
      long pages = 0;
      for (BitSet run : chosen) {
        pages += run.stream().filter(page -> run.get(page + 1) && run.get(page + 2)).count();
      }
      return pages * ENTRIES_PER_PAGE;
    }

    long chosenBytes() {
      long bytes = 0;
      for (int run = 0; run < runs.size(); run++) {
        bytes += chosen.get(run).stream().mapToLong(runs.get(run)::sizeBytes).sum();
      }
      return bytes;
    }

    @Override
    public long endOfRange(int rows) {
      long steps =
          (long) (chosenPages() - 1) * ENTRIES_PER_PAGE / Math.max(rows, ENTRIES_PER_PAGE) + 1;
      long width = Long.divideUnsigned(written.to() - written.from(), steps);
      // A lookup reads all of a run's files in one round.
      return steps <= 1
          ? HashRange.LAST_HASH
          : Long.compareUnsigned(width, live.to() - live.from()) < 0
              ? live.from() + width
              : live.to();
    }

    /**
     * Visits the entries that pass the filters on the indexed properties, unless it has none in a
     * range. Some may be outside it.
     */
    @Override
    public void forEachEntry(HashRange range, ObjIntConsumer<Chunk> visitor) {
      if (live.and(range) == null) {
        return;
      }
      for (int run = 0; run < runs.size(); run++) {
        BitSet marked = chosen.get(run);
        for (int page = marked.nextSetBit(0); page >= 0; page = marked.nextSetBit(page + 1)) {
          forEachEntry(run, page, false, visitor);
        }
      }
    }

    /**
     * As {@link #forEachEntry}, for one page, which is no longer chosen if none passes. Returns
     * false if it is not at hand.
     */
    boolean forEachEntry(int run, int page, boolean backwards, ObjIntConsumer<Chunk> visitor) {
      ByteReader bytes = pages.page(runs.get(run).offset(page), runs.get(run).sizeBytes(page));
      if (bytes == null) {
        return false;
      }
      Chunk entries = new Chunk().wrapFramed(bytes);
      int[] selection = probe.select(entries);
      int count = selection.length;
      chosen.get(run).set(page, count > 0);
      for (int i = 0; i < count; i++) {
        visitor.accept(entries, selection[backwards ? count - 1 - i : i]);
      }
      return true;
    }
  }
}
