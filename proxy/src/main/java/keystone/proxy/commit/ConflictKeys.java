package keystone.proxy.commit;

import keystone.model.Direction;
import keystone.model.VertexHash;
import keystone.model.read.ReadSpec;
import keystone.model.value.ValueHash;

/**
 * The hashes by which serializable transactions name what they read and write (W51). A write has a
 * key in common with every read whose answer it may change. Where a label or a type is taken,
 * {@link ReadSpec#ANY_LABEL} stands for all. Proxies of two builds must agree on these, so they are
 * part of the format: add a constant only at the end, and at a new level.
 */
public enum ConflictKeys {
  /** A vertex, by its hash, is created or deleted. */
  EXISTENCE,
  /** Its row changes in any way. */
  ROW,
  /** Any row of a label does. */
  LABEL,
  /** A vertex of a label is created. */
  CREATION,
  /** One is deleted. */
  DELETION,
  /** A vertex is created with a property and its value. */
  CREATED_WITH,
  /** A property of an existing vertex is set or removed. */
  SET,
  /** It is set to a value. */
  SET_TO,
  /** Any edge of a vertex changes. */
  EDGES,
  /** One of its outgoing edges of a type does. */
  OUTGOING,
  INCOMING,
  /** An edge between two vertices does, by the sum of their hashes. */
  PAIR,
  /** Any edge of a type does. */
  TYPE,
  /** An existing edge of a type is replaced or deleted. */
  REVISION,
  /** An edge is added with a property and its value. */
  ADDED_WITH,
  /** A transaction that was too large to list its keys has written within a label's or type's. */
  BULK;

  public long of(long subject) {
    return VertexHash.mix(VertexHash.of(ordinal(), subject));
  }

  public long of(long subject, long detail) {
    return VertexHash.mix(of(subject) + detail);
  }

  /** Values that Cypher calls equal have one key. */
  public long ofValue(int property, Object value) {
    return of(property, ValueHash.of(value));
  }

  /** Narrows a property's key to one label or type. Writers list such keys from level 4. */
  public static long within(int labelOrType, long key) {
    return labelOrType == ReadSpec.ANY_LABEL ? key : VertexHash.mix(key + LABEL.of(labelOrType));
  }

  public static ConflictKeys listOf(Direction direction) {
    return direction == Direction.OUT ? OUTGOING : INCOMING;
  }
}
