package keystone.proxy.attempt;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.io.ByteWriter;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.WriteSet;

/**
 * A transaction's changes as they go to storage nodes, over connections that all transactions
 * share.
 */
public final class OwnChanges {
  // A connection to a storage node breaks when 128 MiB wait in it, and a message may be repeated.
  private static final long MAX_READ_BYTES = 32 << 20;
  private static final long MAX_COMMIT_BYTES = 96 << 20;

  private OwnChanges() {}

  /** Those that a read must see. Throws if they are too large to be sent. */
  static List<Change> seenBy(ReadSpec spec, ReadInput input, WriteSet writes, Lifeline lifeline) {
    List<Change> own = narrowedTo(spec, writes.visibleTo(spec, input.vertices()));
    String what = "A read takes along the transaction's changes that it must see";
    requireFit(own, writes, MAX_READ_BYTES, what, lifeline);
    return own;
  }

  static void requireFitForCommit(List<Change> changes, WriteSet writes, Lifeline lifeline) {
    String what = "A commit takes the transaction's changes to storage";
    requireFit(changes, writes, MAX_COMMIT_BYTES, what, lifeline);
  }

  /** The changes without the properties that the read neither returns, tests nor orders by. */
  public static List<Change> narrowedTo(ReadSpec spec, List<Change> changes) {
    if (changes.isEmpty() || spec.projection().wholeRows()) {
      return changes;
    }
    int[] used = propertiesOf(spec);
    List<Change> narrowed = new ArrayList<>(changes.size());
    for (Change change : changes) {
      narrowed.add(narrowed(change, used));
    }
    return narrowed;
  }

  private static void requireFit(
      List<Change> changes, WriteSet writes, long maxBytes, String what, Lifeline lifeline) {
    // No change takes more than twice as much in a message as on the heap.
    if (2 * writes.sizeBytes() > maxBytes && !fit(changes, maxBytes, lifeline::checkpoint)) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          what
              + ", and they may take at most "
              + (maxBytes >> 20)
              + " MiB as sent. Write in smaller transactions");
    }
  }

  /**
   * Whether the changes take at most so many bytes in a message. It encodes one at a time.
   *
   * @param checkpoint is run between changes
   */
  private static boolean fit(List<Change> changes, long maxBytes, Runnable checkpoint) {
    ByteWriter out = new ByteWriter();
    long bytes = 0;
    for (int i = 0; i < changes.size() && bytes <= maxBytes; i++) {
      out.truncate(0);
      ChangeCodec.write(out, changes.get(i));
      bytes += out.size();
      checkpoint.run();
    }
    return bytes <= maxBytes;
  }

  private static int[] propertiesOf(ReadSpec spec) {
    IntArrayList used = new IntArrayList(spec.projection().properties());
    spec.filters().forEach(filter -> used.add(filter.property()));
    spec.expiries().forEach(expiry -> used.add(expiry.property()));
    switch (spec) {
      case ReadSpec.Fetch _ -> {}
      case ReadSpec.Scan scan -> used.add(scan.limit().orderBy());
      case ReadSpec.EdgeScan scan -> used.add(scan.limit().orderBy());
      case ReadSpec.Expand expand -> {
        used.add(expand.limit().orderBy());
        if (expand.bound() != null) {
          used.add(expand.bound().property());
        }
      }
    }
    int[] sorted = used.toIntArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private static Change narrowed(Change change, int[] used) {
    return switch (change) {
      case Change.PutVertex put -> new Change.PutVertex(put.vertex(), only(put.properties(), used));
      case Change.PatchVertex patch ->
          new Change.PatchVertex(patch.vertex(), only(patch.patch(), used), patch.shared());
      case Change.AddEdge edge ->
          new Change.AddEdge(
              edge.vertex(),
              edge.direction(),
              edge.type(),
              edge.far(),
              edge.edgeId(),
              only(edge.properties(), used));
      case Change.ReplaceEdge edge ->
          new Change.ReplaceEdge(
              edge.vertex(),
              edge.direction(),
              edge.type(),
              edge.far(),
              edge.edgeId(),
              only(edge.properties(), used));
      default -> change;
    };
  }

  private static PropertyMap only(PropertyMap all, int[] used) {
    return all.only(key -> Arrays.binarySearch(used, key) >= 0);
  }
}
