package keystone.store.testing;

import java.util.List;
import keystone.model.change.Change;

/** The protocol's conflict table, stated for one pair of changes at a time. */
public final class ExpectedConflicts {
  private ExpectedConflicts() {}

  /**
   * Whether changes fail on those of a transaction that is pending, or committed after theirs read.
   */
  public static boolean between(List<Change> mine, List<Change> theirs, boolean theirsIsPending) {
    return mine.stream()
        .anyMatch(a ->
            theirs.stream()
                .anyMatch(b -> a.vertex().equals(b.vertex()) && fails(a, b, theirsIsPending)));
  }

  private static boolean fails(Change mine, Change theirs, boolean pending) {
    boolean deletes = theirs instanceof Change.DeleteVertex;
    boolean writesRow =
        deletes || theirs instanceof Change.PutVertex || theirs instanceof Change.PatchVertex;
    boolean shared = theirs instanceof Change.PatchVertex patch && patch.shared();
    return switch (mine) {
      case Change.AddEdge _ -> deletes;
      case Change.EdgeChange edge ->
          deletes || (theirs instanceof Change.EdgeChange other && other.edgeId() == edge.edgeId());
      case Change.PatchVertex patch when patch.shared() ->
          deletes || (pending && writesRow && !shared);
      case Change.PatchVertex _, Change.PutVertex _ -> writesRow;
      case Change.DeleteVertex _ -> writesRow || theirs instanceof Change.EdgeChange;
      case Change.HoldPair pair ->
          deletes
              || (theirs instanceof Change.HoldPair other
                  && other.type() == pair.type()
                  && other.far().equals(pair.far())
                  && !(other.shared() && pair.shared()));
      case Change.HoldName _ -> mine.equals(theirs);
      case Change.AttachSegment _, Change.Capture _ -> false;
    };
  }
}
