package keystone.query.execution;

import keystone.model.read.Rows;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/** A read that lets other tasks send theirs before it first waits, so that they share a round. */
final class TurnTakingRead implements Read {
  private final Read read;
  private @Nullable Runnable passTurn;

  TurnTakingRead(Read read, Runnable passTurn) {
    this.read = read;
    this.passTurn = passTurn;
  }

  @Override
  public @Nullable Rows next() {
    if (passTurn != null) {
      passTurn.run();
      passTurn = null;
    }
    return read.next();
  }

  @Override
  public void close() {
    read.close();
  }
}
