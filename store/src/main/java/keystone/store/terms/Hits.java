package keystone.store.terms;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import keystone.model.io.ByteReader;
import keystone.model.search.Postings;
import keystone.model.search.TermQuery;
import keystone.store.column.Chunk;
import keystone.store.manifest.HashRange;
import keystone.store.page.Pages;

/**
 * The entries that a search has found in a {@link TermFile}, from some hash on.
 *
 * @param found in order of hash
 * @param lastHash how far it has looked
 */
public record Hits(List<OnPage> found, long lastHash, Pages pages) {
  /** Runs are searched until they have given so many, which is as much as a reply takes. */
  private static final int ENOUGH_ROWS = 16_384;

  /** Or until so many have been, so that a step's work and its fetches are bounded. */
  private static final int MOST_RUNS = 4;

  /** Some rows of a page of entries. */
  public record OnPage(TermFile.EntryPage page, BitSet rows) {}

  /** Makes one search in many files, for one attempt at a read. */
  public static final class Finder {
    private final TermQuery query;
    private final LongConsumer work;

    // A partition takes several steps if it has many hits, and each comes back to the same runs.
    private final IdentityHashMap<Postings, BitSet> searched = new IdentityHashMap<>();

    /** The consumer is told what searching costs, in tests of packed rows. */
    public Finder(TermQuery query, LongConsumer work) {
      this.query = query;
      this.work = work;
    }

    /** The result is incomplete if a page was not at hand. */
    public Hits find(TermFile file, HashRange wanted, Pages pages) {
      List<OnPage> found = new ArrayList<>();
      int count = 0;
      int runs = 0;
      for (TermFile.Run run : file.runs) {
        HashRange left = run.hashes().and(wanted);
        if (left == null) {
          continue;
        }
        if ((count >= ENOUGH_ROWS || runs++ >= MOST_RUNS) && left.from() != wanted.from()) {
          return new Hits(found, left.from() - 1, pages);
        }
        BitSet rows =
            searched.computeIfAbsent(
                run.postings(), postings -> postings.find(query, pages::page, work));
        if (rows != null) {
          count += rows.cardinality();
          addByPage(run, rows, wanted, found);
        }
      }
      return new Hits(found, HashRange.LAST_HASH, pages);
    }

    private static void addByPage(
        TermFile.Run run, BitSet rows, HashRange wanted, List<OnPage> found) {
      int next = rows.nextSetBit(0);
      for (int at = 0, first = 0; next >= 0; at++) {
        TermFile.EntryPage page = run.entries().get(at);
        int end = first + page.rows();
        if (next < end) {
          next = rows.nextSetBit(end);
          if (page.hashes().and(wanted) != null) {
            found.add(new OnPage(page, rows.get(first, end)));
          }
        }
        first = end;
      }
    }
  }

  /** The last hash of a range that holds about so many of them. */
  public long endOfRange(int rows) {
    long count = 0;
    for (int at = 0; at < found.size() - 1; at++) {
      count += found.get(at).rows.cardinality();
      long end = found.get(at).page.hashes().to();
      if (count >= rows && Long.compareUnsigned(end, lastHash) < 0) {
        return end;
      }
    }
    return lastHash;
  }

  /** Visits at least those in a range. */
  public void forEachEntry(HashRange range, ObjIntConsumer<Chunk> visitor) {
    Chunk entries = new Chunk();
    for (OnPage some : found) {
      ByteReader bytes =
          some.page.hashes().and(range) == null
              ? null
              : pages.page(some.page.offset(), some.page.sizeBytes());
      if (bytes != null) {
        entries.wrapFramed(bytes);
        for (int row = some.rows.nextSetBit(0); row >= 0; row = some.rows.nextSetBit(row + 1)) {
          visitor.accept(entries, row);
        }
      }
    }
  }
}
