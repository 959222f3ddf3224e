package keystone.directory.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.wire.directory.SessionCommand;

/** The closed vertices of a catalog that is being edited (I3). */
final class CatalogLocks {
  private final Catalog old;
  private final List<CatalogLock> all;

  CatalogLocks(Catalog old) {
    this.old = old;
    this.all = new ArrayList<>(old.locks());
  }

  List<CatalogLock> result() {
    return List.copyOf(all);
  }

  /** Whether a write that was planned with the old catalog may now be to another's vertex. */
  boolean outdatesWriters() {
    return all.stream()
        .filter(lock -> !lock.reservation())
        .anyMatch(lock -> {
          CatalogLock before = old.lock(lock.ticket());
          return before == null || before.digests().size() < lock.digests().size();
        });
  }

  void close(SessionCommand.CloseVertices close, long session) {
    CatalogLock own = old.lock(close.ticket());
    all.remove(own);
    if (all.stream().anyMatch(other -> close.digests().stream().anyMatch(other::has))) {
      throw new KeystoneException(ErrorCode.CONFLICT, "Another transaction is deleting the vertex");
    }
    Stream<Long> before = own == null ? Stream.empty() : own.digests().stream();
    List<Long> digests =
        Stream.concat(before, close.digests().stream()).distinct().sorted().toList();
    all.add(new CatalogLock(close.ticket(), session, digests, close.reservation()));
  }

  void open(SessionCommand.OpenVertices open) {
    Set<Long> opened = Set.copyOf(open.digests());
    all.replaceAll(lock ->
        lock.ticket() != open.ticket()
            ? lock
            : new CatalogLock(
                lock.ticket(),
                lock.worker(),
                lock.digests().stream().filter(digest -> !opened.contains(digest)).toList(),
                lock.reservation()));
    all.removeIf(lock -> lock.ticket() == open.ticket() && lock.digests().isEmpty());
  }

  void take(SessionCommand.TakeLock take, long session) {
    all.replaceAll(lock ->
        lock.ticket() == take.ticket() && lock.worker() == CatalogLock.NO_WORKER
            ? new CatalogLock(take.newTicket(), session, lock.digests(), lock.reservation())
            : lock);
  }

  void leave(long ticket) {
    all.replaceAll(lock -> lock.ticket() == ticket ? lock.withWorker(CatalogLock.NO_WORKER) : lock);
  }

  /** For a session that has ended. */
  void leaveAll(long session) {
    all.replaceAll(
        lock -> lock.worker() == session ? lock.withWorker(CatalogLock.NO_WORKER) : lock);
  }

  /** An import's edges pass no check, and would go with the vertex. */
  void requireNoneBehind(Catalog.Fence fence) {
    if (all.stream().anyMatch(CatalogLock::isInherited)) {
      throw new KeystoneException(
          ErrorCode.CONFLICT,
          "An earlier release may have left a vertex's delete unfinished. Start a proxy, which completes it");
    }
    if (all.stream().anyMatch(lock -> lock.meets(fence))) {
      throw new KeystoneException(
          ErrorCode.CONFLICT, "A vertex with one of these labels is being deleted");
    }
  }

  void inherit() {
    all.add(CatalogLock.INHERITED);
  }

  void adopt(Catalog backup) {
    backup.locks().forEach(lock -> all.add(lock.withWorker(CatalogLock.NO_WORKER)));
  }
}
