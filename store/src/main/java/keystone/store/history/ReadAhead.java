package keystone.store.history;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import keystone.runtime.Fiber;

/**
 * Works through a list in order, with the requests for the next few items already under way. Call
 * it on a fiber.
 */
public final class ReadAhead {
  private static final int WINDOW = 16;

  private ReadAhead() {}

  public static <T, R> void forEach(
      List<T> items, Function<T, CompletableFuture<R>> request, BiConsumer<T, R> use) {
    ArrayDeque<CompletableFuture<R>> ahead = new ArrayDeque<>();
    for (int at = 0; at < items.size(); at++) {
      while (ahead.size() < WINDOW && at + ahead.size() < items.size()) {
        ahead.add(request.apply(items.get(at + ahead.size())));
      }
      use.accept(items.get(at), Fiber.await(ahead.remove()));
    }
  }
}
