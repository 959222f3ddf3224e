package keystone.node.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import keystone.node.log.PartitionLog;
import keystone.node.log.Records;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.wire.Peer;
import keystone.wire.storage.Append;
import keystone.wire.storage.AppendReply;
import keystone.wire.storage.AppendReply.Status;

/**
 * Takes primaries' appends, for backups and joiners alike (P1, P4). Records are logged at once, and
 * acknowledged when they are durable. Call it on the node's loop only.
 */
public final class Backups {
  private final NodeParts node;
  private final Joiners joiners;
  private final IntConsumer leaveOffice;
  private final int[] touched = new int[1];

  /**
   * @param leaveOffice is told of a partition in which another primary has shown a later epoch
   */
  public Backups(NodeParts node, Joiners joiners, IntConsumer leaveOffice) {
    this.node = node;
    this.joiners = joiners;
    this.leaveOffice = leaveOffice;
  }

  public void append(Peer from, Append append) {
    if (append.process() != node.replicas().process()) {
      return;
    }
    if (append.wantedBytes() > 0) {
      node.pressure().wantRoom(append.wantedBytes());
    }
    prefetch(append.entries());
    List<AppendReply.Entry> replies = new ArrayList<>(append.entries().size());
    for (Append.Entry entry : append.entries()) {
      Replica replica = node.replicas().find(entry.partition());
      if (replica != null && accepts(replica, entry)) {
        replies.add(follow(replica, entry));
      }
    }
    if (append.urgent() && append.entries().isEmpty()) {
      // A probe is timed beside real appends, so it must take as long.
      node.wal().addProbe();
    }
    long process = append.process();
    long number = append.number();
    node.wal()
        .whenDurable(() ->
            from.send(
                new AppendReply(
                    process,
                    number,
                    node.wal().durableEnd(),
                    node.pressure().flushAboveBytes(),
                    node.pressure().room(),
                    replies)));
    if (append.urgent()) {
      node.wal().syncSoon();
    } else {
      node.wal().syncLater();
    }
  }

  /**
   * Each entry is of another partition, so applying it is a chain of cache misses. In this short
   * loop the chains of many entries overlap. Java has no prefetch instruction, so it keeps a sum.
   */
  private void prefetch(List<Append.Entry> entries) {
    int sum = 0;
    for (int i = 0; i < entries.size(); i++) {
      Replica replica = node.replicas().find(entries.get(i).partition());
      sum += replica == null ? 0 : replica.touch();
    }
    touched[0] += sum;
  }

  private boolean accepts(Replica replica, Append.Entry entry) {
    if (replica.copy() == null
        || replica.serial() != entry.serial()
        || entry.epoch() < replica.promisedEpoch()) {
      return false;
    }
    if (entry.epoch() > replica.promisedEpoch()) {
      leaveOffice.accept(entry.partition());
      replica.promise(entry.epoch());
    }
    return true;
  }

  private AppendReply.Entry follow(Replica replica, Append.Entry entry) {
    PartitionLog log = replica.heldCopy().log();
    long previous = entry.previousIndex();
    if (previous > log.lastIndex()) {
      return reply(replica, entry, Status.MISSING, log.lastIndex());
    }
    if (previous >= log.baseIndex() && log.termAt(previous) != entry.previousTerm()) {
      return reply(replica, entry, Status.MISSING, replica.heldCopy().replicatedIndex());
    }
    long matched = merge(replica, entry);
    replica.noteReplicated(Math.min(matched, entry.replicatedIndex()));
    joiners.installIfJoining(replica);
    boolean cold = joiners.isWarming(entry.partition());
    return reply(replica, entry, cold ? Status.MATCHED_COLD : Status.MATCHED, matched);
  }

  /**
   * Skips the records that the log already has, and truncates only where it differs, so a late or
   * repeated append undoes nothing. Returns the index of the entry's last record.
   */
  private static long merge(Replica replica, Append.Entry entry) {
    PartitionLog log = replica.heldCopy().log();
    long index = entry.previousIndex();
    for (Records records = new Records(entry.bytes(), entry.offset(), entry.length());
        records.next(); ) {
      index++;
      if (index > log.baseIndex() && !log.has(index, records.term())) {
        if (index <= log.lastIndex()) {
          replica.truncateAfter(index - 1);
        }
        int start = records.start();
        replica.follow(entry.bytes(), start, entry.offset() + entry.length() - start);
        return log.lastIndex();
      }
    }
    return index;
  }

  private static AppendReply.Entry reply(
      Replica replica, Append.Entry entry, Status status, long index) {
    Copy copy = replica.heldCopy();
    return new AppendReply.Entry(
        entry.partition(), entry.epoch(), entry.serial(), status, index, copy.replicatedIndex());
  }
}
