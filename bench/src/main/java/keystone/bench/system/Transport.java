package keystone.bench.system;

import java.util.function.UnaryOperator;
import keystone.bench.load.Codec;
import keystone.bench.load.TlsCodec;
import keystone.wire.netty.PeerIdentity;
import keystone.wire.netty.Security;

/** How Bolt reaches Keystone's proxies. */
final class Transport {
  private Transport() {}

  /** TLS, if this process has the certificates of a cluster whose proxies show one. */
  static UnaryOperator<Codec> current() {
    return Security.boltCertificates()
        .flatMap(_ -> Security.membership())
        .map(PeerIdentity::jdkContext)
        .<UnaryOperator<Codec>>map(context -> codec -> new TlsCodec(codec, context))
        .orElse(UnaryOperator.identity());
  }
}
