package keystone.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Asks Linux which account owns a TCP socket of this machine, by {@code sock_diag(7)}. The kernel
 * looks the socket up and answers within the call, so nothing waits. Thread-safe.
 */
public final class SocketOwners {
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int AF_NETLINK = 16;
  private static final int DATAGRAMS_WITHOUT_WAITING = 2 | 0x800 | 0x80000;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short REQUEST = 1;
  private static final byte TCP = 6;
  private static final byte LISTENING = 10;

  // A netlink header, and then the kernel's struct inet_diag_req_v2 or struct inet_diag_msg.
  private static final int REQUEST_BYTES = 72;
  private static final int OWN_ADDRESS_AT = 28;
  private static final int FAR_ADDRESS_AT = 44;
  private static final int COOKIE_AT = 64;
  private static final int REPLY_BYTES = 88;
  private static final int TYPE_AT = 4;
  private static final int STATE_AT = 17;
  private static final int UID_AT = 80;
  private static final int INODE_AT = 84;

  private final MethodHandle write =
      function("write", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
  private final MethodHandle read =
      function("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
  private final MemorySegment buffer = Arena.ofAuto().allocate(1024);
  private final int netlink;
  private final int ownAccount;

  private SocketOwners() throws Throwable {
    FunctionDescriptor ofThree = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
    netlink =
        (int)
            function("socket", ofThree)
                .invokeExact(AF_NETLINK, DATAGRAMS_WITHOUT_WAITING, NETLINK_SOCK_DIAG);
    ownAccount = (int) function("geteuid", FunctionDescriptor.of(JAVA_INT)).invokeExact();
  }

  /** Returns null if this system cannot tell, as a trial on a socket of its own shows. */
  public static @Nullable SocketOwners open() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return null;
    }
    try (ServerSocket trial = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      SocketOwners owners = new SocketOwners();
      OptionalInt found = owners.ofListener((InetSocketAddress) trial.getLocalSocketAddress());
      return found.equals(OptionalInt.of(owners.ownAccount)) ? owners : null;
    } catch (IOException _) {
      return null;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  public int ownAccount() {
    return ownAccount;
  }

  /** The owner of one end of a connection. Empty if no process holds it, or holds it yet. */
  public OptionalInt ofEnd(InetSocketAddress end, InetSocketAddress otherEnd) {
    return lookUp(end, otherEnd);
  }

  /** The owner of the socket that accepts connections to an address, if there is one. */
  public OptionalInt ofListener(InetSocketAddress address) {
    return lookUp(address, null);
  }

  private synchronized OptionalInt lookUp(InetSocketAddress own, @Nullable InetSocketAddress far) {
    byte[] address = own.getAddress().getAddress();
    ByteBuffer bytes = buffer.fill((byte) 0).asByteBuffer().order(ByteOrder.nativeOrder());
    bytes.putInt(REQUEST_BYTES).putShort(SOCK_DIAG_BY_FAMILY).putShort(REQUEST).putLong(0);
    bytes.put((byte) (address.length == 4 ? AF_INET : AF_INET6)).put(TCP).putShort((short) 0);
    bytes.putInt(-1).putLong(COOKIE_AT, -1).put(OWN_ADDRESS_AT, address);
    bytes.order(ByteOrder.BIG_ENDIAN).putShort((short) own.getPort());
    if (far != null) {
      bytes.putShort((short) far.getPort()).put(FAR_ADDRESS_AT, far.getAddress().getAddress());
    }
    bytes.order(ByteOrder.nativeOrder());
    // Where no connection matches, the kernel gives a listener. An end without an inode is closed
    // or not yet accepted, and may be reported as root's.
    boolean found =
        exchange() >= REPLY_BYTES
            && bytes.getShort(TYPE_AT) == SOCK_DIAG_BY_FAMILY
            && (bytes.get(STATE_AT) == LISTENING) == (far == null)
            && bytes.getInt(INODE_AT) != 0;
    return found ? OptionalInt.of(bytes.getInt(UID_AT)) : OptionalInt.empty();
  }

  private long exchange() {
    try {
      long written = (long) write.invokeExact(netlink, buffer, (long) REQUEST_BYTES);
      return written < 0 ? written : (long) read.invokeExact(netlink, buffer, buffer.byteSize());
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
