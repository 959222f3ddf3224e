package keystone.wire.netty;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;

/**
 * Has Linux reset a connection that this process does not accept in time. The kernel completes
 * connections even for a paused process, and their clients would otherwise wait for it.
 *
 * <p>A waiting connection inherits the listener's keep-alive timer and its packet filter. The
 * filter drops bare acknowledgements, so the probe seems unanswered. It drops the one that ends
 * TCP's handshake too, so a connection appears only with its first byte: clients must speak first.
 */
final class AcceptDeadline {
  private static final int SOL_SOCKET = 1;
  private static final int SOL_TCP = 6;
  private static final int PROGRAM_HEADER_BYTES = 16;
  private static final int MAX_IDLE_SECONDS = 32_767;
  private static final RawUnixChannelOption ATTACH_FILTER =
      new RawUnixChannelOption("SO_ATTACH_FILTER", SOL_SOCKET, 26, PROGRAM_HEADER_BYTES);
  private static final IntegerUnixChannelOption DETACH_FILTER =
      new IntegerUnixChannelOption("SO_DETACH_FILTER", SOL_SOCKET, 27);

  // Netty offers these only on connected channels.
  private static final IntegerUnixChannelOption KEEP_ALIVE =
      new IntegerUnixChannelOption("listener's SO_KEEPALIVE", SOL_SOCKET, 9);
  private static final IntegerUnixChannelOption IDLE_SECONDS =
      new IntegerUnixChannelOption("listener's TCP_KEEPIDLE", SOL_TCP, 4);
  private static final IntegerUnixChannelOption PROBE_SECONDS =
      new IntegerUnixChannelOption("listener's TCP_KEEPINTVL", SOL_TCP, 5);
  private static final IntegerUnixChannelOption PROBES =
      new IntegerUnixChannelOption("listener's TCP_KEEPCNT", SOL_TCP, 6);

  /** Classic BPF, as in Linux's struct sock_filter. A jump skips so many instructions. */
  private record Instruction(int code, int skipIfTrue, int skipIfFalse, int operand) {
    static final int BYTES = 8;
  }

  /** It sees a packet from its TCP header on, and returns how many bytes to keep. */
  private static final List<Instruction> DROP_BARE_ACKNOWLEDGEMENTS =
      List.of(
          new Instruction(0x30, 0, 0, 13), // A = the flags
          new Instruction(0x45, 6, 0, 0b111), // keep it if A has RST, SYN or FIN
          new Instruction(0x30, 0, 0, 12), // A = the header's words, in the upper half
          new Instruction(0x74, 0, 0, 4), // A >>= 4
          new Instruction(0x64, 0, 0, 2), // A <<= 2
          new Instruction(0x07, 0, 0, 0), // X = A
          new Instruction(0x80, 0, 0, 0), // A = the packet's length
          new Instruction(0x2d, 0, 1, 0), // keep it if A > X
          new Instruction(0x06, 0, 0, -1), // keep
          new Instruction(0x06, 0, 0, 0)); // drop

  private AcceptDeadline() {}

  /**
   * Call it before binding. The reset comes a second after the limit.
   *
   * @return false if the system does not allow it. Recent kernels ask for CAP_NET_ADMIN
   */
  static boolean impose(Channel listener, Duration limit) {
    if (!Epoll.isAvailable()) {
      return false;
    }
    ChannelConfig config = listener.config();
    try (Arena arena = Arena.ofConfined()) {
      config.setOption(KEEP_ALIVE, 1);
      config.setOption(IDLE_SECONDS, Math.clamp(limit.toSeconds(), 1, MAX_IDLE_SECONDS));
      config.setOption(PROBE_SECONDS, 1);
      config.setOption(PROBES, 1);
      return config.setOption(ATTACH_FILTER, program(arena));
    } catch (ChannelException refused) {
      config.setOption(KEEP_ALIVE, 0);
      return false;
    }
  }

  /** Takes the filter off an accepted connection. Call it before anything is sent. */
  static void lift(Channel accepted) {
    try {
      accepted.config().setOption(DETACH_FILTER, 0);
    } catch (ChannelException hasNoFilter) {
      // It has closed meanwhile, or a sandbox's kernel never applied the filter.
    }
  }

  /** Linux's struct sock_fprog: a count, and a pointer to the instructions. */
  private static ByteBuffer program(Arena arena) {
    int count = DROP_BARE_ACKNOWLEDGEMENTS.size();
    MemorySegment code = arena.allocate((long) count * Instruction.BYTES, Integer.BYTES);
    long at = 0;
    for (Instruction instruction : DROP_BARE_ACKNOWLEDGEMENTS) {
      code.set(JAVA_SHORT, at, (short) instruction.code);
      code.set(JAVA_BYTE, at + 2, (byte) instruction.skipIfTrue);
      code.set(JAVA_BYTE, at + 3, (byte) instruction.skipIfFalse);
      code.set(JAVA_INT, at + 4, instruction.operand);
      at += Instruction.BYTES;
    }
    return ByteBuffer.allocateDirect(PROGRAM_HEADER_BYTES)
        .order(ByteOrder.nativeOrder())
        .putShort(0, (short) count)
        .putLong(Long.BYTES, code.address());
  }
}
