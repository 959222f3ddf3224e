package keystone.proxy.transaction;

import java.util.ArrayDeque;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.read.Speculation;
import keystone.query.graph.Footprint;
import keystone.query.result.RowSink;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a statement's rows may leave for the client. While they are held, the statement can
 * run again unseen.
 */
final class ResultBuffer implements RowSink {
  /** For how long rows are held. */
  enum Hold {
    /** A read's, while they may spare its speculation a recheck. */
    WHILE_SPECULATIVE,
    /** A write's in an explicit transaction, until the statement has ended. */
    UNTIL_END,
    /** An auto-commit write's. Only these are held even if they are too many for a replay. */
    UNTIL_COMMIT
  }

  private final RowSink client;
  private final Hold hold;
  private final History history;
  private final boolean recorded;
  private @Nullable ArrayDeque<@Nullable Object[]> rows;
  private long bytes;

  /** Whose rows are being held. Null once they flow. */
  private @Nullable Attempt attempt;

  /** Rows that leave are recorded in the history, or else rule a replay out. */
  ResultBuffer(RowSink client, Hold hold, History history, boolean recorded) {
    this.client = client;
    this.hold = hold;
    this.history = history;
    this.recorded = recorded;
  }

  /** Comes before each run of the statement. */
  void restart(Attempt next) {
    attempt = hold != Hold.WHILE_SPECULATIVE || next.speculation() != null ? next : null;
    rows = null;
    bytes = 0;
  }

  @Override
  public void row(@Nullable Object[] row) {
    if (attempt == null) {
      send(row);
      return;
    }
    if (rows == null) {
      rows = new ArrayDeque<>();
    }
    rows.add(row);
    long rowBytes = Footprint.ofRow(row);
    bytes += rowBytes;
    if (hold == Hold.UNTIL_COMMIT) {
      attempt.charge(rowBytes);
    } else if (bytes > History.MAX_ROW_BYTES
        || (hold == Hold.WHILE_SPECULATIVE && !mayStandAlone(attempt))) {
      attempt.requireUpToDate();
      deliver();
    }
  }

  /** Sends what is held. It does nothing if called again, even after the client has failed. */
  void deliver() {
    ArrayDeque<@Nullable Object[]> held = rows;
    attempt = null;
    rows = null;
    while (held != null && !held.isEmpty()) {
      send(held.remove());
    }
  }

  private void send(@Nullable Object[] row) {
    if (recorded) {
      history.addRow(row);
    } else {
      history.lose();
    }
    client.row(row);
  }

  private static boolean mayStandAlone(Attempt attempt) {
    Speculation speculation = attempt.speculation();
    return speculation != null && speculation.mayStandAlone();
  }
}
