package keystone.proxy.access;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.jwt.proc.ExpiredJWTException;
import com.nimbusds.jwt.proc.JWTProcessor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.text.ParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.access.AccessPolicy;
import keystone.model.access.IdentityProvider;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies OpenID Connect tokens. Thread-safe. It may wait for a provider's keys, so it must not
 * run on a loop.
 */
final class BearerTokens {
  private static final Logger LOG = LoggerFactory.getLogger(BearerTokens.class);

  /**
   * The longest wait for a provider, and the time in which it is asked for its keys at most twice.
   */
  private static final int FETCH_MILLIS = 2_000;

  private static final double MAX_SECONDS = 9e15;
  private static final int MAX_DOCUMENT_BYTES = 1 << 20;
  private static final ResourceRetriever HTTP =
      new DefaultResourceRetriever(FETCH_MILLIS, FETCH_MILLIS, MAX_DOCUMENT_BYTES);

  /** Each holds its provider's keys. */
  private final Map<TokenSource, JWTProcessor<SecurityContext>> verifiers =
      new ConcurrentHashMap<>();

  Identity identify(String token, AccessPolicy policy) {
    List<TokenSource> sources = policy.providers().stream().map(TokenSource::of).toList();
    verifiers.keySet().retainAll(sources);
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      JWTClaimsSet claimed = jwt.getJWTClaimsSet();
      requireTimesFit(jwt.getPayload().toJSONObject());
      IdentityProvider provider =
          policy.providers().stream()
              .filter(each ->
                  each.issuer().equals(claimed.getIssuer())
                      && claimed.getAudience().contains(each.audience()))
              .findFirst()
              .orElseThrow(() -> refusal("no identity provider has its issuer and audience"));
      return identityOf(
          verifiers
              .computeIfAbsent(TokenSource.of(provider), BearerTokens::verifier)
              .process(jwt, null),
          provider);
    } catch (ExpiredJWTException _) {
      throw Identity.tokenExpired();
    } catch (KeySourceException e) {
      if (e.getCause() != null) {
        LOG.warn("An identity provider's keys could not be fetched: {}", e.getMessage());
      }
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE,
          "The token's key could not be fetched from its provider; retry",
          e);
    } catch (ParseException _) {
      throw refusal("it is not a signed JWT");
    } catch (BadJOSEException | JOSEException _) {
      throw refusal("its signature or type is wrong, or it is not valid yet");
    }
  }

  /** The library turns seconds into milliseconds, and lets them overflow. */
  private static void requireTimesFit(Map<String, Object> claims) {
    for (String name : List.of("exp", "nbf")) {
      if (claims.get(name) instanceof Number seconds
          && Math.abs(seconds.doubleValue()) > MAX_SECONDS) {
        throw refusal("its claim " + name + " is out of range");
      }
    }
  }

  private static Identity identityOf(JWTClaimsSet claims, IdentityProvider provider) {
    if (!(claim(claims, provider.userClaim()) instanceof String name)
        || name.isEmpty()
        || !Strings.isWellFormed(name)
        || name.length() > Settings.MAX_CHARS) {
      throw refusal("it has no name in the claim " + provider.userClaim());
    }
    if (claims.getExpirationTime() == null) {
      throw refusal("it has no expiry");
    }
    Set<String> teams = values(claim(claims, provider.teamClaim()));
    String team = provider.teamOf(teams);
    if (team == null) {
      throw refusal("its claim " + provider.teamClaim() + " gives no team");
    }
    return new Identity(
        provider.name() + "/" + name,
        team,
        new Identity.Token(
            TokenSource.of(provider),
            values(claim(claims, provider.rolesClaim())),
            teams,
            claims.getExpirationTime().toInstant().toEpochMilli()));
  }

  /** A name that no claim has is a path, as in {@code realm_access.roles}. */
  private static @Nullable Object claim(JWTClaimsSet claims, String name) {
    Object found = claims.getClaims();
    for (String step :
        claims.getClaim(name) != null ? new String[] {name} : name.split("\\.", -1)) {
      found = found instanceof Map<?, ?> map ? map.get(step) : null;
    }
    return found;
  }

  private static Set<String> values(@Nullable Object claim) {
    return (claim instanceof List<?> list ? list.stream() : Stream.ofNullable(claim))
        .filter(String.class::isInstance)
        .map(String::valueOf)
        .collect(Collectors.toUnmodifiableSet());
  }

  private static JWTProcessor<SecurityContext> verifier(TokenSource source) {
    Set<JWSAlgorithm> asymmetric = new HashSet<>(JWSAlgorithm.Family.RSA);
    asymmetric.addAll(JWSAlgorithm.Family.EC);
    DefaultJWTProcessor<SecurityContext> verifier = new DefaultJWTProcessor<>();
    verifier.setJWSKeySelector(new JWSVerificationKeySelector<>(asymmetric, keysOf(source)));
    verifier.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
    verifier.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            source.audience(),
            new JWTClaimsSet.Builder().issuer(source.issuer()).build(),
            Set.of()));
    return verifier;
  }

  /** The keys are kept for five minutes, and fetched again for a token that names another. */
  private static JWKSource<SecurityContext> keysOf(TokenSource source) {
    String discovery = source.issuer().replaceAll("/$", "") + "/.well-known/openid-configuration";
    try {
      return JWKSourceBuilder.create(
              URI.create(Objects.requireNonNullElse(source.jwksUri(), discovery)).toURL(),
              source.jwksUri() == null ? BearerTokens::discoverKeys : HTTP)
          .refreshAheadCache(false)
          .rateLimited(FETCH_MILLIS)
          .build();
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Resource discoverKeys(URL discovery) throws IOException {
    try {
      Map<String, Object> document =
          JSONObjectUtils.parse(HTTP.retrieveResource(discovery).getContent());
      String keys = document == null ? null : JSONObjectUtils.getString(document, "jwks_uri");
      if (keys == null || !TokenSource.isSafe(keys)) {
        throw new IOException(discovery + " gives no jwks_uri with https");
      }
      return HTTP.retrieveResource(URI.create(keys).toURL());
    } catch (ParseException e) {
      throw new IOException(discovery + " is not JSON", e);
    }
  }

  private static KeystoneException refusal(String reason) {
    return new KeystoneException(ErrorCode.UNAUTHORIZED, "The token is refused: " + reason);
  }
}
