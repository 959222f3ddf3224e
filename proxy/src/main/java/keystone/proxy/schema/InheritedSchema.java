package keystone.proxy.schema;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import keystone.directory.client.FailedJobs;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.Slices;
import keystone.model.catalog.Unique;
import keystone.model.io.Level;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.records.BatchSize;
import keystone.proxy.system.Administration;
import keystone.query.graph.ClaimRows;
import keystone.query.graph.EntryCensus;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Graph;
import keystone.query.graph.Read;
import keystone.wire.directory.UniqueCommand;
import keystone.wire.directory.UniqueCommand.MarkSlices.Step;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mends what a write may have left out when it passed a fence, as releases up to 0.3.0 let it
 * (U11).
 */
public final class InheritedSchema {
  private static final Logger LOG = LoggerFactory.getLogger(InheritedSchema.class);

  private static final int MOST_ENTRIES = 1_024;

  /** While users' data breaks a constraint, its checks take one part in so many of the time. */
  private static final int DUTY = 20;

  private static final Projection IDS = new Projection(true, false, new int[0], false, false);

  private final Administration administration;
  private final BatchSize batchSize = new BatchSize(MOST_ENTRIES);
  private final Map<Integer, Long> nextCheckNanos = new HashMap<>();

  public InheritedSchema(Administration administration) {
    this.administration = administration;
  }

  /** Does what is due, blocking the calling fiber. */
  public void review() {
    if (administration.knownVersion() == 0) {
      return;
    }
    for (Unique listed : administration.latestCatalog().uniques()) {
      Unique unique = administration.latestCatalog().unique(listed.id());
      if (unique != null && isDue(unique) && (isOwn(unique) || tryToTake(unique))) {
        check(unique);
      }
    }
  }

  private boolean isDue(Unique unique) {
    long nowNanos = administration.loop().nowNanos();
    return unique.needsCheck()
        && (markOf(unique) != Slices.REFERRED || isFinalized())
        && !administration.latestCatalog().isClosed(unique.entryLabel())
        && nowNanos - nextCheckNanos.getOrDefault(unique.id(), nowNanos) >= 0;
  }

  private boolean isOwn(Unique unique) {
    return markOf(unique) > Slices.FREE && markOf(unique) == administration.session();
  }

  /** One proxy at a time checks, since pins are few (F6). */
  private boolean tryToTake(Unique unique) {
    List<Unique> taken =
        administration.latestCatalog().uniques().stream()
            .filter(other -> other.isReady() && markOf(other) > Slices.FREE)
            .toList();
    return (taken.isEmpty() || taken.stream().anyMatch(this::isOwn)) && mark(unique, Step.TAKE);
  }

  private void check(Unique unique) {
    // Until then a proxy of the earlier release can do the same harm again.
    boolean isLast = isFinalized();
    long startNanos = administration.loop().nowNanos();
    EntryCensus found = surveyAndMend(unique);
    if (found != null && found.missing() + found.stray() > 0) {
      LOG.warn(
          "The constraint {} lacked {} entries, and had {} stray ones",
          unique.name(),
          found.missing(),
          found.stray());
      found = surveyAndMend(unique);
    }
    if (found == null) {
      return;
    }
    long offenders = found.missing() + found.breaches();
    if (offenders > 0) {
      long nowNanos = administration.loop().nowNanos();
      long pauseNanos = DUTY * (nowNanos - startNanos + UniqueBuilds.PAUSE_NANOS);
      nextCheckNanos.put(unique.id(), nowNanos + pauseNanos);
      report(unique, offenders, Duration.ofNanos(2 * pauseNanos));
    } else if (found.stray() == 0) {
      mark(unique, isLast ? Step.FINISH : Step.REFER);
    }
  }

  /** Returns what it found before the mending, or null if the constraint has gone. */
  private @Nullable EntryCensus surveyAndMend(Unique unique) {
    return administration
        .readPinned(pinned -> {
          if (!isReady(unique, pinned.catalog())) {
            return Optional.<EntryCensus>empty();
          }
          EntryCensus found =
              EntryCensus.take(
                  unique,
                  pinned.catalog(),
                  pinned.reader()::open,
                  unmet ->
                      mend(
                          unique,
                          unmet.stream().map(EntryTable.Claim::owner).toList(),
                          InheritedSchema::addEntries));
          if (found.stray() > 0) {
            ReadSpec entries = new ReadSpec.Scan(unique.entryLabel(), List.of(), Limit.NONE, IDS);
            try (Read read = pinned.reader().open(entries, ReadInput.NONE)) {
              for (Rows rows = read.next(); rows != null; rows = read.next()) {
                mend(
                    unique,
                    IntStream.range(0, rows.size()).mapToObj(rows.vertices()::get).toList(),
                    InheritedSchema::deleteStrays);
              }
            }
          }
          return Optional.of(found);
        })
        .orElse(null);
  }

  private interface Mending<T> {
    void apply(Graph graph, Unique unique, List<T> suspects);
  }

  /** Ordinary transactions read the suspects again, so a writer's change of one conflicts. */
  private <T> void mend(Unique unique, List<T> suspects, Mending<T> mending) {
    for (List<T> left = suspects; !left.isEmpty(); ) {
      List<T> rest = left;
      int done =
          batchSize.transact(
              administration,
              CatalogLock.NO_TICKET,
              (graph, most) -> {
                List<T> batch = rest.subList(0, Math.min(rest.size(), most));
                if (isReady(unique, graph.catalog())) {
                  mending.apply(graph, unique, batch);
                }
                return batch.size();
              });
      left = left.subList(done, left.size());
    }
    administration.lifeline().checkpoint();
  }

  /** A stray entry may be in a claim's way. Of two duplicates, one is left without an entry. */
  private static void addEntries(Graph graph, Unique unique, List<EntryTable.Owner> owners) {
    List<EntryTable.Claim> claims = ClaimRows.currentClaims(graph, unique, owners);
    deleteStrays(graph, unique, claims.stream().map(EntryTable.Claim::entry).distinct().toList());
    EntryTable table = new EntryTable(graph);
    for (EntryTable.Duplicate met = table.fill(claims); met != null; met = table.fill(claims)) {
      claims = claims.subList(claims.indexOf(met.claim()) + 1, claims.size());
    }
  }

  private static void deleteStrays(Graph graph, Unique unique, List<VertexId> entries) {
    Map<VertexId, EntryTable.Owner> owners = new EntryTable(graph).ownersOf(entries);
    ClaimRows.currentClaims(graph, unique, owners.values())
        .forEach(claim -> owners.remove(claim.entry(), claim.owner()));
    entries.stream().filter(owners::containsKey).forEach(graph.writes()::deleteVertex);
  }

  /**
   * Only users can say which of two duplicates is right, so the constraint stays, and they are
   * told.
   */
  private void report(Unique unique, long offenders, Duration life) {
    administration.report(
        new FailedJobs.Failure(
            "The check of the constraint " + unique.name(),
            "an earlier release let in data that breaks it (%ss: %d). Correct or delete those"
                .formatted(unique.type().element(), offenders),
            life,
            latest ->
                latest.uniques().stream()
                    .anyMatch(each -> each.id() == unique.id() && each.needsCheck())));
  }

  private boolean mark(Unique unique, Step step) {
    return administration
            .change(
                new UniqueCommand.MarkSlices(
                    unique.id(), Unique.State.READY, 0, Slices.COUNT, step))
            .value()
        != 0;
  }

  private boolean isFinalized() {
    return administration.loop().level().has(Level.SECOND);
  }

  private static boolean isReady(Unique unique, Catalog catalog) {
    Unique now = catalog.unique(unique.id());
    return now != null && now.isReady();
  }

  /** A check compares at one version, so it takes all slices together. */
  private static long markOf(Unique unique) {
    return unique.slices().marks().getFirst();
  }
}
