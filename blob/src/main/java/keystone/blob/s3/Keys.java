package keystone.blob.s3;

import org.jspecify.annotations.Nullable;

/**
 * What signs a request.
 *
 * @param sessionToken null unless the keys are temporary
 * @param expiresEpochMillis {@link #NEVER} if that is not known
 */
public record Keys(
    String accessKey, String secretKey, @Nullable String sessionToken, long expiresEpochMillis) {
  public static final long NEVER = Long.MAX_VALUE;

  public Keys(String accessKey, String secretKey) {
    this(accessKey, secretKey, null, NEVER);
  }

  /** Leaves the secrets out. */
  @Override
  public String toString() {
    return accessKey;
  }
}
