package keystone.node.upkeep;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keystone.directory.client.NodeAgent;
import keystone.model.catalog.Catalog;
import keystone.node.primary.Primary;
import keystone.node.replica.NodeParts;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Placement;
import keystone.wire.history.HistoryBounds;
import org.jspecify.annotations.Nullable;

/**
 * Lists partitions' folders, and deletes what a crash, a deposed primary or a failed job has left
 * there (F4). Call it on the node's loop only.
 */
final class Sweeps {
  private final NodeParts node;
  private final NodeAgent agent;
  private final Garbage garbage;
  private final RunningJobs jobs;
  private final Supplier<HistoryBounds> bounds;
  private final ArrayDeque<Due> unhurried = new ArrayDeque<>();

  /** In the order of their ends. */
  private final SequencedMap<Primary, YoungTerm> youngTerms = new LinkedHashMap<>();

  /** The partitions that this node's last process may have led, and that this one has not yet. */
  private final BitSet heldAtStart = new BitSet();

  private @Nullable ClusterImage lastImage;
  private int ownerEpoch;
  private long firstJobOfOwnerEpoch;

  private record Due(Primary primary, long atNanos) {}

  /** An upload of an earlier primary, of which this one cannot know, may arrive until it ends. */
  private static final class YoungTerm {
    final long endNanos;
    boolean watched;

    YoungTerm(long endNanos) {
      this.endNanos = endNanos;
    }
  }

  Sweeps(
      NodeParts node,
      NodeAgent agent,
      Garbage garbage,
      RunningJobs jobs,
      Supplier<HistoryBounds> bounds) {
    this.bounds = bounds;
    this.node = node;
    this.agent = agent;
    this.garbage = garbage;
    this.jobs = jobs;
    node.replicas().all().forEach(replica -> heldAtStart.set(replica.partition()));
  }

  HistoryBounds bounds() {
    return bounds.get();
  }

  BucketLayout layout() {
    if (ownerEpoch != agent.image().ownerRecord().ownerEpoch()) {
      ownerEpoch = agent.image().ownerRecord().ownerEpoch();
      firstJobOfOwnerEpoch = jobs.next();
    }
    return new BucketLayout(agent.image().clusterId(), ownerEpoch);
  }

  /**
   * Listings are dear and seldom urgent, so they keep clear of the failover that calls for them.
   */
  void later(Primary primary) {
    unhurried.add(
        new Due(primary, node.loop().nowNanos() + node.settings().deletionGrace().toNanos()));
  }

  /**
   * Whether the term is the first, or has just followed that of a process which still runs, and so
   * deletes its own garbage. A listing asks every endpoint, so moves must not each bring one.
   */
  boolean wasHandedOver(Primary primary) {
    boolean followsRestart = heldAtStart.get(primary.partition());
    heldAtStart.clear(primary.partition());
    if (primary.term() == 1 || followsRestart || lastImage == null) {
      return primary.term() == 1;
    }
    Placement before = lastImage.placement(primary.partition());
    return before.term() < primary.term() && agent.image().isAlive(before.primary());
  }

  /** Has the partition swept once no upload of an earlier primary can arrive any more. */
  void termBegan(Primary primary) {
    if (primary.term() > 1) {
      long nanos = LateUploads.ROUNDS * node.settings().deletionGrace().toNanos();
      youngTerms.put(primary, new YoungTerm(node.loop().nowNanos() + nanos));
    }
  }

  void termEnded(Primary primary) {
    youngTerms.remove(primary);
  }

  /** Has it swept again and again until then, for an erasure that cannot wait so long. */
  void watch(Primary primary) {
    YoungTerm term = youngTerms.get(primary);
    if (term != null && !term.watched) {
      term.watched = true;
      later(primary);
    }
  }

  int watchedCount() {
    return (int) youngTerms.values().stream().filter(term -> term.watched).count();
  }

  void tick() {
    lastImage = agent.image();
    while (!youngTerms.isEmpty()
        && node.loop().nowNanos() - youngTerms.firstEntry().getValue().endNanos > 0) {
      Map.Entry<Primary, YoungTerm> over = youngTerms.pollFirstEntry();
      if (!over.getValue().watched) {
        later(over.getKey());
      }
    }
    while (!unhurried.isEmpty() && !unhurried.peek().primary.isInOffice()) {
      unhurried.remove();
    }
    if (!unhurried.isEmpty() && node.loop().nowNanos() - unhurried.peek().atNanos > 0) {
      Primary primary = unhurried.remove().primary;
      YoungTerm term = youngTerms.get(primary);
      boolean again = term != null && term.watched;
      now(
          primary,
          done -> {
            if (again || !done) {
              later(primary);
            }
          });
    }
  }

  /**
   * Every manifest after an established term's descends from its copy's, and can add only objects
   * of later jobs. So this is safe even for a primary that has been deposed and does not know.
   *
   * @param ended is told whether everything was found and has been deleted
   */
  void now(Primary primary, Consumer<Boolean> ended) {
    long oldestJob = jobs.oldest();
    BucketLayout layout = layout();
    if (oldestJob < firstJobOfOwnerEpoch) {
      ended.accept(false);
      return;
    }
    garbage.list(
        layout.partitionFolders(primary.partition()),
        found -> {
          boolean staging = mayAttachStaged(primary);
          if (!primary.isInOffice() || !primary.isEstablished()) {
            ended.accept(false);
            return;
          }
          Set<String> needed = Garbage.namedBy(primary.copy());
          List<String> doomed =
              Stream.concat(
                      found.stream()
                          .filter(name -> !(staging && BucketLayout.isStaged(name)))
                          .filter(name -> isFinished(name, layout, primary.term(), oldestJob)),
                      primary.copy().data().manifest().retired().stream())
                  .filter(name -> !needed.contains(name))
                  .toList();
          garbage.add(
              doomed,
              () -> {
                forgetRetired(primary, doomed);
                boolean spared =
                    staging
                        && agent.image().catalog().hasNames()
                        && found.stream()
                            .anyMatch(
                                name -> BucketLayout.isStaged(name) && !needed.contains(name));
                sweepInherited(primary, done -> ended.accept(done && !spared));
              });
        },
        () -> ended.accept(false));
  }

  /** A restore needs a cluster with no names, and keeps its fence until it has attached (A11). */
  private boolean mayAttachStaged(Primary primary) {
    Catalog catalog = agent.image().catalog();
    return !catalog.hasNames()
        || catalog.isClosed(Catalog.UNLABELLED)
        || primary.copy().hasUnsettledImport();
  }

  /**
   * Only a restore adds another cluster's objects to a manifest, so one that is past it names all
   * that are needed (K8).
   */
  private void sweepInherited(Primary primary, Consumer<Boolean> ended) {
    int partition = primary.partition();
    List<String> folders =
        bounds.get().released().stream()
            .map(cluster -> new BucketLayout(cluster, 0))
            .flatMap(other ->
                Stream.concat(
                    other.partitionFolders(partition).stream(),
                    other.importRoots(partition).stream()))
            .toList();
    if (folders.isEmpty()) {
      ended.accept(true);
      return;
    }
    garbage.list(
        folders,
        found -> {
          Set<String> needed = Garbage.namedBy(primary.copy());
          if (primary.copy().data().manifest().version() < bounds.get().inheritedAt()) {
            ended.accept(false);
            return;
          }
          garbage.add(
              found.stream()
                  .filter(name ->
                      !BucketLayout.isImported(name)
                          || BucketLayout.leadingNumber(name) == partition)
                  .filter(name -> !needed.contains(name))
                  .toList(),
              () -> ended.accept(true));
        },
        () -> ended.accept(false));
  }

  /** The copy of this cluster that had the bucket before may have gone on to later terms. */
  private static boolean isFinished(String name, BucketLayout layout, long term, long oldestJob) {
    long itsOwnerEpoch = BucketLayout.ownerEpochOf(name);
    if (itsOwnerEpoch >= 0 && itsOwnerEpoch != layout.ownerEpoch()) {
      return itsOwnerEpoch < layout.ownerEpoch();
    }
    long madeIn = BucketLayout.leadingNumber(name);
    return madeIn >= 0
        && (madeIn < term || (madeIn == term && BucketLayout.jobOf(name) < oldestJob));
  }

  private static void forgetRetired(Primary primary, List<String> deleted) {
    Manifest latest = primary.copy().latestManifest();
    Manifest next = latest.forgetting(deleted);
    if (primary.isInOffice() && next.retired().size() < latest.retired().size()) {
      primary.logManifest(next);
    }
  }
}
