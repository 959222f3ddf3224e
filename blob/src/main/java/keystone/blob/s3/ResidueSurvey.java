package keystone.blob.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.wire.storage.BucketResidue;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.ObjectLockEnabled;
import software.amazon.awssdk.services.s3.model.ReplicationRuleStatus;

/** Asks a store in which ways it keeps what has been deleted (X5). */
final class ResidueSurvey {
  /** The errors by which a store says that a feature is off. */
  private static final Set<String> NOT_CONFIGURED =
      Set.of("ObjectLockConfigurationNotFoundError", "ReplicationConfigurationNotFoundError");

  private static final int NOT_IMPLEMENTED = 501;

  /** Google's store tells this only through its JSON API, which takes no S3 credentials. */
  private static final Finding SOFT_DELETE =
      new Finding(
          false,
          "S3's API does not tell whether a store has soft delete. Google Cloud Storage has it by default, and keeps deleted objects for 7 days");

  private static final Optional<Finding> VERSIONED =
      kept(
          "the bucket has versioning, so deleted objects stay as old versions until you or a lifecycle rule remove those");

  /** No object has this name. */
  private static final String PROBE = "history/versioning-probe";

  private record Finding(boolean isCertain, String text) {}

  private final SdkCaller sdk;
  private final String bucket;
  private final Predicate<String> isData;

  private ResidueSurvey(SdkCaller sdk, String bucket, Predicate<String> isData) {
    this.sdk = sdk;
    this.bucket = bucket;
    this.isData = isData;
  }

  /** Asks every endpoint. The future does not fail: a question without an answer is a finding. */
  static CompletableFuture<BucketResidue> of(
      S3Settings settings, IntFunction<SdkCaller> sdks, Predicate<String> isData) {
    List<URI> endpoints = settings.endpoints();
    return all(IntStream.range(0, endpoints.size())
            .mapToObj(at ->
                new ResidueSurvey(sdks.apply(at), settings.bucket(), isData).ask(endpoints.get(at)))
            .toList())
        .thenApply(byEndpoint -> summarize(endpoints, byEndpoint));
  }

  private static BucketResidue summarize(List<URI> endpoints, List<List<Finding>> byEndpoint) {
    Map<Finding, List<String>> places = new LinkedHashMap<>();
    for (int at = 0; at < endpoints.size(); at++) {
      for (Finding finding : byEndpoint.get(at)) {
        places.computeIfAbsent(finding, _ -> new ArrayList<>()).add(endpoints.get(at).toString());
      }
    }
    List<String> kept = new ArrayList<>();
    List<String> unknown = new ArrayList<>();
    places.forEach((finding, where) ->
        (finding.isCertain ? kept : unknown)
            .add("At " + String.join(", ", where) + ": " + finding.text + "."));
    return new BucketResidue(kept, unknown);
  }

  private CompletableFuture<List<Finding>> ask(URI endpoint) {
    boolean isOwnService = endpoint.getScheme().equals(S3Settings.OWN_SCHEME);
    return all(List.of(
            orUntold(
                "versioning",
                "s3:GetBucketVersioning",
                versioning().exceptionallyCompose(this::versioningByDeleting)),
            orUntold("object lock", "s3:GetBucketObjectLockConfiguration", objectLock()),
            orUntold("replication", "s3:GetReplicationConfiguration", replication()),
            orUntold(
                "unfinished multipart uploads",
                "s3:ListBucketMultipartUploads",
                unfinishedUploads(null, null, new ArrayList<>())),
            completedFuture(Optional.of(SOFT_DELETE).filter(_ -> !isOwnService))))
        .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<Finding>> versioning() {
    return call(s3 -> s3.getBucketVersioning(get -> get.bucket(bucket)))
        .thenCompose(answer -> {
          BucketVersioningStatus status = answer.map(found -> found.status()).orElse(null);
          if (status == BucketVersioningStatus.ENABLED) {
            return completedFuture(VERSIONED);
          }
          return status == null
              ? completedFuture(Optional.empty())
              : orUntold(
                  "old versions from before its versioning was suspended",
                  "s3:ListBucketVersions",
                  oldVersions(null, null));
        });
  }

  /**
   * With versioning, a delete leaves a marker that has an id, and tells so to whoever may delete.
   */
  private CompletableFuture<Optional<Finding>> versioningByDeleting(Throwable refusal) {
    return sdk.call(PROBE, s3 -> s3.deleteObject(delete -> delete.bucket(bucket).key(PROBE)))
        .handle((answer, failure) -> {
          if (failure != null
              || !Boolean.TRUE.equals(answer.deleteMarker())
              || String.valueOf(answer.versionId()).equals("null")) {
            throw BlobException.of(refusal);
          }
          return VERSIONED;
        });
  }

  private CompletableFuture<Optional<Finding>> oldVersions(
      @Nullable String afterKey, @Nullable String afterVersion) {
    return call(s3 ->
            s3.listObjectVersions(
                    list -> list.bucket(bucket).keyMarker(afterKey).versionIdMarker(afterVersion))
                .thenApply(page -> Pages.whole(page, page.isTruncated(), page.nextKeyMarker())))
        .thenApply(Optional::orElseThrow)
        .thenCompose(page -> {
          Optional<Finding> found =
              page.versions().stream()
                  .filter(version -> !version.isLatest() && isData.test(version.key()))
                  .findFirst()
                  .flatMap(old ->
                      kept(
                          "the bucket's versioning is suspended, but old versions remain, such as one of "
                              + old.key()));
          return found.isEmpty() && Boolean.TRUE.equals(page.isTruncated())
              ? oldVersions(page.nextKeyMarker(), page.nextVersionIdMarker())
              : completedFuture(found);
        });
  }

  private CompletableFuture<Optional<Finding>> objectLock() {
    return call(s3 -> s3.getObjectLockConfiguration(get -> get.bucket(bucket)))
        .thenApply(answer ->
            answer
                .map(found -> found.objectLockConfiguration())
                .filter(lock -> lock.objectLockEnabled() == ObjectLockEnabled.ENABLED)
                .flatMap(_ ->
                    kept(
                        "the bucket has object lock, so a locked version cannot be removed before its retention or legal hold ends")));
  }

  private CompletableFuture<Optional<Finding>> replication() {
    return call(s3 -> s3.getBucketReplication(get -> get.bucket(bucket)))
        .thenApply(answer ->
            answer
                .map(found -> found.replicationConfiguration())
                .filter(replication -> !replication.rules().isEmpty())
                .map(replication -> {
                  // A rule that is disabled now may have made copies before.
                  boolean isOn =
                      replication.rules().stream()
                          .anyMatch(rule -> rule.status() == ReplicationRuleStatus.ENABLED);
                  return new Finding(
                      isOn,
                      "the bucket has %s rule for replication, and deleting an object does not erase its replicas"
                          .formatted(isOn ? "a" : "a disabled"));
                }));
  }

  private CompletableFuture<Optional<Finding>> unfinishedUploads(
      @Nullable String afterKey, @Nullable String afterId, List<MultipartUpload> found) {
    return call(s3 ->
            s3.listMultipartUploads(
                    list -> list.bucket(bucket).keyMarker(afterKey).uploadIdMarker(afterId))
                .thenApply(page -> Pages.whole(page, page.isTruncated(), page.nextKeyMarker())))
        .thenApply(Optional::orElseThrow)
        .thenCompose(page -> {
          page.uploads().stream().filter(upload -> isData.test(upload.key())).forEach(found::add);
          if (Boolean.TRUE.equals(page.isTruncated())) {
            return unfinishedUploads(page.nextKeyMarker(), page.nextUploadIdMarker(), found);
          }
          return completedFuture(
              found.stream()
                  .min(Comparator.comparing(MultipartUpload::initiated))
                  .map(oldest ->
                      new Finding(
                          false,
                          "the bucket has unfinished multipart uploads (%d), the oldest of %s since %s. One that was interrupted keeps its parts until it is aborted"
                              .formatted(found.size(), oldest.key(), oldest.initiated()))));
        });
  }

  /** The answer, or nothing if the store says that the feature is not configured. */
  private <T> CompletableFuture<Optional<T>> call(
      Function<S3AsyncClient, CompletableFuture<T>> request) {
    return sdk.call(
        "", s3 -> request.apply(s3).thenApply(Optional::of).exceptionallyCompose(this::unlessOff));
  }

  private <T> CompletableFuture<Optional<T>> unlessOff(Throwable failure) {
    if (BlobException.unwrap(failure) instanceof AwsServiceException refusal) {
      if (NOT_CONFIGURED.contains(String.valueOf(refusal.awsErrorDetails().errorCode()))) {
        return completedFuture(Optional.empty());
      }
      if (refusal.statusCode() == NOT_IMPLEMENTED) {
        throw new BlobException(BlobException.Kind.REJECTED, "it does not implement the request");
      }
    }
    return CompletableFuture.failedFuture(failure);
  }

  private static CompletableFuture<Optional<Finding>> orUntold(
      String feature, String permission, CompletableFuture<Optional<Finding>> answer) {
    return answer.exceptionally(failure ->
        Optional.of(
            new Finding(
                false,
                "the store did not tell whether the bucket has %s (%s): %s"
                    .formatted(feature, permission, BlobException.of(failure).getMessage()))));
  }

  private static Optional<Finding> kept(String text) {
    return Optional.of(new Finding(true, text));
  }

  private static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> each) {
    return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
  }
}
