package keystone.query.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.value.EdgeValue;
import keystone.model.value.IntegerRange;
import keystone.model.value.PathValue;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * The values that one read compares stored ones with. Each node that it asks decodes all of them,
 * outside any budget, so they are limited by what they take then. A range takes nothing before.
 */
final class Operands {
  static final long MAX_BYTES = 64 << 20;

  private long bytes;

  /**
   * Replaces what no property can hold by null. Neither passes any pushed comparison, since {@code
   * <>} is pushed only with a literal.
   */
  @Nullable Object sendable(@Nullable Object operand) {
    return switch (operand) {
      case Map<?, ?> _, VertexId _, EdgeValue _, PathValue _ -> null;
      case List<?> list when !(list instanceof IntegerRange) -> {
        count(Footprint.ofList(list.size()));
        List<@Nullable Object> items = new ArrayList<>(list.size());
        list.forEach(item -> items.add(sendable(item)));
        yield items;
      }
      case null, default -> {
        count(Footprint.of(operand));
        yield operand;
      }
    };
  }

  private void count(long moreBytes) {
    bytes += moreBytes;
    if (bytes > MAX_BYTES) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "The values that one pattern's properties are compared with may take at most %d MiB. Split the list, or use UNWIND"
              .formatted(MAX_BYTES >> 20));
    }
  }
}
