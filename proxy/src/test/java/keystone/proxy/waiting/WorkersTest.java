package keystone.proxy.waiting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.runtime.Fiber;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

class WorkersTest {
  @Test
  void aTimeoutEndsTheWaitAndTheWorkIsSkipped() {
    Simulation simulation = new Simulation(1);
    SimProcess loop = simulation.newProcess("proxy");
    List<Runnable> queue = new ArrayList<>();
    List<String> done = new ArrayList<>();
    CompletableFuture<Boolean> call =
        Fiber.submit(
            loop,
            () ->
                new Workers(queue::add)
                    .call(() -> done.add("work"), new Watchdog(loop).watch(100, () -> {})));
    assertThatThrownBy(() -> simulation.await(call, Duration.ofSeconds(1)))
        .hasMessageContaining("timeout of 100 ms");
    queue.forEach(Runnable::run);
    assertThat(done).isEmpty();
  }
}
