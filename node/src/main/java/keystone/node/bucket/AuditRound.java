package keystone.node.bucket;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One walk of an {@link ObjectAudit} through the partitions, which lists each as it gets there. */
final class AuditRound<T> {
  private final int partitions;
  private final long led;
  private final IntFunction<List<T>> objects;
  private final ArrayDeque<T> queue = new ArrayDeque<>();
  private int nextPartition;
  private int latestObjects;

  AuditRound(int partitions, IntPredicate leads, IntFunction<List<T>> objects) {
    this.partitions = partitions;
    this.objects = objects;
    led = IntStream.range(0, partitions).filter(leads).count();
  }

  @Nullable T next() {
    while (queue.isEmpty() && nextPartition < partitions) {
      queue.addAll(objects.apply(nextPartition++));
      latestObjects = queue.isEmpty() ? latestObjects : queue.size();
    }
    return queue.poll();
  }

  boolean isAtStart() {
    return nextPartition == 0;
  }

  boolean hasEnded() {
    return queue.isEmpty() && nextPartition == partitions;
  }

  /** As many as if each partition that the node leads were like the latest. */
  long expectedObjects() {
    return led * latestObjects;
  }
}
