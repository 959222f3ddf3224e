package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.KeystoneException;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Watchdog;
import keystone.runtime.Fiber;
import org.junit.jupiter.api.Test;

/**
 * A proxy's four loops are themselves what is short. Each handles all that is ready in a turn and
 * answers at its end, a refusal takes its time too, and a write holds no place while it commits.
 */
final class BusyLoopsTest {
  private static final int CONNECTIONS_A_LOOP = 2_000;
  private static final long EVENT_NANOS = 40_000;

  private final SimulatedLane lane = new SimulatedLane(1024, 0);
  private final RandomGenerator random = lane.simulation.random();
  private final Watchdog watchdog = new Watchdog(lane.loop);
  private final List<BusyLoop> loops = Stream.generate(BusyLoop::new).limit(4).toList();
  private final List<Long> servedMillis = new ArrayList<>();

  @Test
  void threeTimesTheirCapacityIsServedSoon() {
    offer(3, 2_000);
    offer(18, 5_000);

    offer(18, 10_000);

    assertThat(servedMillis.size()).isGreaterThan(140_000);
    assertThat(servedMillis.stream().filter(millis -> millis > 125).count())
        .isLessThan(servedMillis.size() / 100);
  }

  private void offer(int perLoopAndMilli, int millis) {
    servedMillis.clear();
    lane.eachMillisecond(millis, () -> loops.forEach(loop -> loop.offer(perLoopAndMilli)));
  }

  private final class BusyLoop {
    private final Admission admission = new Admission(lane.loop, lane.ledger, 1024, () -> {});
    private List<Runnable> ready = new ArrayList<>();
    private long turnEndNanos = lane.loop.nowNanos();
    private int idle = CONNECTIONS_A_LOOP;

    void offer(int requests) {
      for (int i = 0; i < requests && idle > 0; i++, idle--) {
        long sentNanos = lane.loop.nowNanos();
        ready.add(() -> Fiber.start(lane.loop, () -> serve(sentNanos)));
      }
      if (lane.loop.nowNanos() - turnEndNanos >= 0) {
        List<Runnable> due = ready;
        ready = new ArrayList<>();
        double luck = Math.exp(0.5 * random.nextGaussian());
        turnEndNanos = lane.loop.nowNanos() + (long) (luck * due.size() * EVENT_NANOS);
        lane.loop.addCpuNanos((turnEndNanos - lane.loop.nowNanos()) / loops.size());
        due.forEach(lane.loop::execute);
      }
    }

    private void serve(long sentNanos) {
      Lifeline lifeline = watchdog.watch(0, () -> {});
      TransactionMeter meter = admission.open("all", lifeline);
      try {
        meter.beginStep();
        meter.start();
        if (random.nextInt(7) < 3) {
          meter.stop();
        }
        IntStream.range(0, 3).forEach(_ -> awaitAnswer(lifeline));
        meter.endStep();
        servedMillis.add(NANOSECONDS.toMillis(turnEndNanos - sentNanos));
      } catch (KeystoneException _) {
        awaitAnswer(lifeline);
        lifeline.sleep(admission.restAfterRefusalNanos());
      }
      meter.close();
      watchdog.forget(lifeline);
      idle++;
    }

    private void awaitAnswer(Lifeline lifeline) {
      boolean[] answered = {false};
      long nanos =
          Math.max(0, turnEndNanos - lane.loop.nowNanos())
              + (long) (3e6 * random.nextExponential());
      lane.loop.schedule(
          nanos,
          () ->
              ready.add(() -> {
                answered[0] = true;
                lifeline.wake();
              }));
      lifeline.await(() -> answered[0]);
    }
  }
}
