package keystone.proxy.transaction;

import java.util.ArrayDeque;
import java.util.Arrays;
import keystone.query.graph.Footprint;
import keystone.query.result.RowSink;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the rows of one run of a statement, so that it can be run again unseen. Rows that are
 * too many for a replay go straight on, once the attempt is known to be up to date.
 */
final class HeldRows implements RowSink {
  private final RowSink client;
  private final Attempt attempt;
  private final boolean writes;
  private final ArrayDeque<@Nullable Object[]> rows = new ArrayDeque<>();
  private long bytes;
  private boolean streaming;

  HeldRows(RowSink client, Attempt attempt, boolean writes) {
    this.client = client;
    this.attempt = attempt;
    this.writes = writes;
  }

  @Override
  public void row(@Nullable Object[] row) {
    if (streaming) {
      client.row(row);
      return;
    }
    rows.add(row);
    bytes += Footprint.of(Arrays.asList(row));
    if (bytes > History.MAX_ROW_BYTES || !(writes || attempt.view().mayAvoidRecheck())) {
      attempt.requireUpToDate();
      deliver();
    }
  }

  /** Sends what is held. It does nothing if called again, even after the client has failed. */
  void deliver() {
    if (!streaming) {
      streaming = true;
      while (!rows.isEmpty()) {
        client.row(rows.remove());
      }
    }
  }
}
