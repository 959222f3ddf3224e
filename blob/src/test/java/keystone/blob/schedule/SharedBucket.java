package keystone.blob.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.runtime.Loop;
import keystone.simkit.Simulation;

/**
 * Nodes that share one endpoint, on a simulated clock. As in the local service, a log-normal
 * latency comes first, and then the bodies take turns on one link, in slices.
 */
final class SharedBucket {
  private static final int BLOCK = 256 << 10;
  private static final int PAGE = 4 << 10;

  private final Simulation simulation = new Simulation(1);
  private final Loop loop = simulation.newProcess("nodes");
  private final long bytesPerSecond;
  private final byte[][] bodies = new byte[1 + (1 << 20) / PAGE][];
  private long freeAtNanos = loop.nowNanos();
  private long names;

  final List<Long> lookupNanos = new ArrayList<>();
  final List<Long> jobNanos = new ArrayList<>();
  long filledBytes;
  long addedNanos;

  SharedBucket(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  BlobScheduler newServingNode() {
    BlobScheduler node = new BlobScheduler(new Link(), loop);
    node.yieldWhile(() -> true);
    return node;
  }

  void lookUp(BlobScheduler node, int perSecond) {
    Urgency urgency = new Urgency(Priority.LOOKUP, 5000);
    repeat(perSecond, lookupNanos, () -> node.get("o" + names++, 0, PAGE, urgency));
  }

  void job(BlobScheduler node, int perSecond) {
    repeat(perSecond, jobNanos, () -> node.get("o" + names++, 0, 8 * PAGE, Urgency.BACKGROUND));
  }

  /** As a disk cache does, for ever: two runs of four blocks at a time. */
  void fill(BlobScheduler node) {
    fillRun(node);
    fillRun(node);
  }

  /** No body crosses the link for so long. */
  void hang(int seconds) {
    freeAtNanos = loop.nowNanos() + Duration.ofSeconds(seconds).toNanos();
  }

  /** Forgets what has been counted, and runs. */
  void measure(int seconds) {
    List.of(lookupNanos, jobNanos).forEach(List::clear);
    filledBytes = 0;
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  static double millis(List<Long> nanos, double quantile) {
    return nanos.stream().sorted().skip((long) (quantile * nanos.size())).findFirst().orElse(0L)
        / 1e6;
  }

  private void fillRun(BlobScheduler node) {
    String name = "o" + names++;
    Urgency urgency = new Urgency(Priority.BACKGROUND, Urgency.NO_TIMEOUT, 1);
    var _ =
        CompletableFuture.allOf(
                IntStream.range(0, 4)
                    .mapToObj(block -> node.get(name, (long) block * BLOCK, BLOCK, urgency))
                    .toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> {
              filledBytes += 4 * BLOCK;
              fillRun(node);
            });
  }

  private void repeat(int perSecond, List<Long> times, Supplier<CompletableFuture<?>> request) {
    loop.schedule(
        (long) (loop.random().nextExponential() * 1e9 / perSecond),
        () -> {
          long startNanos = loop.nowNanos();
          var _ = request.get().thenRun(() -> times.add(loop.nowNanos() - startNanos));
          repeat(perSecond, times, request);
        });
  }

  private final class Link extends ForwardingBlobStore {
    Link() {
      super(new MemoryBlobStore(Runnable::run));
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
      CompletableFuture<byte[]> body = new CompletableFuture<>();
      double factor = StrictMath.exp(0.674 * loop.random().nextGaussian());
      loop.schedule(
          addedNanos + (long) (MILLISECONDS.toNanos(25) * factor),
          () -> send(length, length, body));
      return body;
    }

    private void send(int length, int left, CompletableFuture<byte[]> body) {
      if (left == 0) {
        int pages = length / PAGE;
        bodies[pages] = bodies[pages] == null ? new byte[length] : bodies[pages];
        body.complete(bodies[pages]);
        return;
      }
      int slice = Math.min(left, BLOCK);
      freeAtNanos =
          Math.max(freeAtNanos, loop.nowNanos()) + slice * 1_000_000_000L / bytesPerSecond;
      loop.schedule(freeAtNanos - loop.nowNanos(), () -> send(length, left - slice, body));
    }
  }
}
