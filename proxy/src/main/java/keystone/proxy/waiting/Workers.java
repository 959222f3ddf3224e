package keystone.proxy.waiting;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Threads for long computations that cannot give way, so that they stall no loop. */
public record Workers(Executor executor) {
  public static final Workers INLINE = new Workers(Runnable::run);

  /**
   * Blocks the calling fiber until the work is done, and throws what it threw. If the lifeline ends
   * the wait first, work that has not started is skipped.
   */
  public <T> T call(Supplier<T> work, Lifeline lifeline) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(work, executor);
    try {
      if (!result.isDone()) {
        result.whenCompleteAsync((_, _) -> lifeline.wake(), lifeline.loop());
        lifeline.await(result::isDone);
      }
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      result.cancel(false);
    }
  }
}
