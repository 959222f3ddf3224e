package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Who holds one partition.
 *
 * @param changedAt the version of the latest change to any field
 * @param epoch rises with every change of members or primary, from 1
 * @param term the epoch at which the primary was appointed
 * @param inSync the copies that hold every replicated record, one a node, the primary first. Some
 *     may be dead: see {@link ClusterImage#isAlive}
 * @param targets the nodes that ought to hold it, the preferred primary first. The primary brings
 *     in those that lack a live copy, and the directory then drops the rest
 * @param pinned whether an operator has asked that its copies stay in memory
 */
public record Placement(
    int partition,
    long changedAt,
    long epoch,
    long term,
    List<CopyId> inSync,
    List<Integer> targets,
    boolean pinned) {

  /** How many copies a partition should have. */
  public static final int COPIES = 3;

  /** A placement that is not pinned. */
  public Placement(
      int partition,
      long changedAt,
      long epoch,
      long term,
      List<CopyId> inSync,
      List<Integer> targets) {
    this(partition, changedAt, epoch, term, inSync, targets, false);
  }

  public CopyId primary() {
    return inSync.getFirst();
  }

  /** The backup that would lead next, and that reads turn to if the primary is slow; or null. */
  public @Nullable CopyId successor() {
    for (int i = 0; i < targets.size(); i++) {
      CopyId copy = copyOn(targets.get(i));
      if (copy != null && copy.node() != primary().node()) {
        return copy;
      }
    }
    return null;
  }

  /** The in-sync copy on a node, dead or alive, or null. */
  public @Nullable CopyId copyOn(int node) {
    for (int i = 0; i < inSync.size(); i++) {
      if (inSync.get(i).node() == node) {
        return inSync.get(i);
      }
    }
    return null;
  }

  /** Whether the node holds the partition or ought to. */
  public boolean involves(int node) {
    return copyOn(node) != null || targets.contains(node);
  }

  public static Placement read(ByteReader in) {
    return new Placement(
        in.readVarInt(),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarLong(),
        List.copyOf(in.readList(CopyId::read)),
        List.copyOf(in.readList(ByteReader::readVarInt)),
        in.readBoolean());
  }

  public void write(ByteWriter out) {
    out.writeVarInt(partition);
    out.writeVarLong(changedAt);
    out.writeVarLong(epoch);
    out.writeVarLong(term);
    // The leader writes each change for many proxies, so this avoids iterators and lambdas.
    out.writeVarInt(inSync.size());
    for (int i = 0; i < inSync.size(); i++) {
      inSync.get(i).write(out);
    }
    out.writeVarInt(targets.size());
    for (int i = 0; i < targets.size(); i++) {
      out.writeVarInt(targets.get(i));
    }
    out.writeBoolean(pinned);
  }
}
