package keystone.cli.admin;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import keystone.bulk.cluster.ClusterSession;
import keystone.cli.CommandFailure;
import keystone.cli.Units;
import keystone.cli.local.ClusterTarget;
import keystone.directory.client.HistoryErasure;
import keystone.node.upkeep.ErasurePoll;
import keystone.proxy.upkeep.LastLabelExpiry;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeInfo;
import keystone.wire.storage.BucketResidue;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs an {@link ErasurePoll} for a version that holds every delete acknowledged so far. */
@Command(
    name = "erase",
    description = {
      "Take all that has been deleted or overwritten out of the bucket, logs and disk caches now.",
      "It returns once that is done, and fails if the store keeps deleted objects, or may.",
      "Earlier backups and exports are not touched."
    })
final class EraseCommand implements Callable<Integer> {
  private static final Duration REPORT_GAP = Duration.ofSeconds(5);

  @Spec private CommandSpec spec;
  @Mixin private ClusterTarget target;

  // Lets an erasure end although a node will never return; there is nothing to measure. Off because
  // that node's disk may still hold the data. Use it once the disk is wiped or destroyed. See
  // journal/erasure.md.
  @Option(
      names = "--skip",
      paramLabel = "NODE",
      split = ",",
      description = "A storage node that is gone for good, and whose disk you answer for.")
  private Set<String> skipped = new HashSet<>();

  // Lets an erasure succeed on a store that does not tell all, as none but the local service does;
  // there is nothing to measure. Off because that store may still have the data. Use it once you
  // have checked what the command lists. See journal/bugs/031-21-erasure-that-cannot-know.md.
  @Option(
      names = "--vouch-for-store",
      description =
          "You answer for what the store does not tell, such as that it has no soft delete.")
  private boolean vouched;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "24h",
      converter = Units.Time.class,
      description = "How long to wait. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  private long startNanos;
  private long reportedNanos;

  @Override
  public Integer call() {
    startNanos = System.nanoTime();
    reportedNanos = startNanos;
    try (ClusterSession session = new ClusterSession(target.directory())) {
      HistoryErasure history = new HistoryErasure(session.history(), this::waiting);
      session.run(cluster -> {
        ClusterImage image = cluster.read(_ -> cluster.image());
        skipped.forEach(name -> requireDown(name, image.nodeNamed(name)));
        history.begin();
        new LastLabelExpiry(cluster)
            .expireAll(history, () -> waiting("a checkpoint is being taken"));
      });
      long version = session.call(cluster -> cluster.readPinned(pinned -> pinned.version()));
      ErasurePoll done =
          session.call(cluster -> {
            // An entry after the version, which an idle cluster needs to pass it.
            cluster.leaseIds(0);

            ErasurePoll poll = new ErasurePoll(session.network(), cluster::image, version, skipped);
            poll.awaitRewrites(this::waiting);
            history.renew(version).ifPresent(this::reportLost);
            poll.run(this::waiting);
            return poll;
          });
      BucketResidue ofCopies = session.call(_ -> history.finish());
      if (done.mayReturn() > 0) {
        spec.commandLine()
            .getOut()
            .printf(
                "%d uploads of objects that are now deleted were never answered, and may still arrive. The nodes go on deleting them for 15 minutes.%n",
                done.mayReturn());
      }
      if (done.youngTerms() > 0) {
        spec.commandLine()
            .getOut()
            .printf(
                "%d partitions got a new primary in the last 15 minutes. If an earlier one left an upload unanswered, it may still arrive. The nodes go on looking for those until then.%n",
                done.youngTerms());
      }
      conclude(
          spec.commandLine().getOut(), version, skipped, done.residue().and(ofCopies), vouched);
    }
    return 0;
  }

  /** Claims no more than the store has told. */
  static void conclude(
      PrintWriter out, long version, Set<String> skipped, BucketResidue residue, boolean vouched) {
    String others = skipped.isEmpty() ? "" : ", other than on " + String.join(", ", skipped);
    if (residue.equals(BucketResidue.NONE)) {
      out.printf(
          "Nothing that was deleted or overwritten by version %d is left in the bucket, the logs or the disk caches%s.%n",
          version, others);
      return;
    }
    out.printf(
        "What was deleted or overwritten by version %d is gone from the logs and the disk caches%s. The objects that held it have been deleted, but the store may still have their bytes:%n",
        version, others);
    Stream.concat(residue.kept().stream(), residue.unknown().stream())
        .forEach(sentence -> out.println("- " + sentence));
    if (!residue.kept().isEmpty()) {
      throw new CommandFailure(
          "the store keeps copies of deleted objects. The erasure is not complete until those are gone");
    }
    if (!vouched) {
      throw new CommandFailure(
          "the erasure is complete only if the store keeps no such copies, which it does not tell. Check that yourself. With --vouch-for-store, the command takes your word for it");
    }
  }

  private void reportLost(Duration history) {
    spec.commandLine()
        .getOut()
        .printf(
            "The history begins afresh: no time in the last %d minutes can be restored any more.%n",
            history.toMinutes() + 1);
  }

  private static void requireDown(String name, @Nullable NodeInfo node) {
    if (node == null || node.alive()) {
      throw new CommandFailure(
          "--skip takes a storage node that is down, and " + name + " is not one");
    }
  }

  private void waiting(String remaining) {
    long now = System.nanoTime();
    if (now - startNanos > timeout.toNanos()) {
      throw new CommandFailure("gave up waiting: " + remaining + ". The erasure is not complete");
    }
    if (now - reportedNanos > REPORT_GAP.toNanos()) {
      reportedNanos = now;
      spec.commandLine().getErr().println(remaining + "...");
    }
  }
}
