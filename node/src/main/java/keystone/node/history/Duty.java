package keystone.node.history;

import java.util.concurrent.CancellationException;
import keystone.blob.BlobException;
import keystone.model.KeystoneException;
import keystone.model.io.FormatException;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Work that runs on one fiber at a time, and that is simply begun again if the cluster or the
 * bucket fails it.
 */
final class Duty {
  private static final Logger LOG = LoggerFactory.getLogger(Duty.class);

  private final Loop loop;
  private boolean running;

  Duty(Loop loop) {
    this.loop = loop;
  }

  boolean isRunning() {
    return running;
  }

  void startIfIdle(Runnable work) {
    if (!running) {
      running = true;
      var _ =
          Fiber.submit(
                  loop,
                  () -> {
                    work.run();
                    return true;
                  })
              .whenComplete((_, failure) -> loop.execute(() -> ended(failure)));
    }
  }

  /** What a loop's task throws ends the process. */
  private void ended(@Nullable Throwable failure) {
    running = false;
    if (failure != null) {
      switch (BlobException.unwrap(failure)) {
        case KeystoneException _, FormatException _, BlobException _, CancellationException _ ->
            LOG.debug("Work on the history will be begun again", failure);
        default -> throw new IllegalStateException("Work on the history has failed", failure);
      }
    }
  }
}
