package keystone.proxy.access;

import static java.util.Objects.requireNonNull;

import java.util.Set;
import keystone.model.access.IdentityProvider;

/** Identities as a verified token gives them, for simulated clusters, which reach no provider. */
public final class TokenIdentities {
  private TokenIdentities() {}

  public static Identity of(IdentityProvider provider, long expiresMillis) {
    return of(provider, Set.of(), Set.of(), expiresMillis);
  }

  public static Identity of(
      IdentityProvider provider, Set<String> roles, Set<String> teams, long expiresMillis) {
    return new Identity(
        provider.name() + "/ana",
        requireNonNull(provider.teamOf(teams)),
        new Identity.Token(TokenSource.of(provider), roles, teams, expiresMillis));
  }
}
