package keystone.bulk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs one step on several threads. The first failure stops them all and reaches the caller. */
public final class Workers {
  /** Does one piece of the step, and says whether there was one to do. */
  public interface Work {
    boolean next(int worker) throws IOException;
  }

  /** Does something that belongs to one worker. */
  public interface Chore {
    void run(int worker) throws IOException;
  }

  /** Does what is to be done with one of a list's items. */
  public interface ItemTask<T> {
    void run(T item) throws IOException;
  }

  /** Does a numbered piece. */
  public interface Task {
    void run(int worker, int piece) throws IOException;
  }

  private final int count;
  private final Progress progress;
  private final Runnable check;

  public Workers(int count, Progress progress) {
    this(count, progress, () -> {});
  }

  /** The check is run before each piece, and throws if the work is no longer wanted. */
  public Workers(int count, Progress progress, Runnable check) {
    this.check = check;
    this.count = count;
    this.progress = progress;
  }

  public int count() {
    return count;
  }

  /** Several times as many, for a step that mostly waits. */
  public Workers times(int factor) {
    return new Workers(count * factor, progress, check);
  }

  /** The first few, for a step in which each needs much memory. */
  public Workers atMost(long most) {
    return new Workers(Math.clamp(most, 1, count), progress, check);
  }

  public void forEach(String step, int pieces, Task task) {
    AtomicInteger taken = new AtomicInteger();
    AtomicInteger done = new AtomicInteger();
    drain(worker -> {
      int piece = taken.getAndIncrement();
      if (piece < pieces) {
        task.run(worker, piece);
        progress.update(step, (double) done.incrementAndGet() / pieces);
      }
      return piece < pieces;
    });
  }

  /** Starts no more threads than there are items. */
  public <T> void forEach(String step, List<T> items, ItemTask<T> task) {
    atMost(items.size()).forEach(step, items.size(), (_, at) -> task.run(items.get(at)));
  }

  public void onEach(Chore chore) {
    drain(worker -> {
      chore.run(worker);
      return false;
    });
  }

  public void drain(Work work) {
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int worker = i;
      threads.add(
          Thread.ofPlatform()
              .name("bulk-" + worker)
              .uncaughtExceptionHandler((_, thrown) -> failure.compareAndSet(null, thrown))
              .start(() -> repeat(work, worker, failure)));
    }
    join(threads, failure);
    switch (failure.get()) {
      case null -> {}
      case RuntimeException exception -> throw exception;
      case Error error -> throw error;
      case Throwable other -> throw new BulkException("interrupted", other);
    }
  }

  private void repeat(Work work, int worker, AtomicReference<@Nullable Throwable> failure) {
    try {
      boolean more = true;
      while (more && failure.get() == null) {
        check.run();
        more = work.next(worker);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Even when interrupted, waits for every thread: the caller is about to clean up after them. */
  private static void join(List<Thread> threads, AtomicReference<@Nullable Throwable> failure) {
    for (Thread thread : threads) {
      while (thread.isAlive()) {
        try {
          thread.join();
        } catch (InterruptedException e) {
          failure.compareAndSet(null, e);
        }
      }
    }
  }
}
