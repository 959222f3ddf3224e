package keystone.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import keystone.bench.host.Programs;
import keystone.bench.report.Latencies;
import keystone.bench.report.Timings;
import keystone.bench.system.Product;
import keystone.bench.workload.Operation;
import keystone.bench.workload.Outcome;
import keystone.bench.workload.Schedule;
import keystone.bench.workload.Traffic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LoadGeneratorTest {
  private long startNanos;

  @Test
  void givesEachRequestItsOwnAnswerAndSendsNoneEarly() throws Exception {
    long[] ids = IntStream.range(0, 500).mapToLong(i -> (long) i << (i % 32)).toArray();
    Schedule schedule = play(8, ids);
    for (int i = 0; i < ids.length; i++) {
      assertThat(schedule.answer(i).toLongArray()).containsExactly(ids[i]);
      assertThat(schedule.sentNanos(i) - startNanos).isGreaterThanOrEqualTo(schedule.dueNanos(i));
    }
  }

  @Test
  void tellsRefusalsFromUnknownOutcomesAndCarriesOn() throws Exception {
    Schedule schedule =
        play(
            1,
            ScriptedBoltServer.REFUSE,
            1,
            ScriptedBoltServer.FAIL_COMMIT,
            ScriptedBoltServer.HANG_UP,
            2);
    assertThat(IntStream.range(0, 5).mapToObj(schedule::outcome))
        .containsExactly(
            Outcome.REFUSED, Outcome.ANSWERED, Outcome.UNKNOWN, Outcome.UNKNOWN, Outcome.ANSWERED);
    assertThat(schedule.failures().values())
        .map(each -> each.example().substring(0, each.example().indexOf(':')))
        .containsExactlyInAnyOrder(
            "Neo.TransientError.Busy", "Neo.DatabaseError.Commit", "connection lost");
    assertThat(latencies(schedule).millis(99)).isInfinite();
  }

  @Test
  void refusalsWithOneCodeAreToldApartByTheirWords() {
    Schedule schedule = new Schedule(3);
    schedule.failed(0, 0, Outcome.REFUSED, "Busy", "No replica of 7 can answer");
    schedule.failed(1, 0, Outcome.REFUSED, "Busy", "The proxy is full");
    schedule.failed(2, 0, Outcome.REFUSED, "Busy", "No replica of 1f3 can answer");

    assertThat(schedule.failures().values())
        .containsExactly(
            new Schedule.Failures(2, "Busy: No replica of 7 can answer"),
            new Schedule.Failures(1, "Busy: The proxy is full"));
  }

  @Test
  void aStallCountsAgainstEveryRequestThatWaitedBehindIt() throws Exception {
    Schedule schedule = play(1, ScriptedBoltServer.STALL, 1, 2, 3, 4, 5, 6, 7, 8, 9);
    assertThat(latencies(schedule).millis(0)).isGreaterThan(ScriptedBoltServer.STALL_MILLIS - 10.0);
    assertThat(latencies(schedule).withinLimit()).isFalse();
  }

  @Test
  @Timeout(60)
  void asADriverItSoonSendsNothingToAProxyThatIsOnlyARouter() throws IOException {
    try (ScriptedBoltServer sound = new ScriptedBoltServer();
        ScriptedBoltServer slow = new ScriptedBoltServer()) {
      sound.router = slow.address().getHostString() + ":" + slow.address().getPort();
      slow.router = sound.router;
      Endpoint both =
          Product.KEYSTONE.endpoint(
              List.of(sound.address(), slow.address()), Product.KEYSTONE.statements().all());
      AtomicInteger ended = new AtomicInteger();
      try (ConnectionPool pool =
          new ConnectionPool(both.toLeastBusy(), 4, _ -> ended.incrementAndGet())) {
        pool.fill();
        int lastToSlow = 0;
        for (int request = 0; request < lastToSlow + 20; request++) {
          int before = slow.statements.get();
          pool.send(request, 0, new long[Operation.MAX_PARAMETERS]);
          while (ended.get() <= request) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            pool.poll(10);
          }
          lastToSlow = slow.statements.get() > before ? request : lastToSlow;
        }
        assertThat(sound.statements.get()).isGreaterThan(slow.statements.get());

        for (int request = 0; request < 4 && pool.hasIdle(); request++) {
          pool.send(request, 0, new long[Operation.MAX_PARAMETERS]);
          assertThat(request).as("requests beyond the sound proxy's connections").isLessThan(2);
        }
      }
    }
  }

  @Test
  void namesAnAddressThatNobodyListensOn() throws IOException {
    InetSocketAddress address = Programs.freeLoopbackAddress();
    try (LoadGenerator generator = generator(address, 1)) {
      assertThatThrownBy(generator::connect).hasMessageContaining("cannot connect to " + address);
    }
  }

  private Latencies latencies(Schedule schedule) {
    return new Timings(List.of(schedule), startNanos, 1).of(Traffic.TRAVERSALS);
  }

  private Schedule play(int connections, long... ids) throws Exception {
    Schedule schedule = new Schedule(ids.length);
    for (long id : ids) {
      schedule.add(schedule.size() * 200_000L, Traffic.TRAVERSALS, Operation.RINGS, id);
    }
    try (ScriptedBoltServer server = new ScriptedBoltServer();
        LoadGenerator generator = generator(server.address(), connections)) {
      generator.connect();
      startNanos = System.nanoTime();
      assertThat(generator.run(List.of(schedule), startNanos, 1)).isTrue();
    }
    return schedule;
  }

  private static LoadGenerator generator(InetSocketAddress address, int connections)
      throws IOException {
    Product keystone = Product.KEYSTONE;
    return new LoadGenerator(
        keystone.endpoint(List.of(address), keystone.statements().all()), 1, connections);
  }
}
