package keystone.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Where one endpoint's requests go: to the bucket as the flags name it, or for a while to where a
 * temporary redirect has pointed. S3 sends those while a new bucket's name spreads. Any thread.
 */
final class Route {
  static final long DETOUR_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Detour(URI bucket, long sinceNanos) {}

  private final URI home;
  private volatile @Nullable Detour detour;

  Route(URI endpoint, String bucket, S3Dialect.Addressing addressing) {
    home =
        switch (addressing) {
          case PATH -> URI.create(asFolder(endpoint) + encode(bucket) + "/");
          case HOST -> byHost(endpoint, bucket);
        };
  }

  static URI byHost(URI endpoint, String bucket) {
    return URI.create(asFolder(endpoint).replaceFirst("://", "://" + bucket + "."));
  }

  private static String asFolder(URI endpoint) {
    return endpoint.toString().replaceAll("/$", "") + "/";
  }

  static String encode(String name) {
    return URLEncoder.encode(name, UTF_8).replace("%2F", "/");
  }

  URI home() {
    return home;
  }

  /** The URL that an object's name is appended to. */
  URI bucket() {
    Detour latest = detour;
    return latest != null && System.nanoTime() - latest.sinceNanos < DETOUR_NANOS
        ? latest.bucket
        : home;
  }

  /** What {@link #bucket} was when a request's URL was made from it. */
  URI bucketOf(URI request) {
    Detour latest = detour;
    return latest != null && isSameServer(latest.bucket, request) ? latest.bucket : home;
  }

  private static boolean isSameServer(URI one, URI other) {
    return one.getHost().equals(other.getHost()) && portOf(one) == portOf(other);
  }

  static int portOf(URI url) {
    return url.getPort() < 0 ? usualPortOf(url) : url.getPort();
  }

  static int usualPortOf(URI url) {
    return S3Settings.asHttp(url).getScheme().equals("https") ? 443 : 80;
  }

  /**
   * Follows the redirect of a request for an object, or with an empty name for the bucket.
   *
   * @return false if it leads to another object, or would take the request out of its TLS
   */
  boolean redirect(String name, String location) {
    URI target;
    try {
      target = bucket().resolve(new URI(location));
    } catch (URISyntaxException e) {
      return false;
    }
    String path = Objects.requireNonNullElse(target.getRawPath(), "");
    path += name.isEmpty() && !path.endsWith("/") ? "/" : "";
    boolean safe =
        "https".equals(target.getScheme())
            ? !isOwn()
            : home.getScheme().equals("http") && "http".equals(target.getScheme());
    if (!safe || target.getHost() == null || !path.endsWith("/" + encode(name))) {
      return false;
    }
    String bucketPath = path.substring(0, path.length() - encode(name).length());
    detour =
        new Detour(
            URI.create(target.getScheme() + "://" + target.getRawAuthority() + bucketPath),
            System.nanoTime());
    return true;
  }

  private boolean isOwn() {
    return home.getScheme().equals(S3Settings.OWN_SCHEME);
  }
}
