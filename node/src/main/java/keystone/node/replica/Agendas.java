package keystone.node.replica;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntToLongFunction;

/**
 * Tells every {@link Agenda} of a node of every change of a partition, so that whoever makes one
 * need not know who cares. Call it on the node's loop, unless a method says otherwise.
 */
public final class Agendas {
  private final Replicas replicas;
  private final List<Agenda> agendas = new ArrayList<>();
  private final List<Agenda> followingWrites = new ArrayList<>();
  private final BitSet changed = new BitSet();
  private final BitSet advanced = new BitSet();
  private final Queue<Replica> read = new ConcurrentLinkedQueue<>();
  private boolean checks;
  private long looks;

  Agendas(Replicas replicas) {
    this.replicas = replicas;
  }

  /** Makes one on which every copy is awake. The function is as {@link Agenda} describes. */
  public Agenda add(String chore, IntToLongFunction dueAt) {
    followingWrites.add(addIgnoringWrites(chore, dueAt));
    return followingWrites.getLast();
  }

  /**
   * The same for a function that goes only by a partition's placement, role and manifests. Most
   * changes are writes, and each look at a partition misses the processor's caches.
   */
  public Agenda addIgnoringWrites(String chore, IntToLongFunction dueAt) {
    Agenda agenda = new Agenda(this, chore, dueAt);
    agenda.wake(held());
    agendas.add(agenda);
    return agenda;
  }

  public void changed(int partition) {
    changed.set(partition);
  }

  /** Says that its log has grown, or has been applied or replicated further, with no manifest. */
  void logAdvanced(int partition) {
    advanced.set(partition);
  }

  /** From now on, each agenda also walks all partitions, and throws if one with work sleeps. */
  public void checkSleepers() {
    checks = true;
  }

  /** How often a partition has been asked whether it has work, apart from those walks. */
  public long lookCount() {
    return looks;
  }

  /** Any thread may call. */
  void changedByRead(Replica replica) {
    read.add(replica);
  }

  void deliver() {
    for (Replica replica = read.poll(); replica != null; replica = read.poll()) {
      replica.readsDelivered();
      logAdvanced(replica.partition());
    }
    if (!changed.isEmpty()) {
      agendas.forEach(agenda -> agenda.wake(changed));
      changed.clear();
    }
    if (!advanced.isEmpty()) {
      followingWrites.forEach(agenda -> agenda.wake(advanced));
      advanced.clear();
    }
  }

  BitSet held() {
    return replicas.held();
  }

  void countLook() {
    looks++;
  }

  int checkedCount() {
    return checks ? replicas.count() : 0;
  }
}
