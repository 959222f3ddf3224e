package keystone.store.segment;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.ReadSpec;
import keystone.store.column.ChunkEncoder;
import keystone.store.column.RowBuffer;
import keystone.store.column.RowOrder;
import keystone.store.index.Bisection;
import keystone.store.page.PageWriter;
import org.jspecify.annotations.Nullable;

/**
 * The keys that have a row or a row's tombstone in a segment, in order, in pages of their own. An
 * integer takes one to four bytes as a rule, where its record takes hundreds, so memory can hold
 * all of a label's. Whether a vertex exists, which nearly every write asks, then needs nothing
 * cold. They also list a small label, and a range of keys. Immutable.
 *
 * <pre>
 * in the footer  count (label tag count (first:long offset size [separator])*)*      {@link KeyList}
 * page           a framed {@link Chunk} of one column: each key's distance from the one before
 * </pre>
 *
 * <p>A label's string keys are listed under the label's complement, and are in {@link TextKeys}.
 * Before version 4, flushes, tombstones and lists of only a few keys were left out.
 */
public final class KeyPages {
  static final KeyPages NONE = new KeyPages(List.of(), 1);

  /** What the pages say of a vertex. */
  public enum Answer {
    HAS_ROW,
    NO_ROW,
    /** Its page is not at hand, and has been asked for. */
    WANTED
  }

  private final List<KeyList> lists;
  private final boolean complete;
  private final long pageBytes;

  private KeyPages(List<KeyList> unsorted, int version) {
    lists = unsorted.stream().sorted(Comparator.comparingInt(KeyList::label)).toList();
    complete = version >= 4;
    pageBytes = lists.stream().mapToLong(KeyList::pageBytes).sum();
  }

  static KeyPages read(ByteReader in, int version) {
    return new KeyPages(in.readList(from -> new KeyList(from, version)), version);
  }

  /** The size of all the pages. */
  public long pageBytes() {
    return pageBytes;
  }

  /** The list that says whether the vertex has a row, or null if there is none. */
  public @Nullable KeyList listOf(VertexKey vertex) {
    return rowsOf(vertex.label(), vertex.text() != null);
  }

  /**
   * Whether all the rows of a label in a range are listed in order. Before version 4, strings were
   * in order only within each page.
   */
  public boolean cover(int label, KeyRange range) {
    return complete
        || (!range.hasTexts() && (!range.hasIntegers() || rowsOf(label, false) != null));
  }

  /** The lists of a label, or for {@link ReadSpec#ANY_LABEL} of all but the system's own. */
  public List<KeyList> of(int label) {
    return label == ReadSpec.ANY_LABEL
        ? lists.subList(0, firstOf(Catalog.FIRST_INTERNAL_LABEL))
        : lists.subList(firstOf(label), firstOf(label + 1));
  }

  long memoryBytes() {
    return lists.stream().mapToLong(KeyList::memoryBytes).sum();
  }

  private @Nullable KeyList rowsOf(int label, boolean texts) {
    for (int at = firstOf(label); at < lists.size() && lists.get(at).label() == label; at++) {
      if (lists.get(at).tag() == ListTag.ROW && lists.get(at).isOfTexts() == texts) {
        return lists.get(at);
      }
    }
    return null;
  }

  private int firstOf(int label) {
    return Bisection.first(0, lists.size(), at -> lists.get(at).label() >= label);
  }

  /**
   * Gathers integers, at eight bytes each, until the segment ends, and strings until a run does.
   */
  static final class Writer {
    private static final int ARRAY_BYTES = 24;

    // Both are by a label above the one bit of a row's tag.
    private final Int2ObjectMap<LongArrayList> integers = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<TextKeys> texts = new Int2ObjectLinkedOpenHashMap<>();
    private final SegmentLimits limits;
    private long textBytes;

    Writer(SegmentLimits limits) {
      this.limits = limits;
    }

    void add(VertexKey vertex, int tag) {
      int list = vertex.label() << 1 | tag;
      byte[] utf8 = vertex.utf8();
      if (utf8 == null) {
        integers.computeIfAbsent(list, _ -> new LongArrayList()).add(vertex.key());
      } else {
        texts.computeIfAbsent(list, _ -> new TextKeys(limits)).add(vertex);
        textBytes += ARRAY_BYTES + utf8.length;
      }
    }

    /** Call it between blocks. */
    void writeFullPages(PageWriter pages) {
      if (textBytes > limits.bufferBytes() / 4) {
        texts.values().forEach(keys -> keys.endRun(pages));
        textBytes = 0;
      }
    }

    void write(PageWriter pages, ByteWriter footer) {
      footer.writeVarInt(integers.size() + texts.size());
      texts.forEach((list, keys) -> {
        footer.writeVarInt(~(list >>> 1));
        footer.writeVarInt(list & 1);
        keys.finish(pages, footer);
      });
      int keysPerPage = limits.chunkRows();
      integers.forEach((list, keys) -> {
        Arrays.sort(keys.elements(), 0, keys.size());
        footer.writeVarInt(list >>> 1);
        footer.writeVarInt(list & 1);
        footer.writeVarInt(Math.ceilDiv(keys.size(), keysPerPage));
        for (int from = 0; from < keys.size(); from += keysPerPage) {
          ByteWriter page = pageOf(keys, from, Math.min(keys.size(), from + keysPerPage));
          footer.writeLong(keys.getLong(from));
          footer.writeVarLong(pages.append(page));
          footer.writeVarInt(page.size());
        }
      });
    }

    private static ByteWriter pageOf(LongArrayList keys, int from, int to) {
      RowBuffer rows = new RowBuffer();
      for (int at = from; at < to; at++) {
        rows.addRow();
        rows.putLong(0, at == from ? 0 : keys.getLong(at) - keys.getLong(at - 1));
      }
      ChunkEncoder encoder = new ChunkEncoder();
      encoder.measure(ListTag.ROW, rows, new RowOrder().identity(to - from), 0, to - from);
      ByteWriter page = new ByteWriter();
      encoder.writeFramed(page);
      return page;
    }
  }
}
