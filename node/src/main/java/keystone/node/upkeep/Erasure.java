package keystone.node.upkeep;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.blob.lease.Markers;
import keystone.directory.client.NodeAgent;
import keystone.model.VertexHash;
import keystone.model.catalog.Expiry;
import keystone.node.primary.Primaries;
import keystone.node.primary.Primary;
import keystone.node.replica.NodeParts;
import keystone.runtime.Fiber;
import keystone.store.history.HistoryLayout;
import keystone.store.history.Strays;
import keystone.store.history.UnfinishedRestores;
import keystone.store.job.ExpiredRows;
import keystone.store.job.PurgeSchedule;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.SessionCensus;
import keystone.wire.history.HistoryBounds;
import keystone.wire.storage.BucketResidue;
import keystone.wire.storage.ErasureReport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part in taking deleted data out of the bucket, its log and its disk cache (X1 to X5).
 * It does so in rounds, and at once when an {@link ErasurePoll} asks. Call it on the node's loop.
 */
public final class Erasure {
  private static final Logger LOG = LoggerFactory.getLogger(Erasure.class);

  /**
   * A deletion waits for up to three: to be flushed, for its purge to be noticed, and for a scrub.
   */
  private static final int ROUNDS = 16;

  private static final int SWEEPS_A_REQUEST = 64;
  private static final long NONE = -1;

  /** The obstacle of a node that has rewritten all that it must. */
  static final String KEEPS_A_VERSION =
      "keeps an earlier version for a backup, an export, a checkpoint or a long transaction";

  private final NodeParts node;
  private final NodeAgent agent;
  private final Primaries primaries;
  private final Jobs jobs;
  private final WalCutter walCutter;
  private final Garbage garbage;
  private final BlobStore blobs;
  private final OrphanedImports imports;
  private long round = NONE;
  private long heardVersion;
  private Progress progress = new Progress(0, List.of());

  /** What has been done for the highest version that a poll has asked for. */
  private static final class Progress {
    final long version;
    final List<Expiry> cutoffs;
    final BitSet sweeping = new BitSet();
    final BitSet swept = new BitSet();
    // Jobs before this one may have read what had yet to be purged.
    long firstCleanJob = NONE;
    boolean allPurged;
    boolean scrubbing;
    boolean scrubbed;
    boolean surveying;
    @Nullable BucketResidue residue;

    Progress(long version, List<Expiry> cutoffs) {
      this.cutoffs = cutoffs;
      this.version = version;
    }
  }

  public Erasure(
      NodeParts node,
      NodeAgent agent,
      Primaries primaries,
      Jobs jobs,
      WalCutter walCutter,
      Garbage garbage,
      BlobStore blobs) {
    this.blobs = blobs;
    this.garbage = garbage;
    this.imports = new OrphanedImports(agent, garbage);
    this.node = node;
    this.agent = agent;
    this.primaries = primaries;
    this.jobs = jobs;
    this.walCutter = walCutter;
  }

  /**
   * Rounds go by the wall clock, so that restarts do not put them off, and differ between nodes.
   */
  public void tick(long version) {
    heardVersion = version;
    imports.tick();
    long roundMillis = Math.max(1, node.store().eraseWithin().toMillis() / ROUNDS);
    long offsetMillis = Math.floorMod(VertexHash.mix(agent.node() + 1L), roundMillis);
    long now = Math.floorDiv(node.loop().epochMillis() + offsetMillis, roundMillis);
    if (round != now && round != NONE) {
      if (!isSafeToScrub()) {
        return;
      }
      jobs.flushThrough(version);
      primaries.forEach(jobs.sweeps()::later);
      primaries.forEach(primary -> imports.request(primary, _ -> {}));
      if (primaries.get(0) != null && !jobs.sweeps().bounds().released().isEmpty()) {
        Fiber.submit(node.loop(), this::sweepUnfinishedRestores)
            .whenComplete((_, failure) -> {
              if (failure != null) {
                LOG.warn("Could not look for the uploads of unfinished restores", failure);
              }
            });
      }
      scrub();
    }
    round = now;
  }

  public void heard(SessionCensus census) {
    imports.heard(census);
  }

  public ErasureReport answer(ErasureReport.Request request) {
    if (agent.incarnation() == 0 || request.process() != node.replicas().process()) {
      return new ErasureReport(request.version(), -1, "is starting", false, new int[0], 0, 0, null);
    }
    List<Expiry> cutoffs = laterOf(progress.cutoffs, request.cutoffs());
    if (request.version() > progress.version
        || (request.version() == progress.version && !cutoffs.equals(progress.cutoffs))) {
      progress = new Progress(request.version(), cutoffs);
      node.store().hurryPurges(request.version(), cutoffs);
      jobs.flushThrough(request.version());
    }
    Progress asked = progress;
    String obstacle = obstacle(asked);
    asked.allPurged |= request.allPurged() && request.version() == asked.version;
    if (asked.allPurged && obstacle.isEmpty()) {
      startScrub(asked);
      IntStream.of(request.toSweep())
          .filter(partition -> !asked.sweeping.get(partition))
          .limit(SWEEPS_A_REQUEST)
          .forEach(partition -> startSweep(asked, partition));
    }
    if (request.survey() && request.version() == asked.version) {
      startSurvey(asked);
    }
    return new ErasureReport(
        asked.version,
        agent.node(),
        obstacle,
        asked.scrubbed,
        asked.swept.stream().toArray(),
        garbage.mayReturn(),
        jobs.sweeps().watchedCount(),
        asked.residue);
  }

  /** A poll that has taken over a later one's version still sends its own cutoffs. */
  private static List<Expiry> laterOf(List<Expiry> some, List<Expiry> others) {
    Map<Integer, Expiry> byType = new TreeMap<>();
    Stream.concat(some.stream(), others.stream())
        .forEach(each -> byType.merge(each.type(), each, Expiry::orLater));
    return List.copyOf(byType.values());
  }

  private String obstacle(Progress asked) {
    if (heardVersion < asked.version) {
      return "has not heard from the directory";
    }
    ExpiredRows expired = new ExpiredRows(agent.image().catalog(), asked.version, asked.cutoffs);
    Predicate<Manifest> isUnpurged = each -> !PurgeSchedule.isPurged(each, asked.version, expired);
    List<Manifest> manifests =
        node.replicas().all().stream()
            .flatMap(replica -> Stream.ofNullable(replica.copy()))
            .map(copy -> copy.data().manifest())
            .toList();
    long unflushed = manifests.stream().filter(each -> each.version() < asked.version).count();
    long unpurged = manifests.stream().filter(isUnpurged).count();
    boolean pinned =
        manifests.stream().flatMap(each -> each.pinned().stream()).anyMatch(isUnpurged)
            || manifests.stream().anyMatch(each -> each.history().hasImportThrough(asked.version));
    if (unpurged > 0 || pinned) {
      asked.firstCleanJob = NONE;
      return unflushed > 0
          ? "has " + unflushed + " partitions to flush"
          : unpurged > 0 ? "has " + unpurged + " partitions to rewrite" : KEEPS_A_VERSION;
    }
    if (asked.firstCleanJob == NONE) {
      asked.firstCleanJob = jobs.running().next();
    }
    return jobs.running().oldest() < asked.firstCleanJob ? "has earlier jobs to finish" : "";
  }

  /**
   * A scrub also deletes a damaged log, which may be wanted while one of its partitions has one
   * copy.
   */
  private boolean isSafeToScrub() {
    ClusterImage image = agent.image();
    return image.placements().stream()
        .filter(at -> at.involves(agent.node()))
        .allMatch(at -> image.liveCopies(at) >= Math.min(2, at.targets().size()));
  }

  private void startScrub(Progress asked) {
    if (!asked.scrubbing && isSafeToScrub()) {
      asked.scrubbing = true;
      scrub()
          .whenCompleteAsync(
              (_, failure) -> {
                asked.scrubbing = failure == null;
                asked.scrubbed = failure == null;
              },
              node.loop());
    }
  }

  private CompletableFuture<Void> scrub() {
    return CompletableFuture.allOf(walCutter.renew(), node.store().scrubCaches())
        .whenComplete((_, failure) -> {
          if (failure != null) {
            LOG.warn("Could not overwrite the unused parts of the disk cache", failure);
          }
        });
  }

  private void startSurvey(Progress asked) {
    if (!asked.surveying) {
      asked.surveying = true;
      Fiber.submit(node.loop(), this::survey)
          .whenComplete((found, failure) -> {
            asked.surveying = failure == null;
            asked.residue = found;
          });
    }
  }

  /**
   * A sweep passes over the folders that are not its cluster's, so the bucket has the last word
   * (X5).
   */
  private BucketResidue survey() {
    long own = agent.image().clusterId();
    HistoryBounds bounds = jobs.sweeps().bounds();
    Set<Long> others = UnfinishedRestores.clusters(blobs);
    others.addAll(bounds.released());
    BucketResidue ofStore =
        Fiber.await(
            blobs
                .origin()
                .residue(name ->
                    (BucketLayout.isOfCluster(name, own)
                            || others.contains(BucketLayout.clusterOf(name)))
                        && !Markers.isMarkerOrVote(name)
                        && !name.startsWith(HistoryLayout.NOTICES)));
    List<String> kept = new ArrayList<>(ofStore.kept());
    SortedSet<String> strays =
        bounds.inheritedAt() == 0 ? new TreeSet<>() : new Strays(blobs, own).unnamed();
    if (!strays.isEmpty()) {
      kept.add(
          "The bucket has %d objects that may be left from this cluster's restore in place, such as %s. The cluster does not own their folders. See 'What the store keeps' in docs/erasure.md."
              .formatted(strays.size(), strays.first()));
    }
    List<String> unfinished = sweepUnfinishedRestores();
    if (!unfinished.isEmpty()) {
      kept.add(
          "The bucket has %d objects of unfinished restores into other clusters, such as %s. They may be copies of this graph. Finish each restore, or discard its cluster and delete that one's folders."
              .formatted(unfinished.size(), unfinished.getFirst()));
    }
    return new BucketResidue(kept, ofStore.unknown());
  }

  /** Returns the uploads that are not this cluster's to delete (K14). Call it on a fiber. */
  private List<String> sweepUnfinishedRestores() {
    UnfinishedRestores found =
        UnfinishedRestores.find(
            blobs, agent.image().clusterId(), jobs.sweeps().bounds().released());
    CompletableFuture<List<String>> left = new CompletableFuture<>();
    garbage.addFromAnyFolder(found.superseded(), () -> left.complete(found.others()));
    return Fiber.await(left);
  }

  private void startSweep(Progress asked, int partition) {
    Primary primary = primaries.get(partition);
    if (primary != null) {
      asked.sweeping.set(partition);
      CompletableFuture<Boolean> own = new CompletableFuture<>();
      CompletableFuture<Boolean> imported = new CompletableFuture<>();
      own.thenCombine(imported, Boolean::logicalAnd)
          .thenAccept(done -> {
            asked.sweeping.set(partition, done);
            asked.swept.set(partition, done);
          });
      jobs.sweeps().now(primary, own::complete);
      jobs.sweeps().watch(primary);
      imports.request(primary, imported::complete);
    }
  }
}
