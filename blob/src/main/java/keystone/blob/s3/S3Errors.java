package keystone.blob.s3;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.BlobException.Kind;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.exception.AwsServiceException;

/**
 * Translates one endpoint's refusals into {@link BlobException}s, for both clients. Where a refusal
 * says how to succeed, by another address or by new keys, it arranges that for the next attempt.
 */
record S3Errors(Route route, Credentials credentials) {
  /** Both clients then sign by the store's clock. */
  static final String SKEWED = "RequestTimeTooSkewed";

  private static final Set<String> EXPIRED = Set.of("ExpiredToken", "TokenRefreshRequired");

  /** S3 passes on a key service's throttling with the status 400. */
  private static final Set<String> THROTTLING =
      Set.of("ThrottlingException", "KMS.ThrottlingException");

  private static final Set<String> PASSING =
      Set.of(
          "RequestTimeout",
          SKEWED,
          "BadDigest",
          "XAmzContentSHA256Mismatch",
          "IncompleteBody",
          "OperationAborted",
          "ConditionalRequestConflict");

  /**
   * S3 may begin a long answer with 200, and then fail. These are the failures that would recur.
   */
  private static final Set<String> FINAL_AFTER_200 =
      Set.of("AccessDenied", "EntityTooSmall", "InvalidPart", "InvalidPartOrder", "NoSuchBucket");

  /** Translates the failure of a request that the SDK sent. The name is empty for a listing. */
  <T> CompletableFuture<T> translated(String name, CompletableFuture<T> request) {
    return request.exceptionallyCompose(
        failure -> CompletableFuture.failedFuture(translate(name, failure)));
  }

  BlobException ofStatus(String name, int status, String code, @Nullable String location) {
    if (EXPIRED.contains(code)) {
      credentials.expire();
    }
    boolean passing = status >= 500 || PASSING.contains(code) || EXPIRED.contains(code);
    Kind kind =
        switch (status) {
          case 200 -> FINAL_AFTER_200.contains(code) ? Kind.REJECTED : Kind.UNAVAILABLE;
          case 307 ->
              location == null || route.redirect(name, location) ? Kind.UNAVAILABLE : Kind.REJECTED;
          case 400 ->
              THROTTLING.contains(code)
                  ? Kind.THROTTLED
                  : passing ? Kind.UNAVAILABLE : Kind.REJECTED;
          case 404 -> ofNotFound(code);
          case 408 -> Kind.TIMED_OUT;
          case 416 -> Kind.TRUNCATED;
          case 429, 503 -> Kind.THROTTLED;
          default -> passing ? Kind.UNAVAILABLE : Kind.REJECTED;
        };
    String object = name.isEmpty() ? "" : " for " + name;
    String pointer = location == null ? "" : ", pointing to " + location;
    return new BlobException(
        kind, "the blob store answered " + status + " " + code + object + pointer);
  }

  private static Kind ofNotFound(String code) {
    return switch (code) {
      case "NoSuchKey" -> Kind.MISSING;
      case "NoSuchUpload" -> Kind.UNAVAILABLE;
      default -> Kind.REJECTED;
    };
  }

  private BlobException translate(String name, Throwable failure) {
    if (BlobException.unwrap(failure) instanceof AwsServiceException refusal) {
      AwsErrorDetails details = refusal.awsErrorDetails();
      return ofStatus(
          name,
          refusal.statusCode(),
          String.valueOf(details.errorCode()),
          details.sdkHttpResponse().firstMatchingHeader("Location").orElse(null));
    }
    return BlobException.of(failure);
  }
}
