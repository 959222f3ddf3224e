package keystone.monitor.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;
import java.util.function.Function;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.access.Origins;
import keystone.proxy.transaction.Database;
import keystone.proxy.transaction.TransactionOptions;
import org.jspecify.annotations.Nullable;

/**
 * Decides who is asking.
 *
 * <p>There is no cookie, and no challenge that would make a browser remember a password: the page's
 * own script sends it with each request, so another site has nothing to borrow. A cluster without
 * users asks for none, and there the checks of origin are the whole defence.
 *
 * @param exposed whether visitors must sign in even before there is a user
 */
public record Visitors(Origins origins, boolean exposed) {
  private static final String BASIC = "Basic ";
  private static final String BEARER = "Bearer ";

  public static TransactionOptions.Client clientOf(Site.Request request) {
    return new TransactionOptions.Client(
        "http", request.clientHost(), request.headers().get(HttpHeaderNames.USER_AGENT, ""));
  }

  private void requireAdmittedOrigin(HttpHeaders headers) {
    if (!origins.admit(headers)) {
      throw new KeystoneException(
          ErrorCode.FORBIDDEN, "A page may ask only if the proxy's --allow-origin names its site");
    }
  }

  /** Blocks a fiber of the database's loop. */
  public Identity signIn(Site.Request request, Database database) {
    requireAdmittedOrigin(request.headers());
    return signIn(
        request.headers(),
        given -> database.signIn(given, request.clientHost(), request.abandoned()::isDone));
  }

  /** Signs in through what checks Bolt's credentials. */
  Identity signIn(HttpHeaders headers, Function<Map<String, @Nullable Object>, Identity> door) {
    Identity identity = door.apply(credentialsIn(headers.get(HttpHeaderNames.AUTHORIZATION)));
    if (exposed && identity.equals(Identity.ANONYMOUS)) {
      throw unauthorized();
    }
    return identity;
  }

  private static Map<String, @Nullable Object> credentialsIn(@Nullable String header) {
    if (header != null && header.startsWith(BEARER)) {
      return Map.of("scheme", "bearer", "credentials", header.substring(BEARER.length()));
    }
    String[] parts = header == null ? new String[0] : decode(header).split(":", 2);
    return parts.length < 2
        ? Map.of()
        : Map.of("scheme", "basic", "principal", parts[0], "credentials", parts[1]);
  }

  private static String decode(String header) {
    if (!header.startsWith(BASIC)) {
      throw unauthorized();
    }
    try {
      return new String(
          Base64.getDecoder().decode(header.substring(BASIC.length())), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      throw unauthorized();
    }
  }

  private static KeystoneException unauthorized() {
    return new KeystoneException(ErrorCode.UNAUTHORIZED, "Sign in with a user's name and password");
  }
}
