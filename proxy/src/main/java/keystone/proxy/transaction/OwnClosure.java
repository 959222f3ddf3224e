package keystone.proxy.transaction;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keystone.model.catalog.Closure;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;

/** What one transaction has closed to all other writers (I3), or else what it has reserved (I4). */
final class OwnClosure {
  private final Lane lane;
  private final Lifeline lifeline;
  private final boolean reservation;
  private final Set<Long> closed = new HashSet<>();
  private long ticket = Closure.NO_TICKET;

  OwnClosure(Lane lane, Lifeline lifeline, boolean reservation) {
    this.reservation = reservation;
    this.lane = lane;
    this.lifeline = lifeline;
  }

  long ticket() {
    return ticket;
  }

  boolean isHeld() {
    return !closed.isEmpty();
  }

  boolean has(long digest) {
    return closed.contains(digest);
  }

  /** If another has closed any of these, it ends up holding nothing. */
  void close(List<Long> digests) {
    ticket = ticket == Closure.NO_TICKET ? lane.loop.random().nextLong() | 1 : ticket;
    closed.addAll(digests);
    long asked = ticket;
    CommandResult result;
    try {
      result =
          lane.directory.call(
              new SessionCommand.CloseVertices(asked, digests, reservation), lifeline);
    } finally {
      if (ticket != asked) {
        // It was opened meanwhile, and that may have overtaken a command of an expired session.
        lane.directory.submit(new SessionCommand.OpenVertices(asked, digests), _ -> {});
      }
    }
    if (result.error() != null) {
      openAll();
    }
  }

  /** It never blocks. A snapshot may still show the closure, so its ticket is never used again. */
  void openAll() {
    if (isHeld()) {
      lane.directory.submit(new SessionCommand.OpenVertices(ticket, List.copyOf(closed)), _ -> {});
      closed.clear();
      ticket = Closure.NO_TICKET;
    }
  }

  /** Leaves whatever is still closed to the janitors, who find out whether it was listed. */
  void leave() {
    if (isHeld()) {
      lane.directory.submit(new SessionCommand.LeaveClosure(ticket), _ -> {});
    }
  }
}
