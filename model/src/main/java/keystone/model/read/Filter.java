package keystone.model.read;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.search.Search;
import keystone.model.value.IndexedList;
import keystone.model.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows whose property passes a comparison with a constant.
 *
 * @param property a property's token, or {@link #KEY} for the key of a fetched or scanned vertex
 */
public record Filter(int property, Comparison comparison, @Nullable Object operand) {
  public static final int KEY = -3;

  /** An edge's id, in place of a property. A {@link Limit} can order by it too. */
  public static final int EDGE_ID = -4;

  private static final Comparison[] COMPARISONS = Comparison.values();

  public Filter {
    operand = comparison == Comparison.IN ? IndexedList.of(operand) : operand;
  }

  /**
   * Whether a scan with these filters asks only for candidates, by {@link Comparison#MAY_DIFFER}.
   */
  public static boolean seekOutliers(List<Filter> filters) {
    return !filters.isEmpty() && filters.getFirst().comparison == Comparison.MAY_DIFFER;
  }

  /** Keeps the edges with these ids, which ascend. The bounds spare a node most of a long list. */
  public static List<Filter> ofEdgeIds(List<Long> ids) {
    return List.of(
        new Filter(EDGE_ID, Comparison.GREATER_OR_EQUAL, ids.getFirst()),
        new Filter(EDGE_ID, Comparison.LESS_OR_EQUAL, ids.getLast()),
        new Filter(EDGE_ID, Comparison.IN, ids));
  }

  static Filter read(ByteReader in) {
    int property = in.readVarInt();
    Comparison comparison = in.readEnum(COMPARISONS);
    return new Filter(
        property,
        comparison,
        comparison == Comparison.MAY_MATCH ? Search.read(in) : ValueCodec.read(in));
  }

  void write(ByteWriter out) {
    out.writeVarInt(property);
    out.writeEnum(comparison);
    if (comparison == Comparison.MAY_MATCH && operand instanceof Search search) {
      search.write(out);
    } else {
      ValueCodec.write(out, operand);
    }
  }
}
