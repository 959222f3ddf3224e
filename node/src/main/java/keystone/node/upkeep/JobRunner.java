package keystone.node.upkeep;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import keystone.node.bucket.BucketWatch;
import keystone.node.bucket.BucketWatch.Confirmer;
import keystone.node.primary.Primary;
import keystone.node.replica.NodeParts;
import keystone.store.job.JobKind;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.ManifestEdit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names a job's objects, and logs the manifest that it gives (F2). What it uploaded in vain becomes
 * garbage, as does all of a job that outlives its term (P4). Call it on the node's loop only.
 */
final class JobRunner {
  private static final Logger LOG = LoggerFactory.getLogger(JobRunner.class);
  private static final long WARNING_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeParts node;
  private final Garbage garbage;
  private final BucketWatch bucket;
  private final RunningJobs running;
  private final Sweeps sweeps;
  private long lastWarningNanos;

  JobRunner(
      NodeParts node, Garbage garbage, BucketWatch bucket, RunningJobs running, Sweeps sweeps) {
    this.node = node;
    this.garbage = garbage;
    this.bucket = bucket;
    this.running = running;
    this.sweeps = sweeps;
    lastWarningNanos = node.loop().nowNanos() - WARNING_GAP_NANOS;
  }

  /** For jobs whose uploads may wait for one another while more are expected. */
  Confirmer sharedProof(BooleanSupplier expectsMore) {
    return new SharedProof(node.loop(), bucket::confirm, expectsMore);
  }

  /** The job is given the prefix of its objects' names. Its result is logged if still wanted. */
  void run(
      Term term,
      JobKind kind,
      Confirmer confirmer,
      Function<String, CompletableFuture<ManifestEdit>> job,
      BooleanSupplier isWanted,
      Runnable ended) {
    Primary primary = term.primary;
    if (term.owesSweep) {
      term.owesSweep = false;
      sweeps.later(primary);
    }
    long number = running.start();
    long nonce = node.loop().random().nextLong();
    String prefix = sweeps.layout().jobPrefix(primary.partition(), primary.term(), number, nonce);
    bucket
        .confirmJob(primary.partition(), job.apply(prefix), confirmer)
        .whenComplete((edit, failure) ->
            node.loop()
                .execute(() -> {
                  if (failure == null) {
                    term.failures(kind).clear();
                    log(primary, edit, primary.isInOffice() && isWanted.getAsBoolean());
                  } else {
                    term.failures(kind).failed(failure, node.loop().nowNanos());
                    failed(primary, prefix, failure);
                  }
                  running.end(number);
                  ended.run();
                }));
  }

  private void log(Primary primary, ManifestEdit edit, boolean isWanted) {
    Manifest next = isWanted ? edit.applyTo(primary.copy().latestManifest()) : null;
    Set<String> named = next == null ? Set.of() : Set.copyOf(next.objectNames());
    List<String> unused =
        edit.objectNames().stream().filter(name -> !named.contains(name)).toList();
    garbage.add(unused);
    if (next != null) {
      primary.logManifest(next);
    }
  }

  private void failed(Primary primary, String prefix, Throwable failure) {
    long now = node.loop().nowNanos();
    garbage.addAllUnder(prefix);
    if (primary.isInOffice() && now - lastWarningNanos >= WARNING_GAP_NANOS) {
      lastWarningNanos = now;
      LOG.warn("The job {} failed, and will be tried again", prefix, failure);
    }
  }
}
