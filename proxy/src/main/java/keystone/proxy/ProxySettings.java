package keystone.proxy;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import keystone.proxy.access.Origins;
import keystone.proxy.transaction.TransactionLimits;
import keystone.wire.Address;
import org.jspecify.annotations.Nullable;

/**
 * How a proxy process is set up.
 *
 * @param listen where it takes Bolt connections
 * @param advertised the address that routing tables give drivers for it
 * @param directory the directory's members
 * @param silenceSeconds how long drivers are told to wait for a proxy that sends nothing
 * @param certificate what it shows to clients, or null for Bolt without TLS
 * @param allowedOrigins the sites whose pages may connect
 */
public record ProxySettings(
    Address listen,
    Address advertised,
    List<Address> directory,
    int threads,
    TransactionLimits limits,
    int silenceSeconds,
    @Nullable Certificate certificate,
    Set<String> allowedOrigins) {
  /**
   * Far above any pause for garbage collection, since a driver that gives up may lose a commit's
   * reply.
   */
  public static final int DEFAULT_SILENCE_SECONDS = 20;

  /** PEM files: the certificate with its chain, and its PKCS #8 key. */
  public record Certificate(Path chain, Path key) {}

  /** The pages that may use one of its ports. */
  public Origins originsAt(Address port) {
    return new Origins(certificate != null, List.of(port, advertised), allowedOrigins);
  }
}
