package keystone.blob.lease;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.blob.BlobException;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.wire.directory.OwnerRecord;

/** Reads and writes one cluster's markers and votes, on every endpoint. Any thread may call. */
public final class Markers {
  /** Under half of a node's lease. */
  static final Urgency PROMPT = new Urgency(Priority.DURABILITY, 4000);

  private static final Pattern RECORD_NAME =
      Pattern.compile(".*/claim-\\d+-(?:tenure-)?(\\d{1,9})(?:-(\\d{1,18}))?");

  private final List<Endpoint> endpoints;
  private final long clusterId;
  private final String folder;
  private final Urgency urgency;

  public Markers(BlobStore blobs, long clusterId) {
    this(blobs.endpoints(), clusterId, PROMPT);
  }

  Markers(List<Endpoint> endpoints, long clusterId, Urgency urgency) {
    this.endpoints = endpoints;
    this.clusterId = clusterId;
    this.folder = folderOf(clusterId);
    this.urgency = urgency;
  }

  public int endpointCount() {
    return endpoints.size();
  }

  public Endpoint endpoint(int position) {
    return endpoints.get(position);
  }

  long clusterId() {
    return clusterId;
  }

  /** Each endpoint's marker, unless it is missing or damaged. */
  public CompletableFuture<List<Optional<Marker>>> read() {
    return onEach(position -> read(position));
  }

  /**
   * The latest owner epoch that has left a takeover record or a renewal record on any endpoint. A
   * marker that is lost, or that a late write has set back, does not show it.
   */
  public CompletableFuture<Integer> latestOwnerEpoch() {
    return records()
        .thenApply(
            names -> names.mapToInt(name -> Integer.parseInt(name.group(1))).max().orElse(0));
  }

  /** Whether any renewal record of that owner epoch, or of a later one, has a higher serial. */
  public CompletableFuture<Boolean> hasRenewalBeyond(OwnerRecord ownerRecord) {
    return records()
        .thenApply(names ->
            names.anyMatch(name ->
                Integer.parseInt(name.group(1)) >= ownerRecord.ownerEpoch()
                    && name.group(2) != null
                    && Long.parseLong(name.group(2)) > ownerRecord.serial()));
  }

  private CompletableFuture<Stream<Matcher>> records() {
    return onEach(position -> store(position).list(markerName(position) + "-"))
        .thenApply(listings ->
            listings.stream()
                .flatMap(List::stream)
                .map(object -> RECORD_NAME.matcher(object.name()))
                .filter(Matcher::matches));
  }

  /**
   * What the endpoints' markers show.
   *
   * @param isWhole whether each has its own
   * @param swapped those that have only another endpoint's
   */
  public record Recognition(boolean isWhole, List<Endpoint> swapped) {}

  /** Has connections recognize each endpoint that has its marker, without a lease (B10). */
  public CompletableFuture<Recognition> recognizeEndpoints() {
    return onEach(at -> store(at).list(folder + "claim-")).thenApply(this::recognize);
  }

  private Recognition recognize(List<List<BlobInfo>> listings) {
    boolean isWhole = true;
    List<Endpoint> swapped = new ArrayList<>();
    for (int position = 0; position < listings.size(); position++) {
      List<String> names = listings.get(position).stream().map(BlobInfo::name).toList();
      if (names.contains(markerName(position))) {
        store(position).recognizeBy(markerName(position), true);
        continue;
      }
      isWhole = false;
      if (IntStream.range(0, endpoints.size())
          .mapToObj(this::markerName)
          .anyMatch(names::contains)) {
        swapped.add(endpoints.get(position));
      }
    }
    return new Recognition(isWhole, swapped);
  }

  /** Compares every marker with an owner record. The future does not fail. */
  public CompletableFuture<Standing> judge(OwnerRecord ownerRecord) {
    return onEach(at -> compare(at, () -> ownerRecord, true).exceptionally(Standing::ofFailure))
        .thenApply(Standing::worstOf);
  }

  /**
   * The same for one endpoint, but the future fails if that does not answer.
   *
   * @param ownerRecord gives the latest. It is called now, and again when the reads complete
   * @param takeoverToo whether to look for the next owner epoch's takeover record
   */
  CompletableFuture<Standing> compare(
      int position, Supplier<OwnerRecord> ownerRecord, boolean takeoverToo) {
    OwnerRecord before = ownerRecord.get();
    return read(position)
        .thenCompose(marker ->
            takeoverToo
                ? read(position, takeoverName(position, before.ownerEpoch() + 1))
                    .thenApply(takeover -> laterOf(marker, takeover))
                : CompletableFuture.completedFuture(marker))
        .thenCompose(marker -> {
          Standing found =
              Standing.of(
                  endpoints.get(position),
                  endpoints.size(),
                  marker.orElse(null),
                  before,
                  ownerRecord.get());
          return found.kind() == Standing.Kind.OUTDATED
              ? hasRenewalRecord(position, before).thenApply(has -> has ? Standing.SET_BACK : found)
              : CompletableFuture.completedFuture(found);
        });
  }

  /**
   * A paused lease renewer's write may land on top of later ones, and the bucket then looks like an
   * old copy. So a <em>renewal record</em> goes first: an object named by the serial, which no late
   * write undoes. After a hand-over, so does the <em>takeover record</em>: a marker named by the
   * owner epoch, which the copy that had the bucket before looks for.
   */
  public CompletableFuture<?> write(OwnerRecord ownerRecord) {
    return onEach(position -> {
      Marker marker = new Marker(endpoints.get(position).bucket(), endpoints.size(), ownerRecord);
      BlobStore store = store(position);
      CompletableFuture<?> takeover =
          ownerRecord.ownerEpoch() == 0
              ? CompletableFuture.completedFuture(true)
              : store.put(
                  takeoverName(position, ownerRecord.ownerEpoch()),
                  marker.encode(),
                  Priority.DURABILITY);
      return takeover
          .thenCompose(_ ->
              store.put(
                  renewalName(position, ownerRecord, 0),
                  ByteBuffer.allocate(1),
                  Priority.DURABILITY))
          .thenCompose(_ -> store.put(markerName(position), marker.encode(), Priority.DURABILITY))
          .thenCompose(
              _ -> store.delete(renewalName(position, ownerRecord, 2)).handle((_, _) -> true));
    });
  }

  private static Optional<Marker> laterOf(Optional<Marker> marker, Optional<Marker> takeover) {
    int ownerEpoch = marker.map(found -> found.ownerRecord().ownerEpoch()).orElse(0);
    return takeover.filter(found -> found.ownerRecord().ownerEpoch() > ownerEpoch).or(() -> marker);
  }

  private String takeoverName(int position, int ownerEpoch) {
    return markerName(position) + "-tenure-" + ownerEpoch;
  }

  private CompletableFuture<Boolean> hasRenewalRecord(int position, OwnerRecord ownerRecord) {
    return get(position, renewalName(position, ownerRecord, 0), 1)
        .thenCombine(
            get(position, renewalName(position, ownerRecord, 1), 1),
            (current, previous) -> current.isPresent() || previous.isPresent());
  }

  private String renewalName(int position, OwnerRecord ownerRecord, int renewalsAgo) {
    return markerName(position)
        + "-"
        + ownerRecord.ownerEpoch()
        + "-"
        + (ownerRecord.serial() - renewalsAgo);
  }

  /**
   * Shows other processes that this one was given this bucket, on these endpoints in this order.
   */
  public CompletableFuture<?> vote(long process) {
    return onEach(position ->
        store(position)
            .put(voteName(process, position), ByteBuffer.allocate(1), Priority.DURABILITY));
  }

  public CompletableFuture<Boolean> hasVote(long process) {
    return onEach(position -> get(position, voteName(process, position), 1))
        .thenApply(found -> found.stream().allMatch(Optional::isPresent));
  }

  public CompletableFuture<?> deleteVote(long process) {
    return onEach(position -> store(position).delete(voteName(process, position)));
  }

  /** The name of an object by which a node tries whether it can upload. Nobody reads it. */
  public static String trialName(long clusterId, int node, int number) {
    return folderOf(clusterId) + "claim-trial-" + node + "-" + number;
  }

  /** Whether a cluster has run on a bucket, or a restore in place has taken its folders there. */
  public static CompletableFuture<Boolean> isClaimed(BlobStore bucket, long clusterId) {
    return bucket.list(folderOf(clusterId) + "claim").thenApply(found -> !found.isEmpty());
  }

  /** Whether a cluster has uploaded to a bucket as its own, which leaves an upload barrier (B8). */
  public static CompletableFuture<Boolean> hasRunOn(BlobStore bucket, long clusterId) {
    return bucket
        .list(folderOf(clusterId) + "claim")
        .thenApply(found -> found.stream().anyMatch(object -> Barriers.isBarrier(object.name())));
  }

  /**
   * The name of an object that claims the folders of a cluster which has never run on the bucket.
   */
  public static String heirsClaim(long clusterId) {
    return folderOf(clusterId) + "claim-of-heir";
  }

  static String folderOf(long clusterId) {
    return "%016x/".formatted(clusterId);
  }

  /**
   * Whether a name is a marker's, a renewal record's, a takeover record's, an upload barrier's, a
   * trial's or a vote's, and so not that of any data.
   */
  public static boolean isMarkerOrVote(String name) {
    return name.matches("[0-9a-f]{16}/(claim|vote)-[^/]*");
  }

  private CompletableFuture<Optional<Marker>> read(int position) {
    return read(position, markerName(position));
  }

  private CompletableFuture<Optional<Marker>> read(int position, String name) {
    return get(position, name, Marker.SIZE_BYTES).thenApply(object -> object.map(Marker::decode));
  }

  private String markerName(int position) {
    return markerName(clusterId, position);
  }

  static String markerName(long clusterId, int position) {
    return folderOf(clusterId) + "claim-" + position;
  }

  private String voteName(long process, int position) {
    return folder + "vote-%016x-%d-of-%d".formatted(process, position, endpoints.size());
  }

  private BlobStore store(int position) {
    return endpoints.get(position).store();
  }

  private CompletableFuture<Optional<byte[]>> get(int position, String name, int length) {
    return found(store(position).get(name, 0, length, urgency));
  }

  /** What a read gives, or nothing if the store says that the bytes are not there. */
  public static CompletableFuture<Optional<byte[]>> found(CompletableFuture<byte[]> read) {
    return read.handle((bytes, failure) -> {
      if (failure != null && !BlobException.of(failure).isLoss()) {
        throw BlobException.of(failure);
      }
      return Optional.ofNullable(bytes);
    });
  }

  private <T> CompletableFuture<List<T>> onEach(IntFunction<CompletableFuture<T>> request) {
    List<CompletableFuture<T>> all =
        IntStream.range(0, endpoints.size()).mapToObj(request).toList();
    return CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> all.stream().map(CompletableFuture::join).toList());
  }
}
