package keystone.wire.netty;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Optional;
import keystone.runtime.SocketOwners;
import keystone.wire.Address;
import org.jspecify.annotations.Nullable;

/**
 * How this process protects its sockets. It is set once, for the whole process, before any is
 * opened, so that no connection can be left in the clear by oversight.
 *
 * <p>With certificates, both ends of every connection between Keystone's processes must show one
 * from the cluster's authority. Holding one is membership: host names are not checked. Without
 * them, both ends of a connection on loopback must belong to this process's account, or to root.
 */
public final class Security {
  public static final String AUTHORITY_FILE = "authority.pem";
  public static final String CERTIFICATE_FILE = "certificate.pem";
  public static final String KEY_FILE = "key.pem";
  public static final String BOLT_CERTIFICATE_FILE = "bolt-certificate.pem";
  public static final String BOLT_KEY_FILE = "bolt-key.pem";
  private static final int ROOT = 0;
  private static final String PROTOCOL = "TLSv1.3";

  private record Contexts(
      Path folder, PeerIdentity membership, SslContext accepting, SslContext dialling) {}

  private static volatile @Nullable Contexts contexts;
  private static volatile boolean insecure;

  private Security() {}

  /** Uses mutual TLS from now on, with the three PEM files in a folder. */
  public static void useCertificates(Path folder) {
    try {
      PeerIdentity member =
          PeerIdentity.load(
              readable(folder, AUTHORITY_FILE),
              readable(folder, CERTIFICATE_FILE),
              readable(folder, KEY_FILE));
      contexts =
          new Contexts(
              folder,
              member,
              SslContextBuilder.forServer(member.keys())
                  .trustManager(member.trust())
                  .clientAuth(ClientAuth.REQUIRE)
                  .protocols(PROTOCOL)
                  .build(),
              SslContextBuilder.forClient()
                  .keyManager(member.keys())
                  .trustManager(member.trust())
                  .endpointIdentificationAlgorithm(null)
                  .protocols(PROTOCOL)
                  .build());
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "cannot use the certificates in " + folder + ": " + e.getMessage(), e);
    }
  }

  /**
   * For a port that also answers clients which show no certificate, and so must itself check who
   * has.
   *
   * @param authority whose certificates it takes in place of members', or null
   */
  public static SslContext askingFor(@Nullable Path authority) {
    PeerIdentity member =
        membership()
            .orElseThrow(
                () -> new IllegalArgumentException("trusting " + authority + " needs --tls"));
    try {
      SslContextBuilder server = SslContextBuilder.forServer(member.keys());
      return (authority == null
              ? server.trustManager(member.trust())
              : server.trustManager(authority.toFile()))
          .clientAuth(ClientAuth.OPTIONAL)
          .protocols(PROTOCOL)
          .build();
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot trust " + authority + ": " + e.getMessage(), e);
    }
  }

  /** What this process shows to its peers and asks of them, if it has certificates. */
  public static Optional<PeerIdentity> membership() {
    return Optional.ofNullable(contexts).map(Contexts::membership);
  }

  /** The folder of this process's certificates, if it also holds one for a proxy's clients. */
  public static Optional<Path> boltCertificates() {
    return Optional.ofNullable(contexts).map(Contexts::folder).filter(Security::servesClients);
  }

  /** Whether a folder of certificates holds one for a proxy to show to its clients. */
  public static boolean servesClients(Path folder) {
    return Files.exists(folder.resolve(BOLT_CERTIFICATE_FILE));
  }

  /** Lets ports that check nobody's identity listen beyond loopback, and any account connect. */
  public static void allowInsecure() {
    insecure = true;
  }

  /** Whether connections between processes use mutual TLS. */
  public static boolean isOn() {
    return contexts != null;
  }

  /** Guards a new connection that carries the cluster's data: by TLS, or else by its account. */
  public static void protect(Channel channel) {
    SocketOwners owners = owners();
    if (owners != null) {
      channel
          .pipeline()
          .addFirst(
              new AccountCheck(
                  owners, account -> account == owners.ownAccount() || account == ROOT));
    }
    encrypt(channel);
  }

  /** Puts TLS first in the pipeline of a new connection between processes, if it is on. */
  public static void encrypt(Channel channel) {
    Contexts current = contexts;
    if (current != null) {
      SslContext context = channel.parent() != null ? current.accepting : current.dialling;
      channel.pipeline().addFirst(context.newHandler(channel.alloc()));
    }
  }

  /**
   * Throws if {@link #protect} could guard nothing on this system. The first call is slow, so make
   * it before serving.
   */
  public static void requireProtection() {
    var _ = owners();
  }

  /** Whether only TLS could guard connections on this system, and it is off. */
  public static boolean needsCertificates() {
    return checksAccounts() && Kernel.OWNERS == null;
  }

  /** Null if accounts need no check. */
  static @Nullable SocketOwners owners() {
    if (needsCertificates()) {
      throw new IllegalArgumentException(
          "this system cannot tell which account a connection belongs to, so any could read and"
              + " change the data. Use --tls, or for a local cluster run 'down' and then 'up'");
    }
    return checksAccounts() ? Kernel.OWNERS : null;
  }

  private static boolean checksAccounts() {
    return !isOn() && !insecure;
  }

  private static final class Kernel {
    static final @Nullable SocketOwners OWNERS = SocketOwners.open();
  }

  static void checkExposure(Address name, InetSocketAddress address, boolean authenticated) {
    boolean exposed = !address.isUnresolved() && !address.getAddress().isLoopbackAddress();
    if (exposed && !authenticated && !insecure) {
      throw new IllegalArgumentException(
          "refusing to listen on "
              + name
              + ": anyone who reaches it could read and change the data. "
              + (isOn() ? "--tls does not cover this port. Pass" : "Protect it with --tls, or pass")
              + " --insecure if the network is trusted");
    }
  }

  private static Path readable(Path folder, String name) {
    Path file = folder.resolve(name);
    if (!Files.isReadable(file)) {
      throw new IllegalArgumentException(
          "cannot read " + file + "; 'keystone certificates' makes it");
    }
    return file;
  }
}
