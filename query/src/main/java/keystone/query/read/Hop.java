package keystone.query.read;

import java.util.List;
import keystone.model.read.ReadSpec;
import org.jspecify.annotations.Nullable;

/**
 * What a pattern says about one hop.
 *
 * @param into whether the far end is already bound, so that the hop only checks for edges to it
 * @param bound a filter whose operand differs from row to row; never together with {@code into}
 * @param distinctFrom earlier edges of the same MATCH that this one might be, and must not be
 * @param pattern for EXPLAIN
 */
public record Hop(
    EdgeSlots edge,
    boolean into,
    int farLabel,
    List<PushedFilter> filters,
    @Nullable PushedFilter bound,
    List<EdgeSlots> distinctFrom,
    String pattern) {

  /** Whether it matches every edge of its types in one direction. */
  boolean takesWholeLists() {
    return !into
        && farLabel == ReadSpec.ANY_LABEL
        && filters.isEmpty()
        && bound == null
        && distinctFrom.isEmpty()
        && !edge.isUndirected();
  }

  Hop withoutBound() {
    return new Hop(edge, into, farLabel, filters, null, distinctFrom, pattern);
  }
}
