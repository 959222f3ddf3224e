package keystone.wire.netty;

import io.netty.util.NetUtil;
import java.util.List;
import java.util.function.Predicate;
import keystone.wire.Address;

/**
 * The names by which a port without TLS may be reached.
 *
 * <p>Another site can point its own name at this address, and a browser then treats our replies as
 * that site's. Its requests still carry its name, so we refuse every name that we do not know. An
 * IP address cannot be pointed anywhere, and with TLS the certificate does this job.
 */
public record KnownHosts(List<Address> own) implements Predicate<String> {
  /** For one of the cluster's own ports. Beyond loopback it has names that it cannot know. */
  public static Predicate<String> of(Address listen) {
    return listen.isLoopback() && !Security.isOn() ? new KnownHosts(List.of(listen)) : _ -> true;
  }

  /** Takes the value of a {@code Host} header. */
  @Override
  public boolean test(String header) {
    String host = header.replaceFirst(":[0-9]+$", "");
    return NetUtil.isValidIpV4Address(host)
        || NetUtil.isValidIpV6Address(host)
        || host.equalsIgnoreCase("localhost")
        || own.stream().anyMatch(address -> address.host().equalsIgnoreCase(host));
  }
}
