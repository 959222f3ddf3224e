package keystone.node.upkeep;

import java.util.BitSet;
import keystone.directory.client.NodeAgent;
import keystone.node.primary.Primaries;
import keystone.node.primary.Primary;
import keystone.node.replica.Agenda;
import keystone.node.replica.Copy;
import keystone.node.replica.Replicas;
import keystone.wire.directory.PartitionRequest;

/**
 * Tells the balancer each partition's size and heat, a slice of them on every tick. A partition
 * that has never held anything is not reported. One that is no longer used is, until the balancer's
 * average of its heat has faded. After that it is reported to each new leader, and when its turn
 * comes, which makes up for a lost report. Call it on the node's loop only.
 */
public final class LoadReports {
  private static final int PERIOD_SECONDS = 3;
  private static final int PERIOD_TICKS = 10 * PERIOD_SECONDS;

  private final Replicas replicas;
  private final Primaries primaries;
  private final NodeAgent agent;
  private final Agenda agenda;
  private final BitSet owed = new BitSet();
  private long[] lastIndexes = {};
  private long[] heats = {};

  /** No less than what this node's reports have left in the balancer's average. */
  private double[] fading = {};

  private long leader;
  private int lastInTurn;
  private long ticks;

  public LoadReports(Replicas replicas, Primaries primaries, NodeAgent agent) {
    this.replicas = replicas;
    this.primaries = primaries;
    this.agent = agent;
    this.agenda = replicas.agendas().add("load reports", this::dueAt);
  }

  /** Takes the number of the directory's leader. A new one knows of no partition's load. */
  public void heard(long newLeader) {
    if (leader != newLeader) {
      leader = newLeader;
      primaries.forEach(primary -> owe(primary.partition()));
    }
  }

  public void tick() {
    if (lastIndexes.length == 0) {
      lastIndexes = new long[replicas.count()];
      heats = new long[replicas.count()];
      fading = new double[replicas.count()];
    }
    ticks++;
    lastInTurn = primaries.after(lastInTurn);
    if (lastInTurn >= 0) {
      owe(lastInTurn);
    }
    for (int partition : agenda.due(ticks)) {
      long previousIndex = lastIndexes[partition];
      lastIndexes[partition] = lastIndex(partition);
      long records = previousIndex == 0 ? 0 : Math.max(0, lastIndexes[partition] - previousIndex);
      long reads = replicas.get(partition).takeReadCount();
      Primary primary = primaries.get(partition);
      heats[partition] = 0;
      if (primary != null) {
        report(primary, records, reads);
      }
      fading[partition] =
          Math.max(
              (double) heats[partition],
              fading[partition] * (1 - PartitionRequest.ReportLoad.HEAT_SMOOTHING));
      // An install may shrink it later, with no new record.
      owed.set(partition, primary != null && replicas.get(partition).hasUninstalled());
    }
  }

  private void owe(int partition) {
    owed.set(partition);
    agenda.wake(partition);
  }

  private long dueAt(int partition) {
    boolean hasNews =
        owed.get(partition)
            || fading[partition] >= 1
            || replicas.get(partition).hasReads()
            || lastIndex(partition) != lastIndexes[partition];
    return hasNews ? ticks + Math.floorMod(partition - ticks, PERIOD_TICKS) : Agenda.NEVER;
  }

  private long lastIndex(int partition) {
    Copy copy = replicas.get(partition).copy();
    return copy == null ? 0 : copy.log().lastIndex();
  }

  /** The reads and writes a second that were last reported, or 0 unless this is its primary. */
  public long heat(int partition) {
    return partition < heats.length ? heats[partition] : 0;
  }

  private void report(Primary primary, long records, long reads) {
    Copy copy = primary.copy();
    long sizeBytes = copy.data().manifest().sizeBytes() + copy.flushableBytes();
    if (sizeBytes > Replicas.IDLE_LOG_BYTES) {
      // A write is two records, and this replica serves only its share of the reads.
      long heat = (records / 2 + reads * primary.placement().inSync().size()) / PERIOD_SECONDS;
      heats[primary.partition()] = heat;
      agent.send(
          new PartitionRequest.ReportLoad(primary.partition(), primary.epoch(), sizeBytes, heat));
    }
  }
}
