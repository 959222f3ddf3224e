package keystone.directory.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Closure;
import keystone.wire.directory.SessionCommand;

/** The closed vertices of a catalog that is being edited (I3). */
final class Closures {
  private final Catalog old;
  private final List<Closure> all;

  Closures(Catalog old) {
    this.old = old;
    this.all = new ArrayList<>(old.closures());
  }

  List<Closure> result() {
    return List.copyOf(all);
  }

  /** Whether a write that was planned with the old catalog may now be to another's vertex. */
  boolean outdatesWriters() {
    return all.stream()
        .filter(closure -> !closure.reservation())
        .anyMatch(closure -> {
          Closure before = old.closure(closure.ticket());
          return before == null || before.digests().size() < closure.digests().size();
        });
  }

  void close(SessionCommand.CloseVertices close, long session) {
    Closure own = old.closure(close.ticket());
    all.remove(own);
    if (all.stream().anyMatch(other -> close.digests().stream().anyMatch(other::has))) {
      throw new KeystoneException(ErrorCode.CONFLICT, "Another transaction is deleting the vertex");
    }
    Stream<Long> before = own == null ? Stream.empty() : own.digests().stream();
    List<Long> digests =
        Stream.concat(before, close.digests().stream()).distinct().sorted().toList();
    all.add(new Closure(close.ticket(), session, digests, close.reservation()));
  }

  void open(SessionCommand.OpenVertices open) {
    Set<Long> opened = Set.copyOf(open.digests());
    all.replaceAll(closure ->
        closure.ticket() != open.ticket()
            ? closure
            : new Closure(
                closure.ticket(),
                closure.worker(),
                closure.digests().stream().filter(digest -> !opened.contains(digest)).toList(),
                closure.reservation()));
    all.removeIf(closure -> closure.ticket() == open.ticket() && closure.digests().isEmpty());
  }

  void take(SessionCommand.TakeClosure take, long session) {
    all.replaceAll(closure ->
        closure.ticket() == take.ticket() && closure.worker() == Closure.NO_WORKER
            ? new Closure(take.newTicket(), session, closure.digests(), closure.reservation())
            : closure);
  }

  void leave(long ticket) {
    all.replaceAll(
        closure -> closure.ticket() == ticket ? closure.withWorker(Closure.NO_WORKER) : closure);
  }

  /** For a session that has ended. */
  void leaveAll(long session) {
    all.replaceAll(
        closure -> closure.worker() == session ? closure.withWorker(Closure.NO_WORKER) : closure);
  }

  /** An import's edges pass no check, and would go with the vertex. */
  void requireNoneBehind(Catalog.Fence fence) {
    if (all.stream().anyMatch(Closure::isInherited)) {
      throw new KeystoneException(
          ErrorCode.CONFLICT,
          "An earlier release may have left a vertex's delete unfinished. Start a proxy, which completes it");
    }
    if (all.stream().anyMatch(closure -> closure.meets(fence))) {
      throw new KeystoneException(
          ErrorCode.CONFLICT, "A vertex with one of these labels is being deleted");
    }
  }

  void inherit() {
    all.add(Closure.INHERITED);
  }

  void adopt(Catalog backup) {
    backup.closures().forEach(closure -> all.add(closure.withWorker(Closure.NO_WORKER)));
  }
}
