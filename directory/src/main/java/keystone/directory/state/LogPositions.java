package keystone.directory.state;

import java.util.BitSet;
import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.directory.LogEnds;
import keystone.wire.directory.LogPosition;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;

/**
 * How far each storage process is known to have written its log, by incarnation. A folder that
 * returns with less is an old one (P7).
 */
public final class LogPositions {
  private final EndsByIncarnation byIncarnation = new EndsByIncarnation();

  /** It is 0 if nothing is known, as for the processes of earlier releases. */
  public long of(int incarnation) {
    return byIncarnation.get(incarnation);
  }

  /** Whether a folder that holds these runs lacks something that the process has written. */
  public boolean isAheadOf(int incarnation, List<LogPosition> runs) {
    long reached = of(incarnation);
    return reached > 0
        && runs.stream().noneMatch(run -> run.incarnation() == incarnation && run.end() >= reached);
  }

  /** A process that has been forgotten stays so, since its node may have forgotten it too. */
  void raise(LogEnds positions, List<NodeInfo> nodes) {
    for (int i = 0; i < positions.size(); i++) {
      int incarnation = positions.incarnation(i);
      if (of(incarnation) > 0 || nodes.stream().anyMatch(at -> at.incarnation() == incarnation)) {
        byIncarnation.raise(incarnation, positions.end(i));
      }
    }
  }

  /** Forgets the processes that have been replaced, unless an in-sync set still names them. */
  public void prune(List<NodeInfo> nodes, List<Placement> placements) {
    BitSet needed = new BitSet();
    nodes.forEach(node -> needed.set(node.incarnation()));
    for (Placement placement : placements) {
      placement.inSync().forEach(copy -> needed.set(copy.incarnation()));
    }
    byIncarnation
        .incarnations()
        .filter(incarnation -> !needed.get(incarnation))
        .forEach(byIncarnation::forget);
  }

  void read(ByteReader in) {
    in.readList(LogPosition::read).forEach(at -> byIncarnation.raise(at.incarnation(), at.end()));
  }

  void write(ByteWriter out) {
    out.writeList(
        byIncarnation
            .incarnations()
            .mapToObj(incarnation -> new LogPosition(incarnation, of(incarnation)))
            .toList(),
        LogPosition::write);
  }
}
