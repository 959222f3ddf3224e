package keystone.proxy.access;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Set;
import keystone.wire.Address;
import keystone.wire.netty.KnownHosts;

/**
 * Which web pages may use a port. A browser lets any page open a WebSocket or send a POST, but
 * names that page's origin. On a cluster without users, this is the whole defence against other
 * sites.
 *
 * @param encrypted whether the port has TLS, whose certificate then vouches for its name
 * @param own the addresses by whose names the port may otherwise be reached
 * @param allowed those that may use it besides its own, in lower case
 */
public record Origins(boolean encrypted, List<Address> own, Set<String> allowed) {
  /** Takes the value of a {@code Host} header. */
  public boolean isOwnHost(String host) {
    return encrypted || new KnownHosts(own).test(host);
  }

  /** A request that names no origin comes from a program, and not from a page. */
  public boolean admit(HttpHeaders headers) {
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    String host = headers.get(HttpHeaderNames.HOST, "");
    return origin == null
        || allowed.contains(origin)
        || (isOwnHost(host)
            && origin.equalsIgnoreCase((encrypted ? "https://" : "http://") + host));
  }
}
