package keystone.directory.state;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.directory.LogPosition;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;

/**
 * How far each storage process is known to have written its log, by incarnation. A folder that
 * returns with less is an old one (P7).
 */
public final class LogPositions {
  private final SortedMap<Integer, Long> byIncarnation = new TreeMap<>();

  /** It is 0 if nothing is known, as for the processes of earlier releases. */
  public long of(int incarnation) {
    return byIncarnation.getOrDefault(incarnation, 0L);
  }

  /** Whether a folder that holds these runs lacks something that the process has written. */
  public boolean isAheadOf(int incarnation, List<LogPosition> runs) {
    long reached = of(incarnation);
    return reached > 0
        && runs.stream().noneMatch(run -> run.incarnation() == incarnation && run.end() >= reached);
  }

  /** A process that has been forgotten stays so, since its node may have forgotten it too. */
  void raise(Map<Integer, Long> positions, List<NodeInfo> nodes) {
    positions.forEach((incarnation, position) -> {
      if (of(incarnation) > 0 || nodes.stream().anyMatch(at -> at.incarnation() == incarnation)) {
        byIncarnation.merge(incarnation, position, Math::max);
      }
    });
  }

  /** Forgets the processes that have been replaced, unless an in-sync set still names them. */
  public void prune(List<NodeInfo> nodes, List<Placement> placements) {
    BitSet needed = new BitSet();
    nodes.forEach(node -> needed.set(node.incarnation()));
    for (Placement placement : placements) {
      placement.inSync().forEach(copy -> needed.set(copy.incarnation()));
    }
    byIncarnation.keySet().removeIf(incarnation -> !needed.get(incarnation));
  }

  void read(ByteReader in) {
    byIncarnation.putAll(readPositions(in));
  }

  void write(ByteWriter out) {
    writePositions(byIncarnation, out);
  }

  static Map<Integer, Long> readPositions(ByteReader in) {
    Map<Integer, Long> positions = new TreeMap<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      positions.put(in.readVarInt(), in.readVarLong());
    }
    return positions;
  }

  static void writePositions(Map<Integer, Long> positions, ByteWriter out) {
    out.writeVarInt(positions.size());
    positions.forEach((incarnation, position) -> {
      out.writeVarInt(incarnation);
      out.writeVarLong(position);
    });
  }
}
