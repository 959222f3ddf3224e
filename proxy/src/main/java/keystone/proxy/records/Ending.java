package keystone.proxy.records;

import java.util.List;
import keystone.model.PropertyMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Vertices that one transaction deleted with the same label marks. Its bytes are its version, its
 * marks and a list of 8-byte digests.
 *
 * @param version that of the transaction's snapshot, which tells it from a key's other endings
 * @param digests of the vertices, with the catalog's secret
 */
record Ending(long version, PropertyMap marks, List<Long> digests) {
  static Ending read(ByteReader in) {
    return new Ending(in.readVarLong(), PropertyMap.read(in), in.readList(ByteReader::readLong));
  }

  void write(ByteWriter out) {
    out.writeVarLong(version);
    marks.write(out);
    out.writeList(digests, (digest, to) -> to.writeLong(digest));
  }
}
