package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Address;

/**
 * A Bolt address that the directory has seen a proxy at.
 *
 * @param session differs after each restart. It is 0 in an earlier release's snapshot
 */
public record KnownProxy(Address address, Standing standing, long session) {
  /** In the order in which a proxy passes through them. */
  public enum Standing {
    SERVING,
    /** It has asked that no more clients be sent, and is finishing with those that it has. */
    LEAVING,
    GONE
  }

  public static List<Address> addresses(List<KnownProxy> proxies, Standing standing) {
    return proxies.stream()
        .filter(proxy -> proxy.standing == standing)
        .map(KnownProxy::address)
        .toList();
  }

  static KnownProxy read(ByteReader in, int format) {
    return new KnownProxy(
        Address.read(in), in.readEnum(Standing.values()), format < 3 ? 0 : in.readLong());
  }

  void write(ByteWriter out) {
    address.write(out);
    out.writeEnum(standing);
    out.writeLong(session);
  }
}
