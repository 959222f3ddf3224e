package keystone.query.execution;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexHash;
import keystone.model.VertexId;

/**
 * The hashed ids that one statement has computed. Two vertices may have the same one, and a
 * statement that compared, grouped or returned both would confuse them, so it fails instead.
 */
final class HashedIds {
  private static final int ENTRY_BYTES = 32;

  private final Long2LongMap fingerprints = new Long2LongOpenHashMap();
  private final Memory.Reservation memory;

  HashedIds(Memory.Reservation memory) {
    this.memory = memory;
  }

  void add(long id, VertexId vertex) {
    long fingerprint = fingerprint(vertex);
    if (fingerprints.getOrDefault(id, fingerprint) != fingerprint) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "Two nodes have the id " + id + ". Tell them apart by elementId() or by their keys");
    }
    fingerprints.put(id, fingerprint);
    memory.resize((long) fingerprints.size() * ENTRY_BYTES);
  }

  /** A second hash, which differs even where that of two string keys is the same. */
  private static long fingerprint(VertexId vertex) {
    String text = vertex.text();
    long key = text == null ? vertex.key() : VertexHash.ofText(text + text.hashCode());
    return VertexHash.mix(key) + vertex.label();
  }
}
