package keystone.model.read;

import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The vertices that a hop reads, with the arguments that differ for each. No row is null.
 *
 * @param bounds for each vertex, the operand of {@link ReadSpec.Expand#bound()}
 * @param partners for each vertex, the one far end that its edges must have
 */
public record ReadInput(
    VertexColumn vertices, @Nullable ValueColumn bounds, @Nullable VertexColumn partners) {
  /** The input of a scan. */
  public static final ReadInput NONE = of(new VertexColumn(0));

  public static ReadInput of(VertexColumn vertices) {
    return new ReadInput(vertices, null, null);
  }

  public static ReadInput read(ByteReader in) {
    return new ReadInput(
        VertexColumn.read(in),
        in.readOptional(ValueColumn::read),
        in.readOptional(VertexColumn::read));
  }

  public void write(ByteWriter out) {
    vertices.write(out);
    out.writeOptional(bounds, ValueColumn::write);
    out.writeOptional(partners, VertexColumn::write);
  }

  public int size() {
    return vertices.size();
  }

  /** The share of one node: the first {@code count} rows that {@code rows} names. */
  public ReadInput gather(int[] rows, int count) {
    return new ReadInput(
        vertices.gather(rows, count),
        bounds == null ? null : bounds.gather(rows, count),
        partners == null ? null : partners.gather(rows, count));
  }
}
