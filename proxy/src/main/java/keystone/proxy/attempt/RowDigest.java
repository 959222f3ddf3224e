package keystone.proxy.attempt;

import java.math.BigInteger;
import java.security.MessageDigest;
import keystone.model.Digests;
import keystone.model.io.ByteWriter;
import keystone.model.read.Rows;
import keystone.model.value.ValueCodec;

/**
 * Stands for the rows that a read has given, whatever their order and their chunks.
 *
 * @param sum of each row's SHA-256
 */
record RowDigest(long rows, BigInteger sum) {
  static final RowDigest EMPTY = new RowDigest(0, BigInteger.ZERO);

  /** Adds a chunk. The salt keeps a writer from choosing other rows with the same sum. */
  RowDigest plus(Rows chunk, boolean isOfCounts, boolean withWholeRows, long salt) {
    MessageDigest hash = Digests.sha256();
    ByteWriter out = new ByteWriter();
    BigInteger total = sum;
    for (int group = 0; group < chunk.groupCount(); group++) {
      int alike = isOfCounts ? chunk.end(group) - chunk.start(group) : 1;
      for (int row = chunk.start(group); row < chunk.end(group); row += alike) {
        out.clear();
        out.writeLong(salt);
        out.writeVarInt(chunk.input(group));
        out.writeVarInt(chunk.type(group));
        out.writeEnum(chunk.direction(group));
        if (!isOfCounts) {
          writeColumns(chunk, row, out);
        }
        if (withWholeRows && !chunk.wholeRows().isEmpty()) {
          chunk.wholeRows().get(row).write(out);
        }
        hash.update(out.array(), 0, out.size());
        total = total.add(new BigInteger(hash.digest()).multiply(BigInteger.valueOf(alike)));
      }
    }
    return new RowDigest(rows + chunk.size(), total);
  }

  private static void writeColumns(Rows chunk, int row, ByteWriter out) {
    if (chunk.vertices().size() > 0) {
      chunk.vertices().get(row).write(out);
    }
    if (chunk.hasStarts()) {
      chunk.starts().get(row).write(out);
    }
    if (chunk.edgeIds().size() > 0) {
      out.writeLong(chunk.edgeIds().getLong(row));
    }
    for (int i = 0; i < chunk.propertyCount(); i++) {
      ValueCodec.write(out, chunk.property(i).get(row));
    }
  }
}
