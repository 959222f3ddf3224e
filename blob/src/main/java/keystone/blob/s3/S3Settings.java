package keystone.blob.s3;

import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import keystone.wire.netty.Security;
import org.jspecify.annotations.Nullable;

/**
 * Where the objects are, and how requests for them are signed.
 *
 * @param endpoints one or several servers. Objects are spread over them by name, so every process
 *     must be given the same ones in the same order for the life of the cluster
 */
public record S3Settings(
    List<URI> endpoints, String bucket, String region, Credentials credentials, S3Dialect dialect) {
  /** Keystone's own blob service: mutual TLS in a process that has certificates, and else HTTP. */
  public static final String OWN_SCHEME = "keystone";

  public static final String LOCAL_BUCKET = "keystone";
  public static final String LOCAL_REGION = "us-east-1";

  /** Both halves of the credentials that are sent when none are given. */
  public static final String LOCAL_CREDENTIAL = "keystone";

  public S3Settings {
    endpoints = List.copyOf(endpoints);
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("at least one blob endpoint is needed");
    }
    for (URI endpoint : endpoints) {
      boolean web =
          Stream.of("http", "https", OWN_SCHEME)
              .anyMatch(scheme -> scheme.equals(endpoint.getScheme()));
      if (!web || endpoint.getHost() == null) {
        throw new IllegalArgumentException(
            "a blob endpoint looks like http://host:port, unlike " + endpoint);
      }
      if (dialect.addressing() == S3Dialect.Addressing.HOST
          && (!bucket.matches("[a-z0-9][a-z0-9.-]*")
              || Route.byHost(endpoint, bucket).getHost() == null)) {
        throw new IllegalArgumentException(
            "'%s.%s' is no host name, so the bucket must be addressed by path"
                .formatted(bucket, endpoint.getHost()));
      }
    }
  }

  /** Settings for Keystone's own blob service. */
  public static S3Settings local(List<URI> endpoints) {
    return new S3Settings(
        endpoints,
        LOCAL_BUCKET,
        LOCAL_REGION,
        Credentials.fixed(LOCAL_CREDENTIAL, LOCAL_CREDENTIAL),
        S3Dialect.USUAL);
  }

  /** Settings that differ only in what is given. */
  public S3Settings elsewhere(
      @Nullable List<URI> otherEndpoints,
      @Nullable String otherBucket,
      @Nullable String otherRegion,
      @Nullable String otherKmsKey) {
    return new S3Settings(
        Objects.requireNonNullElse(otherEndpoints, endpoints),
        Objects.requireNonNullElse(otherBucket, bucket),
        Objects.requireNonNullElse(otherRegion, region),
        credentials,
        otherKmsKey == null
            ? dialect
            : new S3Dialect(
                dialect.addressing(), dialect.checksum(), dialect.encryption(), otherKmsKey));
  }

  S3Settings onlyAt(URI endpoint) {
    return elsewhere(List.of(endpoint), null, null, null);
  }

  /** Whether an endpoint takes the cluster's certificates, and shows one in return. */
  static boolean isMember(URI endpoint) {
    return endpoint.getScheme().equals(OWN_SCHEME) && Security.isOn();
  }

  /** The endpoint as an HTTP client knows it. */
  public static URI asHttp(URI endpoint) {
    return endpoint.getScheme().equals(OWN_SCHEME)
        ? URI.create((Security.isOn() ? "https:" : "http:") + endpoint.getRawSchemeSpecificPart())
        : endpoint;
  }

  /** Leaves the credentials out, so that settings can be logged. */
  @Override
  public String toString() {
    return "bucket " + bucket + " in " + region + " at " + endpoints;
  }
}
