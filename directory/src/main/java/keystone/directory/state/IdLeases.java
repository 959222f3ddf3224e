package keystone.directory.state;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;

/** Hands out the ids of edges and generated keys, each once (W10). */
final class IdLeases {
  private static final long FIRST_ID = 1;
  private static final long MAX_LEASE = 1L << 44;

  private long nextId = FIRST_ID;

  long next() {
    return nextId;
  }

  boolean areUnused() {
    return nextId == FIRST_ID;
  }

  void skipTo(long id) {
    nextId = Math.max(nextId, id);
  }

  long lease(long count) {
    if (count < 0 || count > MAX_LEASE || nextId + count < 0) {
      throw new KeystoneException(ErrorCode.LIMIT_EXCEEDED, "Cannot lease " + count + " ids");
    }
    nextId += count;
    return nextId - count;
  }
}
