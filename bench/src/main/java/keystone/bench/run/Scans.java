package keystone.bench.run;

import java.io.Closeable;
import java.io.IOException;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import keystone.bench.load.BoltClient;

/** Clients that each scan every transfer again and again, until they are closed. */
final class Scans implements Closeable {
  private static final String SCAN = "MATCH ()-[t:TRANSFER]->() RETURN sum(t.amount % 7)";

  private final ExecutorService clients = Executors.newCachedThreadPool();
  private final Consumer<String> report;
  private final Queue<String> outcomes = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;

  Scans(BoltClient client, int count, Consumer<String> report) {
    this.report = report;
    for (int i = 0; i < count; i++) {
      clients.execute(() -> repeat(client));
    }
  }

  /** Waits for those that have begun, and reports how each scan ended. */
  @Override
  public void close() {
    closed = true;
    clients.close();
    report.accept("Scans: " + String.join(", ", outcomes));
  }

  private void repeat(BoltClient client) {
    try {
      do {
        long startNanos = System.nanoTime();
        client.run(SCAN);
        outcomes.add(String.format(Locale.ROOT, "%.1f s", (System.nanoTime() - startNanos) / 1e9));
      } while (!closed);
    } catch (IOException e) {
      outcomes.add(String.valueOf(e.getMessage()));
    }
  }
}
