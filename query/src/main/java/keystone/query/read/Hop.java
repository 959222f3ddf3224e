package keystone.query.read;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a pattern says about one hop.
 *
 * @param into whether the far end is already bound, so that the hop only checks for edges to it
 * @param farLabels the identifying labels that a later test lets the far end have; null for any
 * @param bound a filter whose operand differs from row to row; never together with {@code into}
 * @param distinctFrom earlier edges of the same MATCH that this one might be, and must not be
 * @param pattern for EXPLAIN
 */
public record Hop(
    EdgeSlots edge,
    boolean into,
    int farLabel,
    @Nullable BitSet farLabels,
    List<PushedFilter> filters,
    @Nullable PushedFilter bound,
    List<EdgeSlots> distinctFrom,
    String pattern) {

  Hop withoutBound() {
    return new Hop(edge, into, farLabel, farLabels, filters, null, distinctFrom, pattern);
  }
}
