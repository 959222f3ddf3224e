package keystone.model.read;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What a read returns for each row. What is not asked for is left empty in {@link Rows}.
 *
 * @param vertices the far end of an edge, or the scanned vertex
 * @param properties tokens, each of which gets a column
 * @param wholeRows all of a row's properties, as a map
 * @param countOnly no rows at all: each group's size is the number of rows that matched
 */
public record Projection(
    boolean vertices, boolean edgeIds, int[] properties, boolean wholeRows, boolean countOnly) {
  public static final Projection COUNT = new Projection(false, false, new int[0], false, true);
  public static final Projection VERTICES = new Projection(true, false, new int[0], false, false);
  public static final Projection EVERYTHING = new Projection(true, true, new int[0], true, false);

  public static Projection read(ByteReader in) {
    int flags = in.readByte();
    return new Projection(
        (flags & 1) != 0, (flags & 2) != 0, in.readIntArray(), (flags & 4) != 0, (flags & 8) != 0);
  }

  public void write(ByteWriter out) {
    out.writeByte(
        (vertices ? 1 : 0) | (edgeIds ? 2 : 0) | (wholeRows ? 4 : 0) | (countOnly ? 8 : 0));
    out.writeIntArray(properties);
  }
}
