package keystone.node.replica;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keystone.node.log.LogEntries;
import keystone.store.Store;
import keystone.store.partition.Partition;
import org.jspecify.annotations.Nullable;

/**
 * A slot for every partition of the cluster, whether or not this node holds it. Only {@link
 * #count}, {@link #find} and {@link #process} may be called off the node's loop.
 */
public final class Replicas {
  /** A log this short holds no write, only the starts of terms. */
  public static final int IDLE_LOG_BYTES = 16;

  private final LogEntries entries;
  private final Store store;
  private final Agendas agendas = new Agendas(this);
  private final BitSet held = new BitSet();
  private final BitSet written = new BitSet();
  private volatile Replica[] slots = {};
  private volatile long process;
  private @Nullable List<Replica> holding;
  private long memoryBytes;
  private long swappedBytes;
  private long logBytes;
  private long ledBytes;
  private Consumer<Replica> installer = _ -> {};

  public Replicas(LogEntries entries, Store store) {
    this.entries = entries;
    this.store = store;
  }

  /** Replays what the write-ahead log held, and runs a task after each copy. */
  public void restore(LogEntries.Replay recovered, Runnable afterEach) {
    setCount(recovered.partitionCount());
    recovered
        .copies()
        .forEach((partition, saved) -> {
          slots[partition].restore(saved);
          afterEach.run();
        });
  }

  /** Makes the slots, once the number of partitions is known. It never changes afterwards. */
  public void setCount(int partitionCount) {
    if (slots.length == 0) {
      Replica[] made = new Replica[partitionCount];
      Arrays.setAll(made, partition -> new Replica(this, partition));
      slots = made;
    } else if (slots.length != partitionCount) {
      throw new IllegalStateException(
          "the log is of %d partitions, but the cluster has %d"
              .formatted(slots.length, partitionCount));
    }
  }

  /** The number of partitions, or 0 while it is not known. */
  public int count() {
    return slots.length;
  }

  public Replica get(int partition) {
    return slots[partition];
  }

  /** The slot for a number that came in a message, if there is such a partition. */
  public @Nullable Replica find(int partition) {
    Replica[] all = slots;
    return partition >= 0 && partition < all.length ? all[partition] : null;
  }

  /** Those that hold a copy now, in order. In a wide cluster they are few among the slots. */
  public List<Replica> all() {
    if (holding == null) {
      holding = held.stream().mapToObj(this::get).toList();
    }
    return holding;
  }

  /** Those whose logs hold writes, in order. */
  public Stream<Replica> written() {
    return written.stream().mapToObj(this::get);
  }

  public Agendas agendas() {
    return agendas;
  }

  /** The number by which messages name this process, or 0 before it has its placements. */
  public long process() {
    return process;
  }

  public void setProcess(long process) {
    this.process = process;
  }

  /** The highest version of any commit or manifest that is held here. */
  public long newestVersion() {
    return all().stream()
        .map(Replica::copy)
        .mapToLong(copy -> copy == null ? 0 : copy.newestVersion())
        .max()
        .orElse(0);
  }

  /** What logs and unflushed changes take of the heap. */
  public long memoryBytes() {
    return memoryBytes;
  }

  /** The size of all logs. */
  public long logBytes() {
    return logBytes;
  }

  /** What the unflushed writes of the partitions that this node leads take, swapped out or not. */
  public long ledBytes() {
    return ledBytes;
  }

  public long swappedBytes() {
    return swappedBytes;
  }

  /** Sets who is told as soon as a replica's new manifest is replicated. */
  public void onInstallable(Consumer<Replica> listener) {
    installer = listener;
  }

  void installable(Replica replica) {
    installer.accept(replica);
  }

  LogEntries entries() {
    return entries;
  }

  Partition newData(int partition) {
    return store.newPartition(partition, slots.length);
  }

  BitSet held() {
    return held;
  }

  void copyReplaced(Replica replica) {
    held.set(replica.partition(), replica.copy() != null);
    holding = null;
  }

  /** Adds a replica's figures to the node's totals, or with a sign of -1 takes them out. */
  void addToTotals(Replica replica, int sign) {
    memoryBytes += sign * replica.memoryBytes();
    swappedBytes += sign * (replica.unflushedBytes() - replica.memoryBytes());
    logBytes += (long) sign * replica.logBytes();
    ledBytes += replica.isLed() ? sign * replica.unflushedBytes() : 0;
  }

  void changed(Replica replica) {
    accounted(replica);
    agendas.changed(replica.partition());
  }

  void accounted(Replica replica) {
    written.set(replica.partition(), replica.flushableBytes() > IDLE_LOG_BYTES);
    agendas.logAdvanced(replica.partition());
  }
}
