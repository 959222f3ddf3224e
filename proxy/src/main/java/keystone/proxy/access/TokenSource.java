package keystone.proxy.access;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import keystone.model.access.IdentityProvider;
import org.jspecify.annotations.Nullable;

/**
 * The settings of an identity provider that decide which tokens are valid, and what is read from
 * them.
 */
record TokenSource(
    String provider,
    String issuer,
    String audience,
    @Nullable String jwksUri,
    String userClaim,
    String rolesClaim,
    String teamClaim) {
  static TokenSource of(IdentityProvider all) {
    return new TokenSource(
        all.name(),
        all.issuer(),
        all.audience(),
        all.jwksUri(),
        all.userClaim(),
        all.rolesClaim(),
        all.teamClaim());
  }

  /** Whether keys that come from this URL cannot have been changed on the way. */
  static boolean isSafe(String url) {
    try {
      URI uri = new URI(url);
      return uri.getHost() != null
          && ("https".equals(uri.getScheme())
              || ("http".equals(uri.getScheme())
                  && List.of("localhost", "127.0.0.1", "[::1]").contains(uri.getHost())));
    } catch (URISyntaxException _) {
      return false;
    }
  }
}
