package keystone.bench.supernode;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import keystone.bench.load.LoadGenerator;
import keystone.bench.report.Latencies;
import keystone.bench.report.Timings;
import keystone.bench.system.Product;
import keystone.bench.workload.Operation;
import keystone.bench.workload.Schedule;
import keystone.bench.workload.Statement;
import keystone.bench.workload.Traffic;

/**
 * Adds the hub's next edges in an open loop, with Poisson arrivals, each in its own transaction.
 */
public final class HubLoad implements AutoCloseable {
  private static final int THREADS = 2;
  private static final int CONNECTIONS = 512;

  private final Hub hub;
  private final LoadGenerator generator;

  public HubLoad(Hub hub, List<InetSocketAddress> proxies) throws IOException {
    Statement pay = new Statement(Hub.PAY, List.of("id", "ts", "amount"), true);
    this.hub = hub;
    this.generator =
        new LoadGenerator(
            Product.KEYSTONE.endpoint(proxies, Collections.nCopies(Operation.ALL.size(), pay)),
            THREADS,
            CONNECTIONS);
    generator.connect();
  }

  /** Adds {@code rate * seconds} edges to a hub that has {@code edges}, starting at a set time. */
  public Latencies run(long edges, int rate, int seconds, long startNanos)
      throws IOException, InterruptedException {
    int count = Math.multiplyExact(rate, seconds);
    List<Schedule> schedules = new ArrayList<>();
    for (int thread = 0; thread < THREADS; thread++) {
      schedules.add(new Schedule(count / THREADS + 1));
    }
    SplittableRandom random = new SplittableRandom(edges);
    double dueNanos = 0;
    for (int i = 0; i < count; i++) {
      dueNanos += random.nextExponential() * 1e9 / rate;
      long edge = edges + i;
      schedules
          .get(i % THREADS)
          .add(
              (long) dueNanos,
              Traffic.WRITES,
              Operation.ADD_TRANSFER,
              hub.payer(edge),
              edge,
              hub.amount(edge));
    }
    generator.run(schedules, startNanos, 1);
    schedules.forEach(schedule -> schedule.failures().values().forEach(System.out::println));
    return new Timings(schedules, startNanos, (int) (dueNanos / 1e9) + 1).of(Traffic.WRITES);
  }

  @Override
  public void close() throws IOException {
    generator.close();
  }
}
