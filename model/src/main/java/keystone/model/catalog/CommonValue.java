package keystone.model.catalog;

import java.util.Objects;
import keystone.model.change.Change;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/**
 * The value that nearly all vertices of a label have for an indexed property. The others are its
 * <em>outliers</em> (R11).
 *
 * @param value null if they lack the property
 */
public record CommonValue(@Nullable Object value) {

  /**
   * Whether a value can be a common one. A number cannot: 0 and 0.0 sort as equals, so an index's
   * bounds do not show that a page holds only one of them. Nor can a text: the catalog would keep
   * it after its last vertex had been erased. Earlier releases declared such values.
   */
  public static boolean canBe(@Nullable Object value) {
    return value == null || value instanceof Boolean;
  }

  /** Whether a change leaves its vertex with another value for the property, or none. */
  public boolean isLeftBy(Change change, int property) {
    return switch (change) {
      case Change.PutVertex put -> !Objects.equals(value, put.properties().get(property));
      case Change.PatchVertex patch ->
          patch.patch().indexOf(property) >= 0
              && !Objects.equals(value, patch.patch().get(property));
      default -> false;
    };
  }

  public static CommonValue read(ByteReader in) {
    return new CommonValue(ValueCodec.read(in));
  }

  public void write(ByteWriter out) {
    ValueCodec.write(out, value);
  }
}
