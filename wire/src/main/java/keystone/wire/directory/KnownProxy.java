package keystone.wire.directory;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Address;

/**
 * A proxy that the directory has seen, with its advertised address. Several may share that.
 *
 * @param session differs after each restart. It is 0 in an earlier release's snapshot
 */
public record KnownProxy(Address address, Standing standing, long session) {
  /** A proxy that is out of touch for this long ends its transactions (W18). */
  public static final long RETURN_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Lists are in this order. */
  public enum Standing {
    SERVING,
    /** It has asked that no more clients be sent, and is finishing with those that it has. */
    LEAVING,
    GONE,
    /** Given up, but it may yet come back with its transactions. Below level 3 it is GONE. */
    SILENT
  }

  public boolean isLive() {
    return standing == Standing.SERVING || standing == Standing.LEAVING;
  }

  public static List<Address> addresses(List<KnownProxy> proxies, Standing standing) {
    return proxies.stream()
        .filter(proxy -> proxy.standing == standing)
        .map(KnownProxy::address)
        .distinct()
        .toList();
  }

  /** As drivers see them, who cannot tell those at one address apart. */
  public static List<KnownProxy> firstAtEachAddress(List<KnownProxy> proxies) {
    Set<Address> seen = new HashSet<>();
    return proxies.stream().filter(proxy -> seen.add(proxy.address)).toList();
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
