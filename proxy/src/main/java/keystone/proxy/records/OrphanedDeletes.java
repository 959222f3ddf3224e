package keystone.proxy.records;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.directory.client.FailedJobs;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.query.graph.Graph;
import keystone.runtime.Loop;
import keystone.wire.directory.SessionCommand;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes over the locks that have no worker, as when its proxy has died (I3). It completes the
 * deletes that were committed, and opens the other vertices.
 */
final class OrphanedDeletes {
  static final long PERIOD_NANOS = MILLISECONDS.toNanos(250);

  private static final Logger LOG = LoggerFactory.getLogger(OrphanedDeletes.class);

  /** A proxy that only paused gets this long to go on, so that its client is told the count. */
  private static final long GRACE_NANOS = SECONDS.toNanos(3);

  private static final int MOST_AT_ONCE = 4;

  private final Loop loop;
  private final Transactor transactor;
  private final Map<Long, Long> orphanedAtNanos = new HashMap<>();
  private long readListAtNanos;
  private int running;

  /** The catalog and the list, at one version. */
  private record Survey(Catalog catalog, Set<VertexId> listed) {
    List<VertexId> listedIn(CatalogLock lock) {
      return listed.stream().filter(lock::closes).toList();
    }

    /** An earlier release listed them, here or in a backup, or a rebuild has brought them back. */
    List<VertexId> listedButOpen() {
      return listed.stream()
          .filter(vertex -> catalog.locks().stream().noneMatch(lock -> lock.closes(vertex)))
          .toList();
    }

    /** Since there have been locks, a vertex is opened only when its delete has ended. */
    boolean hasFinishedOnes() {
      return catalog.lock(CatalogLock.INHERITED.ticket()) == null && !listedButOpen().isEmpty();
    }
  }

  OrphanedDeletes(Loop loop, Transactor transactor) {
    this.loop = loop;
    this.transactor = transactor;
    readListAtNanos = loop.nowNanos();
  }

  void review() {
    Catalog known = transactor.latestCatalog();
    if (orphans(known).isEmpty() && !canInherit(known) && loop.nowNanos() - readListAtNanos < 0) {
      return;
    }
    readListAtNanos = loop.nowNanos() + GRACE_NANOS;
    Survey survey = survey(transactor);
    List<CatalogLock> orphans = orphans(survey.catalog);
    orphanedAtNanos.keySet().retainAll(orphans.stream().map(CatalogLock::ticket).toList());
    for (CatalogLock orphan : orphans) {
      long sinceNanos = orphanedAtNanos.computeIfAbsent(orphan.ticket(), _ -> loop.nowNanos());
      if (survey.listedIn(orphan).isEmpty()
          || (loop.nowNanos() - sinceNanos > GRACE_NANOS && running < MOST_AT_ONCE)) {
        long ticket = newTicket();
        start(ticket, orphan.digests(), new SessionCommand.TakeLock(orphan.ticket(), ticket));
      }
    }
    if (survey.hasFinishedOnes()) {
      transactor.transact(OrphanedDeletes::unlistFinished);
    } else if (!survey.listedButOpen().isEmpty()) {
      long ticket = newTicket();
      List<Long> digests = CatalogLock.digestsOf(survey.listedButOpen());
      start(ticket, digests, new SessionCommand.CloseVertices(ticket, digests));
    }
    openIfInherited(transactor, survey);
  }

  private static boolean unlistFinished(Graph graph) {
    DeleteList list = new DeleteList(graph);
    Survey survey = new Survey(graph.catalog(), list.vertices());
    boolean found = survey.hasFinishedOnes();
    if (found) {
      survey.listedButOpen().forEach(list::remove);
    }
    return found;
  }

  /** As {@link Janitor#passInheritedDeletes}. */
  static void openIfInherited(Transactor transactor) {
    if (canInherit(transactor.latestCatalog())) {
      openIfInherited(transactor, survey(transactor));
    }
  }

  private static void openIfInherited(Transactor transactor, Survey survey) {
    if (canInherit(survey.catalog) && survey.listedButOpen().isEmpty()) {
      transactor.submit(new SessionCommand.OpenVertices(CatalogLock.INHERITED.ticket(), List.of()));
    }
  }

  /** Behind a restore's fence, the list is yet to come. */
  private static boolean canInherit(Catalog catalog) {
    return catalog.lock(CatalogLock.INHERITED.ticket()) != null && catalog.fences().isEmpty();
  }

  /** Behind a fence nothing could be deleted, and a restore's list is yet to come. */
  private static List<CatalogLock> orphans(Catalog catalog) {
    return catalog.locks().stream()
        .filter(lock -> lock.worker() == CatalogLock.NO_WORKER && !lock.isInherited())
        .filter(lock -> catalog.fences().stream().noneMatch(lock::meets))
        .toList();
  }

  private long newTicket() {
    return loop.random().nextLong() | 1;
  }

  private void start(long ticket, List<Long> digests, SessionCommand taking) {
    running++;
    transactor.spawn(own -> {
      try {
        own.call(taking);
        finish(own, ticket);
      } catch (KeystoneException e) {
        own.report(
            new FailedJobs.Failure(
                "The delete of a vertex", e, catalog -> closesAny(catalog, digests)));
      } finally {
        own.submit(new SessionCommand.LeaveLock(ticket));
        running--;
      }
    });
  }

  private static boolean closesAny(Catalog catalog, List<Long> digests) {
    return catalog.locks().stream().anyMatch(lock -> digests.stream().anyMatch(lock::has));
  }

  /** The new ticket has aborted every listing that was on its way, so this list is final. */
  private static void finish(Transactor transactor, long ticket) {
    Survey survey = survey(transactor);
    CatalogLock lock = survey.catalog.lock(ticket);
    if (lock == null) {
      return;
    }
    List<VertexId> listed = survey.listedIn(lock);
    List<Long> others = new ArrayList<>(lock.digests());
    others.removeAll(CatalogLock.digestsOf(listed));
    transactor.submit(new SessionCommand.OpenVertices(ticket, others));
    for (VertexId vertex : listed) {
      LOG.info("Resuming the delete of a vertex");
      new StagedDelete(vertex).complete(transactor, ticket);
    }
  }

  private static Survey survey(Transactor transactor) {
    return transactor.transact(
        graph -> new Survey(graph.catalog(), new DeleteList(graph).vertices()));
  }
}
