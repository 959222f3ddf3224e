package keystone.wire;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** Where a process listens. An IPv6 host is kept in brackets, as URIs and drivers need it. */
public record Address(String host, int port) {
  public Address {
    host = host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
  }

  public static Address loopback(int port) {
    return new Address("127.0.0.1", port);
  }

  /** Parses {@code host:port}. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1);
    if (colon <= 0 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > 65_535) {
      throw new IllegalArgumentException("'" + text + "' is not an address of the form host:port");
    }
    return new Address(text.substring(0, colon), Integer.parseInt(port));
  }

  /** Whether only this machine can reach it. It may look the host up. */
  public boolean isLoopback() {
    InetSocketAddress resolved = new InetSocketAddress(host, port);
    return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
  }

  /** Whether it stands for every interface, as 0.0.0.0 does. It looks nothing up. */
  public boolean isWildcard() {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null && literal.isAnyLocalAddress();
  }

  public static Address read(ByteReader in) {
    return new Address(in.readString(), in.readVarInt());
  }

  public void write(ByteWriter out) {
    out.writeString(host);
    out.writeVarInt(port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
