package keystone.proxy.transaction;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keystone.proxy.commit.Unconfirmed;
import keystone.query.graph.Footprint;
import keystone.query.result.RowSink;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the rows of one run of a statement that writes, in an explicit transaction, so that it
 * can be run again unseen. Rows that are too many for a replay go straight on.
 */
final class HeldRows implements RowSink {

  private final RowSink client;
  private final List<@Nullable Object[]> rows = new ArrayList<>();
  private boolean mayGoOn;
  private long bytes;

  HeldRows(RowSink client) {
    this.client = client;
  }

  /** Starts a run. No row of a short write may leave before it is confirmed. */
  void start(Attempt attempt) {
    rows.clear();
    bytes = 0;
    mayGoOn = !attempt.isShort();
  }

  @Override
  public void row(@Nullable Object[] row) {
    rows.add(row);
    if (bytes <= History.MAX_ROW_BYTES) {
      bytes += Footprint.of(Arrays.asList(row));
    }
    if (bytes > History.MAX_ROW_BYTES) {
      if (!mayGoOn) {
        throw new Unconfirmed();
      }
      deliver();
    }
  }

  void deliver() {
    rows.forEach(client::row);
    rows.clear();
  }
}
