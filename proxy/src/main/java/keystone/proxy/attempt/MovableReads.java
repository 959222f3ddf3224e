package keystone.proxy.attempt;

import java.util.function.Predicate;
import keystone.model.catalog.Catalog;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.graph.WriteSet;
import org.jspecify.annotations.Nullable;

/** The reads of a long run, which are logged so that it can move to a later snapshot (I5). */
final class MovableReads implements ReadSource {
  private record Cue(ChangedRead read, Runnable action) {}

  private final AttemptReads reads;
  private final ReadLog log;
  private @Nullable ChangedRead changed;
  private @Nullable Cue cue;

  MovableReads(AttemptReads reads, ReadLog log) {
    this.reads = reads;
    this.log = log;
  }

  @Override
  public Read open(ReadSpec planned, ReadInput input, WriteSet overlay, Guess guess) {
    // First, since the action may move it to a snapshot with other cutoffs.
    if (cue != null && cue.read.isLike(planned, input)) {
      Runnable action = cue.action;
      cue = null;
      action.run();
    }
    AttemptReads.Resolved read = reads.resolve(planned, input, overlay);
    return log.note(planned, input, read.own(), reads.send(read, guess));
  }

  void loseLog() {
    log.lose();
  }

  boolean areAllLogged() {
    return log.isWhole();
  }

  void before(ChangedRead read, Runnable action) {
    cue = new Cue(read, action);
  }

  @Nullable ChangedRead changed() {
    return changed;
  }

  /** Moves to a new snapshot, if its catalog suits and it gives every read the same answer. */
  boolean tryToMove(Predicate<Catalog> suits) {
    return reads.moveIf((catalog, storage) -> {
      if (!suits.test(catalog)) {
        return false;
      }
      changed = log.moveTo(storage);
      return changed == null;
    });
  }
}
