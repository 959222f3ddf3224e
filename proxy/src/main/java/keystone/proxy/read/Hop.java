package keystone.proxy.read;

import java.util.BitSet;
import java.util.List;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.column.VertexSet;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;

/**
 * What one read asks of the whole cluster. Its <em>targets</em> are numbered from 0: the rows of
 * the input or, for a scan, the partitions.
 *
 * @param ownChanges the transaction's buffered changes to any of the targets
 */
record Hop(
    ReadSpec spec, ReadInput input, List<Change> ownChanges, int partitionCount, boolean isScan) {
  private static final int[] NO_PARTITIONS = {};

  int targetCount() {
    return isScan() ? partitionCount : input.size();
  }

  long hash(int target) {
    return isScan() ? VertexHash.mix(target) : input.vertices().hash(target);
  }

  int partition(int target, long hash) {
    return isScan() ? target : VertexHash.partition(hash, partitionCount);
  }

  /** Whether a share's input is not the whole, so that its answer's rows need renumbering. */
  boolean isRenumbered(int[] targets) {
    return !isScan() && targets.length != input.size();
  }

  ReadInput inputOf(int[] targets) {
    return isRenumbered(targets) ? input.gather(targets, targets.length) : input;
  }

  /** The same read, of some of its input. */
  Hop narrowedTo(int[] targets) {
    return new Hop(spec, inputOf(targets), ownChanges, partitionCount, isScan);
  }

  int[] partitionsOf(int[] targets) {
    return isScan() ? targets : NO_PARTITIONS;
  }

  List<Change> ownChangesOf(int[] targets, ReadInput share) {
    if (ownChanges.isEmpty() || targets.length == targetCount()) {
      return ownChanges;
    }
    if (isScan()) {
      BitSet partitions = new BitSet(partitionCount);
      for (int partition : targets) {
        partitions.set(partition);
      }
      return ownChanges.stream()
          .filter(change -> partitions.get(change.vertex().partition(partitionCount)))
          .toList();
    }
    VertexSet vertices = VertexSet.of(share.vertices());
    return ownChanges.stream().filter(change -> contains(vertices, change.vertex())).toList();
  }

  private static boolean contains(VertexSet vertices, VertexId vertex) {
    return vertices.indexOf(vertex.label(), vertex.key(), vertex.text()) >= 0;
  }
}
