package keystone.wire.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import keystone.model.Digests;

/**
 * The number by which a proxy asks for a session. Its low 40 bits are random. The rest are the
 * first of the SHA-256 of the proxy's <em>socket</em>: its host's name and the address that it
 * listens on. Proxies may share an advertised address, but no two run on one socket (W18).
 */
public final class SessionNonce {
  private static final long RANDOM_BITS = (1L << 40) - 1;

  private SessionNonce() {}

  public static long of(String socket, long random) {
    long digest = ByteBuffer.wrap(Digests.sha256().digest(socket.getBytes(UTF_8))).getLong();
    return (digest & ~RANDOM_BITS) | (random & RANDOM_BITS);
  }

  public static boolean shareSocket(long one, long other) {
    return ((one ^ other) & ~RANDOM_BITS) == 0;
  }
}
