package keystone.store.read;

import keystone.model.read.Rows;
import keystone.store.column.Shapes;
import keystone.store.memory.MemoryTable;
import keystone.store.memory.Visibility;
import keystone.store.tier.Fetches;
import org.jspecify.annotations.Nullable;

/**
 * What one attempt at a read works with.
 *
 * <p>This and the views that hang from it are made anew for each message. They are few, and being
 * young, they can be pointed at old arrays without the collector's write barrier doing any work.
 */
public final class ReadContext {
  /** After so many, only the round's bytes limit how much it fetches. */
  private static final int MAX_SHORT_ROUNDS = 8;

  final Visibility visibility;
  final Fetches fetches;
  final Shapes shapes;
  final @Nullable MemoryTable ownChanges;
  final int[] selection;
  final Rows rows;
  final ReadLimits limits;
  final int rowBudget;
  final int attempt;

  /** The stored rows looked at so far, which bounds the time that one reply takes. */
  long examinedRows;

  /** Those of the target in hand that would have passed, but have been deleted. */
  long hiddenRows;

  /** What {@link #rows} take, as {@link RowEmitter} counts. */
  long replyBytes;

  /** What a scan's first step should aim for, in case that fills the reply. */
  int firstStepRows;

  /** The most that the first step in any partition should aim for. */
  long openingRows = Long.MAX_VALUE;

  /** As how many short rounds the scan's earlier replies count, which fell short of its limit. */
  int earlierShortRounds;

  private int rowsGuessed;

  ReadContext(
      Visibility visibility,
      Fetches fetches,
      Shapes shapes,
      @Nullable MemoryTable ownChanges,
      int[] selection,
      Rows rows,
      ReadLimits limits,
      int rowBudget,
      int attempt) {
    this.limits = limits;
    this.visibility = visibility;
    this.fetches = fetches;
    this.shapes = shapes;
    this.ownChanges = ownChanges;
    this.selection = selection;
    this.rows = rows;
    this.rowBudget = rowBudget;
    this.attempt = attempt;
  }

  /** The same reply so far, for a later attempt, which may be another reader's. */
  ReadContext resumed(int[] newSelection, int newRowBudget, int newAttempt) {
    ReadContext context =
        new ReadContext(
            visibility,
            fetches,
            shapes,
            ownChanges,
            newSelection,
            rows,
            limits,
            newRowBudget,
            newAttempt);
    context.examinedRows = examinedRows;
    context.replyBytes = replyBytes;
    return context;
  }

  /**
   * How many of so many rows that are being fetched are expected to pass a scan's filters. At first
   * all are. Each round that falls short of a limit divides that by four, so that rows which fail
   * cost a few rounds, and not one each.
   */
  int expectedToPass(int beingFetched) {
    return beingFetched >> 2 * Math.clamp(earlierShortRounds + attempt - 1, 0, MAX_SHORT_ROUNDS);
  }

  /** The same, for one more row. */
  boolean expectsNextToPass() {
    return isOutOfBytes() || expectedToPass(rowsGuessed) < expectedToPass(++rowsGuessed);
  }

  /** Whether the reply, or the round of fetches, should take no more. */
  boolean isOutOfBytes() {
    return replyBytes >= limits.replyBytes() || fetches.wantedBytes() >= limits.fetchBytes();
  }

  /**
   * Whether a step that has just missed for the first time should end with what it had before. If
   * so, the miss is withdrawn: the read holds enough fetched bytes already.
   */
  boolean withdrawsMiss() {
    boolean withdraws = fetches.wantedCount() > 0 && fetches.heldBytes() >= limits.fetchBytes();
    if (withdraws) {
      fetches.truncateWanted(0);
    }
    return withdraws;
  }
}
