package keystone.store.memory;

import keystone.model.VertexHash;
import keystone.model.change.Change;

/**
 * Names the things, other than vertices, that a transaction can hold. A name is a 64-bit digest:
 * two that collide cost a needless conflict, never a missed one.
 */
final class Holds {
  private Holds() {}

  static long ofEdge(Change.EdgeChange edge) {
    return digest(edge, 1 + edge.direction().ordinal(), edge.edgeId());
  }

  /** A pair's shared holds have another name than its exclusive ones. */
  static long ofPair(Change.HoldPair pair, boolean shared) {
    return digest(pair, shared ? 5 : 3, VertexHash.mix(pair.far().hash() + pair.type()));
  }

  static long ofName(Change.HoldName name) {
    return digest(name, 4, 0);
  }

  private static long digest(Change change, int kind, long detail) {
    return VertexHash.mix(VertexHash.mix(change.vertex().hash() + kind) + detail);
  }
}
