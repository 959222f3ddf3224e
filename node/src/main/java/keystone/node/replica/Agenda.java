package keystone.node.replica;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The partitions for which one repeated chore has work, so that the others cost it nothing.
 *
 * <p>The chore gives a function that says when a partition is next due, and changes nothing. That
 * alone puts a partition to sleep. It is asked again after every change of the partition's copy,
 * role or placement, unless it has been added as ignoring writes, and when the time that it gave
 * has come. Whatever else it reads must go to {@link #dependOn} or {@link #wake}, which {@link
 * Agendas#checkSleepers} enforces in tests.
 *
 * <p>The clock is the chore's own: nanoseconds, ticks or versions. Call it on the node's loop only.
 */
public final class Agenda {
  public static final long NOW = Long.MIN_VALUE;

  /** Until something changes. */
  public static final long NEVER = Long.MAX_VALUE;

  private final Agendas all;
  private final String chore;
  private final IntToLongFunction dueAt;
  private final BitSet awake = new BitSet();
  private final TreeSet<Alarm> alarms =
      new TreeSet<>(Comparator.comparingLong(Alarm::at).thenComparingInt(Alarm::partition));
  private final Int2ObjectMap<Alarm> alarmOf = new Int2ObjectOpenHashMap<>();
  private @Nullable Object shared;

  private record Alarm(long at, int partition) {}

  Agenda(Agendas all, String chore, IntToLongFunction dueAt) {
    this.all = all;
    this.chore = chore;
    this.dueAt = dueAt;
  }

  /** The time for a chore that has no deadlines. */
  public static long nowIf(boolean hasWork) {
    return hasWork ? NOW : NEVER;
  }

  /** Takes what the function reads of the whole node, and wakes every copy if that has changed. */
  public void dependOn(Object nodeWide) {
    if (!nodeWide.equals(shared)) {
      shared = nodeWide;
      awake.or(all.held());
    }
  }

  public void wake(int partition) {
    awake.set(partition);
  }

  /** The partitions that are due, in order. Each stays awake, so it needs no waking for a retry. */
  public int[] due(long now) {
    all.deliver();
    while (!alarms.isEmpty() && alarms.first().at <= now) {
      int partition = alarms.removeFirst().partition;
      alarmOf.remove(partition);
      awake.set(partition);
    }
    for (int at = awake.nextSetBit(0); at >= 0; at = awake.nextSetBit(at + 1)) {
      all.countLook();
      long due = dueAt.applyAsLong(at);
      if (due > now || due == NEVER) {
        sleep(at, due);
      }
    }
    for (int partition = 0; partition < all.checkedCount(); partition++) {
      if (!awake.get(partition) && dueAt.applyAsLong(partition) < alarmAt(partition)) {
        throw new IllegalStateException(
            "partition %d sleeps, but has work for %s".formatted(partition, chore));
      }
    }
    return awake.stream().toArray();
  }

  /** The same, for a chore that has no deadlines. */
  public int[] due() {
    return due(NOW);
  }

  void wake(BitSet partitions) {
    awake.or(partitions);
  }

  /** An earlier alarm stays, since it costs only one look. */
  private void sleep(int partition, long until) {
    awake.clear(partition);
    if (until < alarmAt(partition)) {
      Alarm alarm = new Alarm(until, partition);
      Alarm later = alarmOf.put(partition, alarm);
      if (later != null) {
        alarms.remove(later);
      }
      alarms.add(alarm);
    }
  }

  private long alarmAt(int partition) {
    Alarm alarm = alarmOf.get(partition);
    return alarm == null ? NEVER : alarm.at;
  }
}
