package keystone.bench.command;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import keystone.bench.floor.Echo;
import keystone.bench.floor.FanOut;
import keystone.bench.report.Latencies;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One sender of a traversal's bare fan-out, or one of the echoes that it asks. */
@Command(name = "floor", description = "What the network alone costs a traversal's fan-out.")
final class FloorCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Be an echo. It asks nobody's identity, so use a trusted network.")
  @Nullable InetSocketAddress listen;

  @Option(
      names = "--senders",
      paramLabel = "N",
      description = "How many share the rate. An echo ends when all have left (default: 1).")
  int senders = 1;

  @Option(
      names = "--echoes",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Be a sender, and ask these.")
  List<InetSocketAddress> echoes = new ArrayList<>();

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Traversals a second, from all senders (default: ${DEFAULT-VALUE}).")
  double rate = 2_000;

  @Option(
      names = "--hops",
      split = ",",
      paramLabel = "N",
      description = "How many echoes each hop asks (default: 1,3,5).")
  List<Integer> hops = List.of(1, 3, 5);

  @Option(
      names = "--hold",
      paramLabel = "MS",
      description = "Gather requests for this long between writes (default: 0).")
  double holdMillis;

  @Option(names = "--seconds", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  int seconds = 10;

  @Option(names = "--warmup", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  int warmupSeconds = 5;

  @Override
  public Integer call() throws IOException {
    if ((listen == null) == echoes.isEmpty()) {
      throw new IllegalArgumentException("give either --listen or --echoes");
    }
    if (!(rate >= 1) || senders < 1 || seconds < 1 || hops.stream().anyMatch(each -> each < 1)) {
      throw new IllegalArgumentException(
          "--rate, --senders, --seconds and --hops must be at least 1");
    }
    if (listen != null) {
      Echo.serve(listen, senders);
      return 0;
    }
    try (FanOut fanOut = new FanOut(echoes)) {
      FanOut.Outcome warmUp = fanOut.run(load(warmupSeconds));
      print(warmUp.latencies().failures() > 0 ? warmUp : fanOut.run(load(seconds)));
    }
    return 0;
  }

  private FanOut.Load load(int length) {
    return new FanOut.Load(
        rate / senders,
        Duration.ofSeconds(length),
        hops,
        Duration.ofNanos((long) (holdMillis * 1e6)));
  }

  private void print(FanOut.Outcome outcome) {
    Latencies latencies = outcome.latencies();
    System.out.printf(
        Locale.ROOT,
        "floor: %.0f traversals/s in all, held for %.1f ms: p50 %s ms, p99 %s ms, %.1f socket writes each, %d unanswered%n",
        rate,
        holdMillis,
        latencies.text(50),
        latencies.text(99),
        (double) outcome.socketWrites() / latencies.requests(),
        latencies.failures());
  }
}
