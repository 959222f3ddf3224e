package keystone.bench.floor;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import keystone.bench.host.Programs;
import keystone.bench.report.Latencies;

/**
 * Stands in for a proxy. Each traversal asks some echoes at once, and begins its next hop when all
 * have answered. Arrivals are Poisson, and latency counts from when a traversal was due.
 */
public final class FanOut implements Closeable {
  /** A selector cannot wait for less than a millisecond, so sockets are polled this often. */
  private static final Duration POLL = Duration.ofNanos(100_000);

  /** After the last arrival, what is unanswered for this long is a miss. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /**
   * What to offer.
   *
   * @param hops how many echoes each hop asks
   * @param hold the least time between two rounds of writes, in which requests gather
   */
  public record Load(double rate, Duration length, List<Integer> hops, Duration hold) {}

  public record Outcome(Latencies latencies, long socketWrites) {}

  private final Selector selector = Selector.open();
  private final List<Stream> echoes = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom();

  /** Waits for each echo to listen. */
  public FanOut(List<InetSocketAddress> addresses) throws IOException {
    for (InetSocketAddress address : addresses) {
      Programs.await(() -> echoes.add(new Stream(SocketChannel.open(address), selector)));
    }
  }

  /** A run that ends with misses leaves answers under way, so it must be the last. */
  public Outcome run(Load load) throws IOException {
    return new Run(load).play();
  }

  @Override
  public void close() throws IOException {
    for (SelectionKey key : selector.keys()) {
      key.channel().close();
    }
    selector.close();
  }

  private final class Run {
    private final Load load;
    private final long[] dueNanos;
    private final int[] hop;
    private final int[] unanswered;
    private final Latencies latencies = new Latencies();

    Run(Load load) {
      this.load = load;
      this.dueNanos = new long[Math.max(1, (int) (load.rate * load.length.toSeconds()))];
      this.hop = new int[dueNanos.length];
      this.unanswered = new int[dueNanos.length];
    }

    Outcome play() throws IOException {
      long now = System.nanoTime();
      long flushedNanos = now;
      for (int i = 0; i < dueNanos.length; i++) {
        dueNanos[i] =
            (i == 0 ? now : dueNanos[i - 1]) + (long) (random.nextExponential() * 1e9 / load.rate);
      }
      long endNanos = dueNanos[dueNanos.length - 1] + PATIENCE.toNanos();
      long socketWrites = 0;
      int begun = 0;
      while (latencies.requests() < dueNanos.length && now - endNanos < 0) {
        receive();
        now = System.nanoTime();
        while (begun < dueNanos.length && dueNanos[begun] - now <= 0) {
          ask(begun++);
        }
        if (now - flushedNanos >= load.hold.toNanos()) {
          flushedNanos = now;
          for (Stream echo : echoes) {
            socketWrites += echo.flush() ? 1 : 0;
          }
        }
      }
      while (latencies.requests() < dueNanos.length) {
        latencies.add(-1);
      }
      return new Outcome(latencies, socketWrites);
    }

    private void receive() throws IOException {
      selector.selectedKeys().clear();
      if (selector.selectNow() == 0) {
        LockSupport.parkNanos(POLL.toNanos());
      }
      for (SelectionKey key : selector.selectedKeys()) {
        ((Stream) key.attachment()).receive(this::answered);
      }
    }

    private void ask(int traversal) {
      unanswered[traversal] = load.hops.get(hop[traversal]);
      for (int i = 0; i < unanswered[traversal]; i++) {
        echoes.get(random.nextInt(echoes.size())).queue(traversal);
      }
    }

    private void answered(int traversal) {
      if (--unanswered[traversal] > 0) {
        return;
      }
      if (++hop[traversal] < load.hops.size()) {
        ask(traversal);
      } else {
        latencies.add(System.nanoTime() - dueNanos[traversal]);
      }
    }
  }
}
