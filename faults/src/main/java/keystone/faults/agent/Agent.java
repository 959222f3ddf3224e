package keystone.faults.agent;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/** Takes orders, and holds the faults that are in force. Any thread may call. */
public final class Agent {
  private static final Duration SYNC_DELAY = Duration.ofMillis(60);

  private static final Set<Integer> CUT_PORTS = new CopyOnWriteArraySet<>();
  private static volatile boolean late;
  private static volatile boolean lossy;
  private static volatile boolean slowDisk;
  private static boolean hooked;

  private Agent() {}

  /** An order is {@code prepare}, or {@code start} or {@code end} and then a fault. */
  public static synchronized void agentmain(String order, Instrumentation instrumentation)
      throws ClassNotFoundException, UnmodifiableClassException {
    if (!hooked) {
      Hooks.install(instrumentation);
      hooked = true;
    }
    String[] words = order.split(" ", -1);
    if (words[0].equals("prepare")) {
      return;
    }
    boolean start = words[0].equals("start");
    switch (words[1]) {
      case "LATE" -> late = start;
      case "LOSSY" -> lossy = start;
      case "SLOW_DISK" -> slowDisk = start;
      case "CUT" -> {
        for (int i = 2; i < words.length; i++) {
          Integer port = Integer.valueOf(words[i]);
          var _ = start ? CUT_PORTS.add(port) : CUT_PORTS.remove(port);
        }
      }
      default -> throw new IllegalArgumentException("unknown order: " + order);
    }
  }

  /** Runs before every write to a socket, and returns whether it has taken the write over. */
  public static boolean beforeWrite(
      ChannelHandlerContext head, Object message, ChannelPromise promise) {
    HeldWrites held = HeldWrites.of(head.channel(), late || lossy || !CUT_PORTS.isEmpty());
    return held != null && held.hold(message, promise, late, lossy);
  }

  /** Runs before a socket's option is read, and returns what to give in its place, if anything. */
  public static @Nullable Object beforeGetOption(Channel channel, ChannelOption<?> option) {
    HeldWrites held = HeldWrites.of(channel, false);
    return held != null && option.name().equals("TCP_INFO") ? held.tcpInfo() : null;
  }

  /** Runs before every fsync. */
  public static void beforeSync() {
    if (slowDisk) {
      try {
        Thread.sleep(SYNC_DELAY);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  static boolean isCut(int port) {
    return CUT_PORTS.contains(port);
  }
}
