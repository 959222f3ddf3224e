package keystone.proxy.locks;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keystone.model.catalog.CatalogLock;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.waiting.Lifeline;
import keystone.runtime.Loop;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;

/**
 * One transaction's lock in the catalog: on vertices that it deletes (I3), or else on rows (I4).
 */
final class OwnLock {
  private final Loop loop;
  private final DirectoryAccess directory;
  private final Lifeline lifeline;
  private final boolean onRows;
  private final Set<Long> locked = new HashSet<>();
  private long ticket = CatalogLock.NO_TICKET;

  OwnLock(Loop loop, DirectoryAccess directory, Lifeline lifeline, boolean onRows) {
    this.onRows = onRows;
    this.loop = loop;
    this.directory = directory;
    this.lifeline = lifeline;
  }

  long ticket() {
    return ticket;
  }

  boolean isHeld() {
    return !locked.isEmpty();
  }

  boolean has(long digest) {
    return locked.contains(digest);
  }

  /** If another has locked any of these, it ends up holding nothing. */
  void acquire(List<Long> digests) {
    ticket = ticket == CatalogLock.NO_TICKET ? loop.random().nextLong() | 1 : ticket;
    locked.addAll(digests);
    long asked = ticket;
    CommandResult result;
    try {
      result = directory.call(new SessionCommand.CloseVertices(asked, digests, onRows), lifeline);
    } finally {
      if (ticket != asked) {
        // It was released meanwhile, and that may have overtaken a command of an expired session.
        directory.submit(new SessionCommand.OpenVertices(asked, digests), _ -> {});
      }
    }
    if (result.error() != null) {
      release();
    }
  }

  /** It never blocks. A snapshot may still show the lock, so its ticket is never used again. */
  void release() {
    if (isHeld()) {
      directory.submit(new SessionCommand.OpenVertices(ticket, List.copyOf(locked)), _ -> {});
      locked.clear();
      ticket = CatalogLock.NO_TICKET;
    }
  }

  /** Leaves whatever is still locked to the janitors, who find out whether it was listed. */
  void leave() {
    if (isHeld()) {
      directory.submit(new SessionCommand.LeaveLock(ticket), _ -> {});
    }
  }
}
