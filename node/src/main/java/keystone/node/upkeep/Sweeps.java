package keystone.node.upkeep;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keystone.directory.client.NodeAgent;
import keystone.node.primary.Primary;
import keystone.node.replica.NodeParts;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;

/**
 * Lists partitions' folders, and deletes what a crash, a deposed primary or a failed job has left
 * there (F4). Call it on the node's loop only.
 */
final class Sweeps {
  private final NodeParts node;
  private final NodeAgent agent;
  private final Garbage garbage;
  private final RunningJobs jobs;
  private final ArrayDeque<Due> unhurried = new ArrayDeque<>();

  private int tenure;
  private long firstJobOfTenure;

  private record Due(Primary primary, long atNanos) {}

  Sweeps(NodeParts node, NodeAgent agent, Garbage garbage, RunningJobs jobs) {
    this.node = node;
    this.agent = agent;
    this.garbage = garbage;
    this.jobs = jobs;
  }

  BucketLayout layout() {
    if (tenure != agent.image().claim().tenure()) {
      tenure = agent.image().claim().tenure();
      firstJobOfTenure = jobs.next();
    }
    return new BucketLayout(agent.image().clusterId(), tenure);
  }

  /**
   * Listings are dear and seldom urgent, so they keep clear of the failover that calls for them.
   */
  void later(Primary primary) {
    unhurried.add(
        new Due(primary, node.loop().nowNanos() + node.settings().deletionGrace().toNanos()));
  }

  void tick() {
    while (!unhurried.isEmpty() && !unhurried.peek().primary.isInOffice()) {
      unhurried.remove();
    }
    if (!unhurried.isEmpty() && node.loop().nowNanos() - unhurried.peek().atNanos > 0) {
      now(unhurried.remove().primary, _ -> {});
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
    if (oldestJob < firstJobOfTenure) {
      ended.accept(false);
      return;
    }
    garbage.list(
        layout.partitionFolders(primary.partition()),
        found -> {
          if (!primary.isInOffice() || !primary.isEstablished()) {
            ended.accept(false);
            return;
          }
          Set<String> needed = Garbage.namedBy(primary.copy());
          List<String> doomed =
              Stream.concat(
                      found.stream()
                          .filter(name -> isFinished(name, layout, primary.term(), oldestJob)),
                      primary.copy().data().manifest().retired().stream())
                  .filter(name -> !needed.contains(name))
                  .toList();
          garbage.add(
              doomed,
              () -> {
                forgetRetired(primary, doomed);
                ended.accept(true);
              });
        },
        () -> ended.accept(false));
  }

  /** The copy of this cluster that had the bucket before may have gone on to later terms. */
  private static boolean isFinished(String name, BucketLayout layout, long term, long oldestJob) {
    long itsTenure = BucketLayout.tenureOf(name);
    if (itsTenure >= 0 && itsTenure != layout.tenure()) {
      return itsTenure < layout.tenure();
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
