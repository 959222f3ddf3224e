package keystone.node.bucket;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.WriteGuard;
import keystone.blob.lease.BucketLease;
import keystone.blob.lease.LeaseHolder;
import keystone.blob.lease.LeaseTerms;
import keystone.blob.lease.Markers;
import keystone.blob.lease.PacedStore;
import keystone.blob.lease.Standing;
import keystone.blob.lease.Standing.Kind;
import keystone.directory.client.EndpointNews;
import keystone.directory.client.NewestReport;
import keystone.directory.client.NodeAgent;
import keystone.node.replica.NodeParts;
import keystone.runtime.Loop;
import keystone.store.manifest.ManifestEdit;
import keystone.wire.directory.BarrierReply;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.BucketReport;
import keystone.wire.directory.BucketReport.Usability;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.directory.UploadBarrier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a node's {@link BucketLease}, and tells the directory and operators how that stands (B2,
 * P16). Call it on the node's loop only.
 */
public final class BucketWatch {
  /** Longer than a lease lasts, so that in an outage every node has lost its own by then. */
  private static final long UNUSABLE_AFTER_NANOS = SECONDS.toNanos(15);

  private static final long REPORT_UPLOADS_AFTER_NANOS = SECONDS.toNanos(10);

  /** Longer than a reading may wait, so that after an outage every node has a lease by then. */
  private static final long USABLE_AFTER_NANOS = SECONDS.toNanos(5);

  /** Several packets, since a broken path may pass only small ones. */
  private static final int TRIAL_BYTES = 16 << 10;

  /** How fast the whole cluster follows up one node's suspicion of an endpoint. */
  private static final int INSPECTIONS_A_SECOND = 200;

  private static final Logger LOG = LoggerFactory.getLogger(BucketWatch.class);

  /** What can be made only once the node knows its cluster. */
  private record Parts(
      BucketLease lease, NewestObjects newest, LeaseRenewer renewer, BarrierSweep sweep) {}

  /** Shows that uploads have reached the cluster's bucket. */
  public interface Confirmer {
    CompletableFuture<Void> confirm(List<String> names);
  }

  private final NodeParts node;
  private final Loop loop;
  private final NodeAgent agent;
  private final BlobStore blobs;
  private final ObjectAudit audit;
  private final Consumer<String> stop;
  private final LeaseTerms terms;
  private final UploadCheck uploads;
  private @Nullable Parts parts;
  private Usability usability = Usability.UNSURE;
  private List<Integer> faultyEndpoints = List.of();
  private List<Integer> suspected = List.of();
  private String logged = "";
  private long usableSinceNanos;

  /**
   * Makes a watch that permits nothing yet.
   *
   * @param stop is told why the process must end
   */
  public BucketWatch(
      NodeParts node, NodeAgent agent, BlobStore blobs, ObjectAudit audit, Consumer<String> stop) {
    this.node = node;
    this.loop = node.loop();
    this.agent = agent;
    this.blobs = blobs;
    this.audit = audit;
    this.stop = stop;
    terms = LeaseTerms.ofNode(node.settings().bucketLease());
    uploads = new UploadCheck(loop, this::tryUpload);
  }

  /** The store for the rest of the node, so that no put escapes {@link #trouble}. */
  public BlobStore watchedStore() {
    return new ForwardingBlobStore(blobs) {
      @Override
      public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
        CompletableFuture<Void> upload = super.put(name, content, priority);
        loop.execute(() -> uploads.follow(upload));
        return upload;
      }
    };
  }

  public boolean permitsWrites() {
    return parts != null && parts.lease.isHeld();
  }

  /** Whether the store has not answered for longer than a busy one takes. */
  public boolean isOutOfReach() {
    return parts != null && parts.lease.overdueNanos() > terms.maxPauseNanos();
  }

  /** What the directory last heard of must stay, since others go by it if this node fails (B2). */
  public boolean permitsDeletes() {
    return permitsWrites() && agent.silenceNanos() < terms.durationNanos();
  }

  /** For the store's changes. Any thread may use it, once there has been a lease. */
  public WriteGuard guard() {
    return parts().lease;
  }

  public void heard(BarrierReply reply) {
    if (parts != null) {
      parts.lease.heard(reply);
    }
  }

  /** For the next heartbeat. */
  public BucketReport report() {
    if (parts == null) {
      return BucketReport.NONE;
    }
    EndpointNews news = agent.endpointNews();
    NewestReport.Unheard unheard = parts.newest.unheard();
    // These inspect every endpoint, and go by what they find (B12).
    boolean wantsAll = !parts.lease.wasEverHeld() || parts.renewer.isRenewer();
    return new BucketReport(
        usability,
        faultyEndpoints,
        unheard.objects(),
        unheard.revision(),
        news.toAsk(
            parts.lease.markers().endpointCount(),
            wantsAll ? NodeAgent.HEARTBEAT_NANOS : terms.durationNanos() / 2));
  }

  /**
   * What operators are told: a fault, or an outage of any endpoint or of uploads that has lasted.
   */
  public Optional<String> trouble() {
    return fault()
        .or(() ->
            Optional.ofNullable(parts)
                .flatMap(made -> made.lease.outage())
                .map(why -> "the blob store does not answer" + (why.isEmpty() ? "" : ": " + why)))
        .or(() ->
            uploads.failingNanos() > REPORT_UPLOADS_AFTER_NANOS
                ? Optional.of("the blob store refuses its uploads, or does not answer them")
                : Optional.empty());
  }

  /** Why the node is not ready. Once it has had a lease, an outage of the store is no reason. */
  public Optional<String> obstacle() {
    if (parts == null) {
      return Optional.of(Standing.UNREAD.reason());
    }
    BucketLease lease = parts.lease;
    return fault()
        .or(() -> lease.wasEverHeld() ? Optional.empty() : Optional.of(lease.standing().reason()));
  }

  /** Call it once the node is registered, and the partitions are placed. */
  public void tick() {
    if (parts == null) {
      parts = makeParts();
      usableSinceNanos = loop.nowNanos();
    }
    BucketLease lease = parts.lease;
    Standing standing = lease.standing();
    // A node whose bucket goes wrong beneath it stays up: its caches may be the last copy.
    if (standing.kind() == Kind.HANDED_OVER
        || (standing.kind() == Kind.WRONG && !lease.wasEverHeld())) {
      stop.accept(standing.reason());
      return;
    }
    if (standing.isFault()) {
      audit.hurry();
    }
    followSuspicions(lease);
    lease.tick();
    parts.renewer.tick();
    parts.sweep.tick();
    uploads.tick(lease.isHeld());
    usability = usability(lease);
    faultyEndpoints = lease.faultyEndpoints();
    String fault = fault().orElse("");
    if (!fault.isEmpty() && !fault.equals(logged)) {
      LOG.error("Flushes, merges and deletes are suspended: {}", fault);
    }
    logged = fault;
  }

  /**
   * Follows a job, and succeeds once its objects are known to be in the cluster's bucket (B7, B8).
   *
   * @param confirm is {@link #confirm}, or leads to it
   */
  public CompletableFuture<ManifestEdit> confirmJob(
      int partition, CompletableFuture<ManifestEdit> job, Confirmer confirm) {
    uploads.jobStarted();
    return job.whenCompleteAsync(
            (edit, failure) -> uploads.jobEnded(failure == null && !edit.objectNames().isEmpty()),
            loop)
        .thenCompose(edit -> confirmUploads(partition, edit, confirm).thenApply(_ -> edit));
  }

  /** The same for objects that no manifest's segments name. */
  public CompletableFuture<Void> confirm(List<String> names) {
    return parts().lease.confirm(names);
  }

  private CompletableFuture<Void> confirmUploads(
      int partition, ManifestEdit edit, Confirmer confirmer) {
    return confirmer
        .confirm(edit.uploads())
        .thenRun(
            () -> edit.objectNames().forEach(name -> parts().newest.uploaded(partition, name)));
  }

  private Parts parts() {
    return requireNonNull(parts);
  }

  private Parts makeParts() {
    BucketLease lease =
        new BucketLease(loop, blobs, agent.image().clusterId(), new Holder(), terms);
    return new Parts(
        lease,
        new NewestObjects(node, agent, lease::endpointOf),
        new LeaseRenewer(loop, agent, lease, audit, terms),
        new BarrierSweep(node, agent, blobs, lease.markers(), this::permitsDeletes));
  }

  /** What an operator must put right. An outage of the store is not such a thing. */
  private Optional<String> fault() {
    if (parts == null) {
      return Optional.empty();
    }
    Standing standing = parts.lease.standing();
    return standing.kind() == Kind.VACANT
        ? parts.renewer.objection()
        : Optional.of(standing).filter(Standing::isFault).map(Standing::reason);
  }

  /** Another node's word only makes this one look, since that node's flags may be at fault. */
  private void followSuspicions(BucketLease lease) {
    long spreadNanos = SECONDS.toNanos(agent.image().nodes().size()) / INSPECTIONS_A_SECOND;
    List<Integer> faulty = agent.endpointNews().faultyEndpoints();
    for (int endpoint : faulty) {
      if (!suspected.contains(endpoint) && endpoint < lease.markers().endpointCount()) {
        loop.schedule(loop.random().nextLong(spreadNanos), () -> lease.suspect(endpoint));
      }
    }
    suspected = faulty;
  }

  /**
   * In an outage of the store, all nodes lose their leases and regain them within a few seconds of
   * each other, so none is called usable while another is called unusable.
   */
  private Usability usability(BucketLease lease) {
    boolean unusable =
        Math.max(lease.overdueNanos(), uploads.failingNanos()) > UNUSABLE_AFTER_NANOS;
    if (unusable || lease.overdueNanos() > USABLE_AFTER_NANOS) {
      usableSinceNanos = loop.nowNanos();
    }
    if (unusable) {
      return Usability.UNUSABLE;
    }
    return lease.isHeld() && loop.nowNanos() - usableSinceNanos >= USABLE_AFTER_NANOS
        ? Usability.USABLE
        : Usability.UNSURE;
  }

  /** Jobs spread their objects over the endpoints too, and get through if some take them. */
  private CompletableFuture<?> tryUpload() {
    int number = loop.random().nextInt(parts().lease.markers().endpointCount());
    String name = Markers.trialName(agent.image().clusterId(), agent.node(), number);
    return blobs.origin().put(name, ByteBuffer.allocate(TRIAL_BYTES), Priority.DURABILITY);
  }

  private final class Holder implements LeaseHolder {
    @Override
    public OwnerRecord ownerRecord() {
      return agent.image().ownerRecord();
    }

    @Override
    public long silenceNanos() {
      return agent.silenceNanos();
    }

    @Override
    public long newsAgeNanos(int endpoint) {
      return agent.endpointNews().ageNanos(endpoint);
    }

    @Override
    public void send(BarrierRequest request) {
      agent.askForBarrier(request);
    }

    @Override
    public int readers() {
      return (int) agent.image().nodes().stream().filter(each -> each.alive()).count();
    }

    @Override
    public Optional<UploadBarrier> latestBarrier(int endpoint) {
      return agent.endpointNews().latestBarrier(endpoint);
    }

    @Override
    public boolean knowsNewestObjects() {
      return parts().lease.wasEverHeld()
          || IntStream.range(0, parts().lease.markers().endpointCount())
              .allMatch(endpoint -> agent.endpointNews().of(endpoint).complete());
    }

    @Override
    public CompletableFuture<Optional<String>> firstMissingOfNewest(
        int endpoint, PacedStore store) {
      return parts().newest.firstMissing(endpoint, store);
    }

    @Override
    public void uploading(CompletableFuture<?> upload) {
      uploads.follow(upload);
    }
  }
}
