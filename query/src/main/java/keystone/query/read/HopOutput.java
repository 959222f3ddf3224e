package keystone.query.read;

import keystone.query.execution.Demand;
import org.jspecify.annotations.Nullable;

/**
 * What later steps need from one hop.
 *
 * @param carried the live slots that pass through the hop, besides its ends
 */
record HopOutput(
    boolean far,
    boolean id,
    boolean type,
    boolean direction,
    boolean wholeRow,
    int propertyCount,
    int[] carried,
    Demand.Duplicates duplicates,
    boolean stable,
    Demand.@Nullable FirstRows firstRows) {

  /** Whether only the number of edges matters. */
  boolean isEmpty() {
    return !far && !id && !wholeRow && propertyCount == 0 && !type && !direction;
  }
}
