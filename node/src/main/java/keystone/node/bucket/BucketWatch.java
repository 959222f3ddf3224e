package keystone.node.bucket;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.Priority;
import keystone.blob.claim.Markers;
import keystone.blob.claim.Sealer;
import keystone.blob.claim.Seals;
import keystone.blob.claim.Standing;
import keystone.blob.claim.Standing.Kind;
import keystone.directory.client.NodeAgent;
import keystone.node.replica.NodeParts;
import keystone.runtime.Loop;
import keystone.store.manifest.ManifestEdit;
import keystone.wire.directory.BucketClaim;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NewObject;
import keystone.wire.directory.Seal;
import keystone.wire.directory.SealReply;
import keystone.wire.directory.SealRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the bucket's markers again and again, and says whether this node may write and delete there
 * (B2). Call it on the node's loop only.
 */
public final class BucketWatch {
  /** How many times the markers are read in the time that one proof lasts. */
  private static final int CHECKS_A_LEASE = 4;

  /** A node that the directory has not answered for this long may have missed a renewal. */
  private static final long SILENCE_NANOS = 3 * NodeAgent.HEARTBEAT_NANOS;

  /** By then a directory that answers has brought any renewal that the marker shows. */
  private static final long DISPUTE_NANOS = 2 * SILENCE_NANOS;

  /** Longer than a proof lasts, so that in an outage every node has lost its own by then. */
  private static final long UNUSABLE_AFTER_NANOS = SECONDS.toNanos(15);

  private static final long REPORT_UPLOADS_AFTER_NANOS = SECONDS.toNanos(10);

  /** Longer than a reading may wait, so that after an outage every node has a proof by then. */
  private static final long USABLE_AFTER_NANOS = SECONDS.toNanos(5);

  /** Several packets, since a broken path may pass only small ones. */
  private static final int TRIAL_BYTES = 16 << 10;

  private static final Standing DISPUTED =
      new Standing(Kind.UNKNOWN, "the directory has yet to confirm the bucket's marker");

  private static final Standing UNWITNESSED =
      new Standing(Kind.UNKNOWN, "it has yet to hear of the cluster's newest objects");

  private static final Logger LOG = LoggerFactory.getLogger(BucketWatch.class);

  private final NodeParts node;
  private final Loop loop;
  private final NodeAgent agent;
  private final BlobStore blobs;
  private final ObjectAudit audit;
  private final Consumer<String> stop;
  private final long leaseNanos;
  private final UploadCheck uploads;
  private List<EndpointCheck> endpoints = List.of();
  private List<Sealer> sealers = List.of();
  private @Nullable Steward steward;
  private @Nullable List<NewObject> newestObjects;
  private Standing standing = new Standing(Kind.UNKNOWN, "it has yet to read the bucket's marker");
  private BucketClaim checkedClaim = BucketClaim.NONE;
  private @Nullable BucketClaim disputedClaim;
  private long disputedSinceNanos;
  private String logged = "";
  private boolean checking;
  private boolean everProven;
  private long nextCheckNanos;
  private long leaseEndNanos;
  private long provenAtNanos;
  private long usableSinceNanos;
  private long allAnsweredAtNanos;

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
    leaseNanos = node.settings().bucketLease().toNanos();
    nextCheckNanos = loop.nowNanos();
    leaseEndNanos = loop.nowNanos();
    uploads = new UploadCheck(loop, this::tryUpload);
  }

  public boolean permitsWrites() {
    return leaseEndNanos - loop.nowNanos() > 0;
  }

  /** What the directory last heard of must stay, since others go by it if this node fails (B2). */
  public boolean permitsDeletes() {
    return permitsWrites() && agent.silenceNanos() < leaseNanos;
  }

  public void sealed(SealReply reply) {
    sealers.forEach(sealer -> sealer.heard(reply));
  }

  /**
   * In an outage of the store, all nodes lose their proofs and regain them within a few seconds of
   * each other, so none is called usable while another is called unusable.
   */
  public Heartbeat.Bucket usability() {
    long now = loop.nowNanos();
    if (isUnusable(now)) {
      return Heartbeat.Bucket.UNUSABLE;
    }
    return permitsWrites() && now - usableSinceNanos >= USABLE_AFTER_NANOS
        ? Heartbeat.Bucket.USABLE
        : Heartbeat.Bucket.UNSURE;
  }

  private boolean isUnusable(long nowNanos) {
    return steward != null
        && Math.max(nowNanos - provenAtNanos, uploads.failingNanos()) > UNUSABLE_AFTER_NANOS;
  }

  /** For {@link Heartbeat#newest}. */
  public @Nullable List<NewObject> newestObjects() {
    return newestObjects;
  }

  /**
   * What operators are told: a fault, or an outage of any endpoint or of uploads that has lasted.
   */
  public Optional<String> trouble() {
    boolean outage = steward != null && loop.nowNanos() - allAnsweredAtNanos > leaseNanos;
    String reason =
        standing.kind() == Kind.UNKNOWN || standing.kind() == Kind.MOSTLY_OURS
            ? ": " + standing.reason()
            : "";
    return fault()
        .or(() ->
            outage ? Optional.of("the blob store does not answer" + reason) : Optional.empty())
        .or(() ->
            uploads.failingNanos() > REPORT_UPLOADS_AFTER_NANOS
                ? Optional.of("the blob store refuses its uploads, or does not answer them")
                : Optional.empty());
  }

  /** What an operator must put right. An outage of the store is not such a thing. */
  private Optional<String> fault() {
    if (standing.kind() == Kind.VACANT && steward != null) {
      return steward.objection();
    }
    return permitsWrites() || standing.permitsWrites() || standing.isProvisional()
        ? Optional.empty()
        : Optional.of(standing.reason());
  }

  /** Why the node is not ready. Once it has had a proof, an outage of the store is no reason. */
  public Optional<String> obstacle() {
    return fault().or(() -> everProven ? Optional.empty() : Optional.of(standing.reason()));
  }

  /** Call it once the node is registered, and the partitions are placed. */
  public void tick() {
    if (steward == null) {
      provenAtNanos = loop.nowNanos();
      allAnsweredAtNanos = provenAtNanos;
      usableSinceNanos = provenAtNanos;
      Markers markers = new Markers(blobs, agent.image().clusterId());
      markers.guardWrites(at -> confirm(at, true));
      List<Endpoint> all = blobs.endpoints();
      endpoints =
          IntStream.range(0, all.size()).mapToObj(at -> checkOf(markers, all.get(at), at)).toList();
      sealers = IntStream.range(0, all.size()).mapToObj(this::sealerOn).toList();
      steward = new Steward(loop, agent, markers, audit, leaseNanos);
    }
    if (agent.silenceNanos() > SILENCE_NANOS) {
      disputedClaim = null;
    }
    BucketClaim claim = agent.image().claim();
    // All nodes hear of a renewal at once, and must not all read one object at that moment.
    boolean news = !claim.equals(checkedClaim) && (steward.holdsOffice() || !permitsWrites());
    if (!checking && (news || loop.nowNanos() - nextCheckNanos >= 0)) {
      checkedClaim = claim;
      check(steward);
    }
    uploads.tick(permitsWrites());
    sealers.forEach(Sealer::ask);
    endpoints.forEach(endpoint -> endpoint.seal().sweep(this::permitsDeletes));
    newestObjects =
        IntStream.range(0, endpoints.size())
            .boxed()
            .flatMap(at -> endpoints.get(at).newest().report(at))
            .toList();
  }

  /** For {@link WriteGuard#confirm}. Any thread may call, once there has been a proof. */
  public CompletableFuture<?> confirm(int endpoint) {
    return confirm(endpoint, false);
  }

  /** A steward may also write to a bucket that the cluster has yet to choose. */
  private CompletableFuture<?> confirm(int endpoint, boolean forMarker) {
    return CompletableFuture.supplyAsync(() -> endpoints.get(endpoint).shared(), loop)
        .thenCompose(reading -> reading)
        .thenAcceptAsync(
            found -> {
              boolean choosing = found.kind() == Kind.VACANT || found.kind() == Kind.CHOSEN;
              if (!found.permitsWrites() && !(forMarker && choosing)) {
                // The reading of all endpoints decides what follows, and may renew the proof.
                leaseEndNanos = found.isProvisional() ? leaseEndNanos : loop.nowNanos();
                nextCheckNanos = loop.nowNanos();
                throw new BlobException(BlobException.Kind.UNAVAILABLE, found.reason());
              }
            },
            loop);
  }

  /**
   * Follows a job, and succeeds once its objects are known to be in the cluster's bucket (B7, B8).
   */
  public CompletableFuture<ManifestEdit> confirmJob(
      int partition, CompletableFuture<ManifestEdit> job) {
    uploads.jobStarted();
    return job.whenCompleteAsync(
            (edit, failure) -> uploads.jobEnded(failure == null && !edit.objectNames().isEmpty()),
            loop)
        .thenCompose(edit -> confirmUploads(partition, edit.objectNames()).thenApply(_ -> edit));
  }

  /** Jobs spread their objects over the endpoints too, and get through if some take them. */
  private CompletableFuture<?> tryUpload() {
    int number = loop.random().nextInt(endpoints.size());
    String name = Markers.trialName(agent.image().clusterId(), agent.node(), number);
    return blobs.origin().put(name, ByteBuffer.allocate(TRIAL_BYTES), Priority.DURABILITY);
  }

  private CompletableFuture<Void> confirmUploads(int partition, List<String> names) {
    return CompletableFuture.allOf(
            names.stream().map(this::confirmUpload).toArray(CompletableFuture<?>[]::new))
        .thenRun(() ->
            names.forEach(
                name -> endpoints.get(endpointOf(name)).newest().uploaded(partition, name)));
  }

  private CompletableFuture<?> confirmUpload(String name) {
    int at = endpointOf(name);
    Seals seals = endpoints.get(at).seal().seals();
    CompletableFuture<Seal> sealed = sealers.get(at).seal();
    return new UploadProof(
            loop,
            () -> confirm(at).thenCompose(_ -> sealed),
            audit,
            name,
            () -> sealed.thenCompose(seals::require),
            leaseNanos)
        .start();
  }

  private EndpointCheck checkOf(Markers markers, Endpoint endpoint, int position) {
    endpoint.store().guardWrites(_ -> confirm(position));
    Seals seals = new Seals(loop, endpoint.store(), agent.image().clusterId(), position);
    return new EndpointCheck(
        loop,
        agent,
        markers,
        new NewestObjects(node, agent, audit, name -> endpointOf(name) == position),
        new LatestSeal(node, agent, blobs, seals, position),
        endpoint,
        position);
  }

  private Sealer sealerOn(int endpoint) {
    Seals seals = endpoints.get(endpoint).seal().seals();
    return new Sealer(loop, seals, new SealHost(endpoint), loop.random().nextLong(), leaseNanos);
  }

  private int endpointOf(String name) {
    return Endpoint.indexOf(name, endpoints.size());
  }

  private void check(Steward steward) {
    long startNanos = loop.nowNanos();
    checking = true;
    boolean witnessed = everProven || agent.newestOfAll().complete();
    endpoints.forEach(endpoint -> endpoint.newest().review());
    List<CompletableFuture<Standing>> each = endpoints.stream().map(EndpointCheck::read).toList();
    CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> {
          Standing found = Standing.worstOf(each.stream().map(CompletableFuture::join).toList());
          if (found.kind() != Kind.UNKNOWN && found.kind() != Kind.MOSTLY_OURS) {
            allAnsweredAtNanos = loop.nowNanos();
          }
          Standing weighed = found.permitsWrites() && !witnessed ? UNWITNESSED : weigh(found);
          take(weighed, startNanos);
          return steward.act(weighed);
        })
        .whenCompleteAsync((_, _) -> checking = false, loop);
  }

  /** A marker that is ahead of this node's claim may only show that the node is behind. */
  private Standing weigh(Standing found) {
    if (found.kind() != Kind.IN_USE) {
      disputedClaim = null;
      return found;
    }
    if (!agent.image().claim().equals(disputedClaim)) {
      disputedClaim = agent.image().claim();
      disputedSinceNanos = loop.nowNanos();
    }
    boolean reported = standing.kind() == Kind.IN_USE;
    return reported || loop.nowNanos() - disputedSinceNanos >= DISPUTE_NANOS ? found : DISPUTED;
  }

  private void take(Standing found, long startNanos) {
    standing = found;
    long gapNanos = leaseNanos / CHECKS_A_LEASE / (found.isProvisional() ? 10 : 1);
    nextCheckNanos = startNanos + loop.random().nextLong(gapNanos / 2, gapNanos);
    // A hand-over rewrites every marker, so any one shows it. Only all show that the list is right.
    if (found.permitsWrites() || (everProven && found.kind() == Kind.MOSTLY_OURS)) {
      everProven = true;
      usableSinceNanos = isUnusable(loop.nowNanos()) ? loop.nowNanos() : usableSinceNanos;
      provenAtNanos = startNanos;
      leaseEndNanos = startNanos + leaseNanos;
    } else if (!found.equals(DISPUTED)) {
      // A store that has not answered may come back with other contents.
      leaseEndNanos = startNanos;
      // A node whose bucket goes wrong beneath it stays up: its caches may be the last copy.
      if (found.kind() == Kind.HANDED_OVER || (found.kind() == Kind.WRONG && !everProven)) {
        // Not from within the future, which would swallow what ends the process.
        loop.execute(() -> stop.accept(found.reason()));
        return;
      }
    }
    String fault = fault().orElse("");
    if (!fault.isEmpty() && !fault.equals(logged)) {
      LOG.error("Flushes, merges and deletes are suspended: {}", fault);
    }
    logged = fault;
  }

  private final class SealHost implements Sealer.Host {
    private final int endpoint;

    SealHost(int endpoint) {
      this.endpoint = endpoint;
    }

    @Override
    public void send(SealRequest request) {
      agent.askForSeal(request);
    }

    @Override
    public boolean permitsWrites() {
      return BucketWatch.this.permitsWrites();
    }

    @Override
    public CompletableFuture<?> confirm() {
      return BucketWatch.this.confirm(endpoint);
    }

    @Override
    public CompletableFuture<?> requireNewest() {
      return endpoints.get(endpoint).requireNewest();
    }

    @Override
    public void uploading(CompletableFuture<?> upload) {
      uploads.jobStarted();
      upload.whenCompleteAsync((_, failure) -> uploads.jobEnded(failure == null), loop);
    }
  }
}
