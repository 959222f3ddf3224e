package keystone.sim.check;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.node.log.PartitionLog;
import keystone.node.log.Records;
import keystone.store.manifest.Manifest;
import keystone.wire.storage.Outcome;

/**
 * What a partition's log says, read from its bytes and not from the node's own account of them.
 *
 * @param flushedVersion that of the manifest in effect
 * @param parts the bodies of the prepares of each transaction that has not been aborted
 */
record Holdings(
    long flushedVersion,
    Set<TransactionId> pending,
    Map<TransactionId, Long> applied,
    Map<TransactionId, Set<ByteBuffer>> parts) {
  /** Fails if the log prepares a transaction, or a part of one, that it already holds. */
  static Holdings of(PartitionLog log) {
    Records sealed = log.sealedRecords();
    long flushedVersion = sealed.next() ? Manifest.read(sealed.body()).version() : 0;
    Holdings held = new Holdings(flushedVersion, new HashSet<>(), new HashMap<>(), new HashMap<>());
    for (Records records = log.allRecords(); records.next(); ) {
      ByteReader body = records.body();
      switch (records.kind()) {
        case PREPARE -> held.prepare(TransactionId.read(body), body.readRaw(body.remaining()));
        case OUTCOME -> held.decide(TransactionId.read(body), body.readVarLong());
        case NEW_TERM, MANIFEST -> {}
      }
    }
    return held;
  }

  int partsOf(TransactionId id) {
    return parts.getOrDefault(id, Set.of()).size();
  }

  private void prepare(TransactionId id, byte[] body) {
    if (applied.containsKey(id)
        || !parts.computeIfAbsent(id, _ -> new HashSet<>()).add(ByteBuffer.wrap(body))) {
      throw new AssertionError("a log prepares " + id + " twice");
    }
    pending.add(id);
  }

  private void decide(TransactionId id, long version) {
    pending.remove(id);
    if (version != Outcome.ABORTED) {
      applied.put(id, version);
    } else {
      parts.remove(id);
    }
  }
}
