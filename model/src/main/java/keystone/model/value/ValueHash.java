package keystone.model.value;

import java.util.Arrays;
import java.util.List;
import keystone.model.VertexHash;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A stored hash of property values, under which those that Cypher calls equal (1 = 1.0) agree. */
public final class ValueHash {
  private ValueHash() {}

  public static long of(@Nullable Object value) {
    return switch (value) {
      case Long number -> ofLong(number);
      case Double number when number == Math.rint(number) -> ofLong(number.longValue());
      case Double number -> ofLong(Double.doubleToLongBits(number));
      case String text -> VertexHash.ofText(text);
      case List<?> list -> ofAll(list);
      case null -> 0;
      default -> ofEncoding(value);
    };
  }

  /** False for a query's operand that no property can equal, such as a map. */
  public static boolean canHash(@Nullable Object value) {
    return switch (ValueType.of(value)) {
      case MAP, NODE, RELATIONSHIP, PATH -> false;
      default -> !(value instanceof List<?> list) || list.stream().allMatch(ValueHash::canHash);
    };
  }

  public static long ofLong(long number) {
    return VertexHash.of(0, number);
  }

  public static long ofAll(List<?> values) {
    long hash = values.size();
    for (Object value : values) {
      hash = VertexHash.mix(hash + of(value));
    }
    return hash;
  }

  private static long ofEncoding(Object value) {
    ByteWriter out = new ByteWriter();
    ValueCodec.write(out, value);
    return ofLong(Arrays.hashCode(out.toArray()));
  }
}
