package keystone.proxy.records;

import java.util.List;
import keystone.model.PropertyMap;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.ElementIds;
import org.jspecify.annotations.Nullable;

/**
 * Vertices that one transaction deleted with the same label marks.
 *
 * <p>A record has two properties: the version of its latest ending, and a list of endings as bytes.
 * Each is its version, its marks and a list of 8-byte digests.
 *
 * @param version that of the transaction's snapshot, which tells it from a key's other endings
 * @param digests of the vertices, with the catalog's secret
 */
record Ending(long version, PropertyMap marks, List<Long> digests) {
  static final int VERSION = 0;
  private static final int ENDINGS = 1;

  static long digestOf(VertexId vertex, Catalog catalog) {
    return ElementIds.hashedId(vertex, catalog.idSecret());
  }

  /** Where a vertex's endings are, but for those in packs. */
  static VertexId recordOf(VertexId vertex, Catalog catalog) {
    return beside(vertex, Records.ENDINGS, digestOf(vertex, catalog));
  }

  /**
   * A record in the vertex's partition, so that a rebuild keeps it whenever it keeps the delete.
   */
  static VertexId beside(VertexId vertex, int label, long number) {
    long hash =
        vertex.hash() >>> Integer.SIZE << Integer.SIZE | Integer.toUnsignedLong((int) number);
    return VertexId.of(label, VertexHash.keyWith(label, hash));
  }

  static List<Ending> allIn(@Nullable PropertyMap record) {
    return record != null && record.get(ENDINGS) instanceof byte[] bytes
        ? new ByteReader(bytes).readList(Ending::read)
        : List.of();
  }

  static PropertyMap rowOf(List<Ending> endings) {
    ByteWriter out = new ByteWriter();
    out.writeList(endings, Ending::write);
    return PropertyMap.EMPTY.with(VERSION, endings.getLast().version).with(ENDINGS, out.toArray());
  }

  private static Ending read(ByteReader in) {
    return new Ending(in.readVarLong(), PropertyMap.read(in), in.readList(ByteReader::readLong));
  }

  private void write(ByteWriter out) {
    out.writeVarLong(version);
    marks.write(out);
    out.writeList(digests, (digest, to) -> to.writeLong(digest));
  }
}
