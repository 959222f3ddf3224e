package keystone.directory.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.Session;
import keystone.wire.directory.DecisionUpdate;
import keystone.wire.directory.Decisions;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each entry's decisions once, for all the proxies (R5). They are kept, here and there,
 * until every decision as old has finished. So that one stuck decision does not keep all that
 * follow it, the unfinished ones are sent afresh to a proxy that holds mostly finished ones.
 */
final class RecentDecisions {
  /**
   * Starting afresh at this many held for each unfinished one adds at most a third to the bytes.
   */
  private static final int HELD_PER_UNFINISHED = 4;

  private record Entry(DecisionUpdate.Run run, int batchCount) {}

  private final DirectoryState state;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long keptBatches;

  /** Every unfinished decision made after this version is in {@link #entries}. */
  private long completeAfter;

  private long oldestUnfinished;
  private long unfinishedBatches;
  private @Nullable DecisionUpdate whole;

  RecentDecisions(DirectoryState state) {
    this.state = state;
    completeAfter = state.version();
    advance();
  }

  /** Call it after each entry. */
  void advance() {
    whole = null;
    oldestUnfinished = Long.MAX_VALUE;
    unfinishedBatches = 0;
    List<Decisions.Batch> made = new ArrayList<>();
    for (Session session : state.sessions().current()) {
      List<Decisions.Batch> batches = session.decisions().batches();
      unfinishedBatches += batches.size();
      if (!batches.isEmpty()) {
        oldestUnfinished = Math.min(oldestUnfinished, batches.getFirst().version());
      }
      for (int i = batches.size() - 1; i >= 0 && batches.get(i).version() == state.version(); i--) {
        made.add(batches.get(i));
      }
    }
    if (!made.isEmpty()) {
      entries.add(
          new Entry(DecisionUpdate.Run.of(state.version(), new Decisions(made)), made.size()));
      keptBatches += made.size();
    }
    while (!entries.isEmpty()
        && (entries.getFirst().run.version() < oldestUnfinished || isTooMany(keptBatches))) {
      Entry dropped = entries.remove();
      keptBatches -= dropped.batchCount;
      completeAfter = dropped.run.version();
    }
  }

  /** For a proxy that had the decisions of some version, in so many batches. */
  DecisionUpdate since(long heardVersion, int heldBatches) {
    boolean behind = heardVersion < completeAfter && oldestUnfinished <= completeAfter;
    if (behind || isTooMany(heldBatches)) {
      if (whole == null) {
        whole = DecisionUpdate.whole(state.version(), state.sessions().decisions());
      }
      return whole;
    }
    List<DecisionUpdate.Run> runs = new ArrayList<>();
    for (Entry entry : entries.reversed()) {
      if (entry.run.version() <= heardVersion) {
        break;
      }
      runs.add(entry.run);
    }
    return new DecisionUpdate(oldestUnfinished, runs.reversed());
  }

  private boolean isTooMany(long batches) {
    return batches > HELD_PER_UNFINISHED * unfinishedBatches;
  }
}
