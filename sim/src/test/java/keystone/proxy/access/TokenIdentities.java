package keystone.proxy.access;

import static java.util.Objects.requireNonNull;

import java.util.Set;
import keystone.model.access.IdentityProvider;

/** Identities as a verified token gives them, for simulated clusters, which reach no provider. */
public final class TokenIdentities {
  private TokenIdentities() {}

  public static Identity of(IdentityProvider provider, long expiresMillis) {
    return new Identity(
        provider.name() + "/ana",
        requireNonNull(provider.teamOf(Set.of())),
        new Identity.Token(TokenSource.of(provider), Set.of(), Set.of(), expiresMillis));
  }
}
