package keystone.store.segment;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Objects;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.column.Chunk;
import keystone.store.column.ChunkEncoder;
import keystone.store.column.RowBuffer;
import keystone.store.column.RowOrder;
import keystone.store.page.PageWriter;
import keystone.store.page.Pages;

/**
 * The keys that have a row in a segment, exactly, in pages of their own. An integer takes one to
 * four bytes as a rule, where its record takes hundreds, so memory can hold all of a label's.
 * Whether a vertex exists, which nearly every write asks, then needs nothing cold. Immutable.
 *
 * <pre>
 * in the footer  count (label count (first:long offset size)*)*
 * page           a framed {@link Chunk} of one column: each key's distance from the one before
 * </pre>
 *
 * <p>A label's string keys are listed under the label's complement, and are in {@link TextKeys}.
 */
public final class KeyPages {
  static final KeyPages NONE = new KeyPages();

  /** What the pages say of a vertex. */
  public enum Answer {
    HAS_ROW,
    NO_ROW,
    /** Its page is not at hand, and has been asked for. */
    WANTED
  }

  private record Run(long[] firstKeys, long[] offsets, int[] sizes) {}

  private final Int2ObjectMap<Run> byLabel = new Int2ObjectArrayMap<>(0);

  private long pageBytes;

  private KeyPages() {}

  KeyPages(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      int label = in.readVarInt();
      int count = in.readCount();
      Run run = new Run(new long[count], new long[count], new int[count]);
      for (int page = 0; page < count; page++) {
        run.firstKeys[page] = in.readLong();
        run.offsets[page] = in.readVarLong();
        run.sizes[page] = in.readVarInt();
        pageBytes += run.sizes[page];
      }
      byLabel.put(label, run);
    }
  }

  /** The size of all the pages. */
  public long pageBytes() {
    return pageBytes;
  }

  /** Whether the pages can say if the vertex has a row. */
  public boolean cover(VertexKey vertex) {
    return byLabel.containsKey(listedLabel(vertex));
  }

  /** For a vertex that they cover. */
  public Answer find(VertexKey vertex, Pages pages) {
    Run run = Objects.requireNonNull(byLabel.get(listedLabel(vertex)));
    byte[] utf8 = vertex.utf8();
    int found =
        Arrays.binarySearch(run.firstKeys, utf8 == null ? vertex.key() : TextKeys.placeOf(vertex));
    if (found == -1 || (found >= 0 && utf8 == null)) {
      return found >= 0 ? Answer.HAS_ROW : Answer.NO_ROW;
    }
    int number = found >= 0 ? found : -found - 2;
    ByteReader page = pages.page(run.offsets[number], run.sizes[number]);
    if (page == null) {
      return Answer.WANTED;
    }
    boolean has =
        utf8 == null ? has(page, run.firstKeys[number], vertex.key()) : TextKeys.has(page, utf8);
    return has ? Answer.HAS_ROW : Answer.NO_ROW;
  }

  private static int listedLabel(VertexKey vertex) {
    return vertex.text() == null ? vertex.label() : ~vertex.label();
  }

  private static boolean has(ByteReader page, long firstKey, long sought) {
    Chunk distances = new Chunk().wrapFramed(page);
    long key = firstKey;
    for (int row = 0; row < distances.rows() && key < sought; row++) {
      key += distances.bits(0, row);
    }
    return key == sought;
  }

  long memoryBytes() {
    return byLabel.values().stream().mapToLong(run -> 96 + 20L * run.sizes.length).sum();
  }

  /** Gathers integers, at eight bytes each, and writes them when the segment ends. */
  static final class Writer {
    private final Int2ObjectMap<LongArrayList> keysByLabel = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<TextKeys> textsByLabel = new Int2ObjectLinkedOpenHashMap<>();
    private final SegmentLimits limits;
    private final int keysPerPage;

    Writer(SegmentLimits limits) {
      this.limits = limits;
      this.keysPerPage = limits.chunkRows();
    }

    void add(VertexKey vertex) {
      if (vertex.text() == null) {
        keysByLabel.computeIfAbsent(vertex.label(), _ -> new LongArrayList()).add(vertex.key());
      } else {
        textsByLabel.computeIfAbsent(vertex.label(), _ -> new TextKeys(limits)).add(vertex);
      }
    }

    /** Strings are too long to hold until the end. Call it between blocks. */
    void writeFullPages(PageWriter pages) {
      textsByLabel.values().forEach(texts -> texts.writePageIfFull(pages));
    }

    /** A label with only a few keys is left out: it would cost the footer more than it saves. */
    void write(PageWriter pages, ByteWriter footer) {
      keysByLabel.values().removeIf(keys -> keys.size() < keysPerPage / 8);
      textsByLabel.values().removeIf(texts -> texts.count() < keysPerPage / 8);
      footer.writeVarInt(keysByLabel.size() + textsByLabel.size());
      textsByLabel.forEach((label, texts) -> {
        footer.writeVarInt(~label);
        texts.finish(pages, footer);
      });
      keysByLabel.forEach((label, keys) -> {
        Arrays.sort(keys.elements(), 0, keys.size());
        footer.writeVarInt(label);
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
