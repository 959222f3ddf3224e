package keystone.store.segment;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.Filter;
import keystone.store.column.Chunk;

/**
 * Says where one stretch of a segment's records has a second copy of its vertices' properties,
 * column by column. An index build reads those in place of the records, which are mostly edges.
 *
 * <pre>
 * directory = (firstHash:long lastHash:long count label*)*     a page, which the footer names
 * label     = token rows listsAll:byte keys count (token values)*
 * keys, values = count (offset size)*                          pages; none if it was not copied
 * page      = (number chunk)*                                  framed {@link Chunk}s
 * </pre>
 *
 * <p>A label's rows are cut into numbered chunks, alike in every column. A chunk of keys has the
 * columns of an edge's far end. A chunk of values has one, and is left out if no row has a value.
 *
 * @param firstHash unsigned, as is the last. Every record between the two is in the stretch
 * @param labels each that has a row in the stretch
 */
public record ColumnCopies(long firstHash, long lastHash, Int2ObjectMap<Label> labels) {
  /** A page's place in the segment. */
  public record Extent(long offset, int sizeBytes) {
    static Extent read(ByteReader in) {
      return new Extent(in.readVarLong(), in.readVarInt());
    }

    void write(ByteWriter out) {
      out.writeVarLong(offset);
      out.writeVarInt(sizeBytes);
    }
  }

  /**
   * One label's columns.
   *
   * @param listsAll whether every property that its rows have is among the values, copied or not
   */
  public record Label(
      long rows, boolean listsAll, List<Extent> keys, Int2ObjectMap<List<Extent>> values) {
    /**
     * Whether the copies show every value of a property or {@link Filter#KEY}, or that there is
     * none.
     */
    public boolean shows(int property) {
      List<Extent> pages = property == Filter.KEY ? keys : values.get(property);
      return pages == null ? listsAll : !pages.isEmpty();
    }

    /** The size of the copies of the keys and of some properties. */
    public long bytesOf(List<Integer> properties) {
      return Stream.concat(
              Stream.of(keys),
              properties.stream().map(token -> values.getOrDefault((int) token, List.of())))
          .flatMap(List::stream)
          .mapToLong(Extent::sizeBytes)
          .sum();
    }

    static Label read(ByteReader in) {
      Label label =
          new Label(
              in.readVarLong(),
              in.readBoolean(),
              in.readList(Extent::read),
              new Int2ObjectLinkedOpenHashMap<>());
      for (int left = in.readCount(); left > 0; left--) {
        label.values.put(in.readVarInt(), in.readList(Extent::read));
      }
      return label;
    }

    void write(ByteWriter out) {
      out.writeVarLong(rows);
      out.writeBoolean(listsAll);
      out.writeList(keys, Extent::write);
      out.writeVarInt(values.size());
      values.forEach((property, pages) -> {
        out.writeVarInt(property);
        out.writeList(pages, Extent::write);
      });
    }
  }

  /** Reads the next one of a directory. */
  public static ColumnCopies read(ByteReader in) {
    ColumnCopies stretch =
        new ColumnCopies(in.readLong(), in.readLong(), new Int2ObjectLinkedOpenHashMap<>());
    for (int left = in.readCount(); left > 0; left--) {
      stretch.labels.put(in.readVarInt(), Label.read(in));
    }
    return stretch;
  }

  void write(ByteWriter out) {
    out.writeLong(firstHash);
    out.writeLong(lastHash);
    out.writeVarInt(labels.size());
    labels.forEach((token, label) -> {
      out.writeVarInt(token);
      label.write(out);
    });
  }
}
