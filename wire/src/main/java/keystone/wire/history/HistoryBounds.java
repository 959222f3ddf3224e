package keystone.wire.history;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What every storage node must keep for the sake of history. Neither version ever falls, and while
 * there is no archive both are the latest.
 *
 * @param start imports after it keep their objects (A8)
 * @param frontier a flush spills the changes after it (A7)
 * @param released the other clusters whose objects may be deleted (K8)
 * @param inheritedAt a version after the restore that took them over, or 0
 */
public record HistoryBounds(long start, long frontier, List<Long> released, long inheritedAt) {
  public static final HistoryBounds UNKNOWN = new HistoryBounds(0, 0, List.of(), 0);

  /** The later of each, since updates may overtake each other. */
  public HistoryBounds orLater(HistoryBounds other) {
    return new HistoryBounds(
        Math.max(start, other.start),
        Math.max(frontier, other.frontier),
        released.size() < other.released.size() ? other.released : released,
        Math.max(inheritedAt, other.inheritedAt));
  }

  /** Whether a cluster may delete an object in some cluster's folder, or with 0 in none. */
  public boolean mayDelete(long ownCluster, long itsCluster) {
    return itsCluster == 0 || itsCluster == ownCluster || released.contains(itsCluster);
  }

  public static HistoryBounds read(ByteReader in) {
    return new HistoryBounds(
        in.readVarLong(), in.readVarLong(), in.readList(ByteReader::readLong), in.readVarLong());
  }

  public void write(ByteWriter out) {
    out.writeVarLong(start);
    out.writeVarLong(frontier);
    out.writeList(released, (cluster, to) -> to.writeLong(cluster));
    out.writeVarLong(inheritedAt);
  }
}
