package keystone.proxy.management;

import java.util.List;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.catalog.CatalogEdit;
import keystone.proxy.records.IdempotencyKey;
import keystone.proxy.retry.Replays;
import keystone.query.gds.GraphsInUse;
import keystone.query.gds.ProjectedGraphs;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's administrative calls, through all of its attempts. Changes of users, teams and
 * expiry are <em>held</em> until the commit. The others are <em>made</em> at once, and never again.
 * Calls on projected graphs are made again, on the graphs that they first met.
 */
public final class AdministrativeCalls {

  /** How many calls of each kind came before some point of the transaction. */
  public record Position(int made, int held) {
    static final Position START = new Position(0, 0);
    static final Position NEVER = new Position(Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  private final CallLog<Boolean> made = new CallLog<>();
  private final CallLog<CatalogEdit> held = new CallLog<>();
  private final boolean readOnly;
  private final @Nullable IdempotencyKey key;
  private @Nullable GraphsInUse graphs;
  private boolean holds = true;
  private boolean hasLookedAgain;
  private Position settled = Position.START;

  /** Takes whether the transaction may only read, and its idempotency key. */
  public AdministrativeCalls(boolean readOnly, @Nullable IdempotencyKey key) {
    this.readOnly = readOnly;
    this.key = key;
  }

  public static KeystoneException writeInReadMode() {
    return new KeystoneException(
        ErrorCode.ACCESS_MODE, "Writing in read access mode is not allowed");
  }

  /** The end of the last statement whose result the client has. */
  public Position settled() {
    return settled;
  }

  public Position position() {
    return new Position(made.position(), held.position());
  }

  /** Comes before the transaction's statements are replayed. */
  public void beginReplay() {
    if (graphs != null) {
      graphs.beginReplay();
    }
  }

  /** For when nothing so far will be replayed. */
  public void forgetGraphs() {
    if (graphs != null) {
      graphs.forget();
    }
  }

  /** Comes before a replay of the statement that made the calls between these positions. */
  public void seek(Position from, Position to) {
    made.seek(from.made, to.made);
    held.seek(from.held, to.held);
  }

  /** Comes before a run of the latest statement. What earlier runs of it held is decided anew. */
  public void restartStatement() {
    seek(settled, Position.NEVER);
    held.truncate();
    if (graphs != null) {
      graphs.endReplay();
    }
  }

  /** Throws if this run has left out a call that an earlier one made. */
  public void requireNoneLeftOut() {
    Replays.requireSame(made.isAtEnd());
  }

  public void settle() {
    settled = position();
  }

  /**
   * For a statement in batches, which has no commit of its own. Its calls outside the batches all
   * act at once, so that they and the batches see each other.
   */
  public void holdNothing() {
    holds = false;
  }

  GraphsInUse graphsAmong(ProjectedGraphs all) {
    if (graphs == null) {
      graphs = new GraphsInUse(all);
    }
    return graphs;
  }

  boolean areKeyed() {
    return key != null;
  }

  @Nullable IdempotencyKey key() {
    return key;
  }

  /** True once for a keyed transaction, which may then be replayed to look at its key again. */
  boolean tryToLookAgain() {
    boolean may = areKeyed() && !hasLookedAgain;
    hasLookedAgain = true;
    return may;
  }

  boolean holds() {
    return holds;
  }

  boolean makeOnce(List<?> call, Supplier<Boolean> action) {
    return made.once(call, action);
  }

  /** The edit that a call asks for, as it was planned when the client first made the call. */
  CatalogEdit hold(List<?> call, Supplier<CatalogEdit> plan) {
    requireWritable();
    return held.once(call, plan);
  }

  void requireWritable() {
    if (readOnly) {
      throw writeInReadMode();
    }
  }
}
