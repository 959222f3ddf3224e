package keystone.acceptance;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.SocketFactory;
import javax.net.ssl.X509KeyManager;
import keystone.wire.netty.PeerIdentity;
import keystone.wire.netty.Security;

/**
 * Shows its certificate whichever authorities a server asks for. The JDK's own client would show
 * none, and be taken for an anonymous one.
 */
public record InsistentKeys(X509KeyManager keys) implements X509KeyManager {
  /** Takes two folders that {@code keystone certificates} has made. */
  public static SocketFactory showing(Path own, Path trusted)
      throws IOException, GeneralSecurityException {
    PeerIdentity usual =
        PeerIdentity.load(
            trusted.resolve(Security.AUTHORITY_FILE),
            own.resolve(Security.CERTIFICATE_FILE),
            own.resolve(Security.KEY_FILE));
    return new PeerIdentity(new InsistentKeys((X509KeyManager) usual.keys()), usual.trust())
        .jdkContext()
        .getSocketFactory();
  }

  @Override
  public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
    return keys.chooseClientAlias(types, null, socket);
  }

  @Override
  public String[] getClientAliases(String type, Principal[] issuers) {
    return keys.getClientAliases(type, null);
  }

  @Override
  public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
    return keys.chooseServerAlias(type, issuers, socket);
  }

  @Override
  public String[] getServerAliases(String type, Principal[] issuers) {
    return keys.getServerAliases(type, issuers);
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return keys.getCertificateChain(alias);
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return keys.getPrivateKey(alias);
  }
}
