package keystone.query.read;

import java.util.List;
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

  Hop withoutBound() {
    return new Hop(edge, into, farLabel, filters, null, distinctFrom, pattern);
  }
}
