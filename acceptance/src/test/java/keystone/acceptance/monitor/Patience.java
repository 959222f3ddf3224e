package keystone.acceptance.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.function.BooleanSupplier;

/** Waits for what a process does in its own time. */
public final class Patience {
  private Patience() {}

  public static void await(BooleanSupplier condition) throws InterruptedException {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(3));
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).as("the time, while waiting").isBefore(deadline);
      Thread.sleep(100);
    }
  }
}
