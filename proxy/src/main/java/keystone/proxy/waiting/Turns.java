package keystone.proxy.waiting;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Lets only a few tasks of each key into an executor's queue at once, so that a key with many takes
 * turns with the others. Thread-safe.
 */
public final class Turns<K> {
  private final int atOnce;
  private final Map<K, Line> lines = new HashMap<>();

  private static final class Line {
    final Queue<Runnable> waiting = new ArrayDeque<>();
    int passed;
  }

  public Turns(int atOnce) {
    this.atOnce = atOnce;
  }

  /** An executor for one key's tasks. A key must always be given the same executor behind it. */
  public Executor of(K key, Executor behind) {
    return task -> {
      if (enter(key, task)) {
        pass(key, task, behind);
      }
    };
  }

  private void pass(K key, Runnable task, Executor behind) {
    behind.execute(() -> {
      try {
        task.run();
      } finally {
        Runnable next = leave(key);
        if (next != null) {
          pass(key, next, behind);
        }
      }
    });
  }

  private synchronized boolean enter(K key, Runnable task) {
    Line line = lines.computeIfAbsent(key, _ -> new Line());
    if (line.passed == atOnce) {
      line.waiting.add(task);
      return false;
    }
    line.passed++;
    return true;
  }

  /** Returns the task that takes its place, if any. */
  private synchronized @Nullable Runnable leave(K key) {
    Line line = Objects.requireNonNull(lines.get(key));
    Runnable next = line.waiting.poll();
    if (next == null && --line.passed == 0) {
      lines.remove(key);
    }
    return next;
  }
}
