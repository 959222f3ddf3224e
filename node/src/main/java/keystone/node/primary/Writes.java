package keystone.node.primary;

import java.util.List;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.node.replica.NodeSettings;
import keystone.store.Store;
import keystone.store.job.RowSizes;
import keystone.wire.Peer;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.OutcomeReply;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply;
import keystone.wire.storage.PrepareReply.Status;

/**
 * Takes proxies' prepares and outcomes (W2, W3, W5). Success is answered only once the log is
 * replicated, for a duplicate as much as for the first delivery. Call it on the node's loop only.
 */
public final class Writes {
  /** While a partition cannot replicate, resent messages must not pile up without end. */
  private static final int MAX_WAITERS = 1 << 16;

  private final Primaries primaries;
  private final Store store;
  private final long maxLogBytes;
  private final int maxPrepareBytes;

  public Writes(Primaries primaries, Store store, NodeSettings settings) {
    this.store = store;
    this.maxPrepareBytes = settings.requestBytes();
    this.primaries = primaries;
    this.maxLogBytes = 4L * settings.partitionLogBytes();
  }

  /** Takes the message undecoded, since all of it but the partition is the record's body. */
  public void prepare(Peer from, ByteReader message) {
    ByteReader rest = new ByteReader(message.array(), message.position(), message.remaining());
    Prepare prepare = Prepare.read(message);
    int partition = rest.readVarInt();
    TransactionId id = prepare.id();
    primaries.pacer().countPrepare(id);
    Primary primary = primaries.get(partition);
    Status status = primary == null ? Status.NOT_PRIMARY : admit(primary, prepare, rest);
    if (primary == null || status != Status.PREPARED) {
      from.send(new PrepareReply(partition, id, status));
    } else if (primary.waiterCount() < MAX_WAITERS) {
      primary.whenReplicated(replicated ->
          from.send(
              new PrepareReply(partition, id, replicated ? Status.PREPARED : Status.NOT_PRIMARY)));
    }
  }

  public void outcome(Peer from, Outcome outcome) {
    int partition = outcome.partition();
    TransactionId id = outcome.id();
    Primary primary = primaries.get(partition);
    if (primary != null && primary.copy().pending().containsKey(id)) {
      primary.logOutcome(id, outcome.version());
    } else if (primary == null || !isSettled(primary, outcome)) {
      from.send(new OutcomeReply(partition, id, false));
      return;
    }
    if (primary.waiterCount() < MAX_WAITERS) {
      primary.whenReplicated(
          replicated -> from.sendLazily(new OutcomeReply(partition, id, replicated)));
    }
  }

  /** Logs the prepare unless it is a duplicate or is refused. */
  private Status admit(Primary primary, Prepare prepare, ByteReader encoded) {
    TransactionId id = prepare.id();
    long snapshot = prepare.snapshot();
    if (primary.copy().pending().containsKey(id) || primary.hasCommitted(id, snapshot)) {
      return Status.PREPARED;
    }
    if (snapshot < primary.floorVersion()) {
      return Status.TOO_OLD;
    }
    if (encoded.remaining() > Prepare.MAX_BYTES) {
      return Status.TOO_LARGE;
    }
    if (encoded.remaining() > maxPrepareBytes || primaries.pressure().isFilledBy(id)) {
      return Status.FILLS_NODE;
    }
    if (primary.isFull()
        || primary.copy().flushableBytes() > maxLogBytes
        || primary.waiterCount() >= MAX_WAITERS) {
      return Status.OVERLOADED;
    }
    List<Change> changes = prepare.changes();
    if (primary.copy().data().conflict(snapshot, changes) != null) {
      return Status.CONFLICT;
    }
    RowSizes.Verdict rows =
        store.checkRows(primary.copy().data(), id, changes, encoded.remaining());
    if (rows != RowSizes.Verdict.FITS) {
      return rows == RowSizes.Verdict.TOO_LARGE ? Status.ROW_TOO_LARGE : Status.OVERLOADED;
    }
    ByteWriter body = primaries.body();
    body.writeRaw(encoded.array(), encoded.position(), encoded.remaining());
    primary.logPrepare(id, snapshot, changes, body);
    return Status.PREPARED;
  }

  /**
   * Whether an outcome that matches nothing pending needs nothing done. A commit that is neither in
   * the log nor flushed was prepared in a later term, of which this node has not heard.
   */
  private static boolean isSettled(Primary primary, Outcome outcome) {
    return outcome.version() <= primary.copy().data().manifest().version()
        || primary.hasCommitted(outcome.id(), outcome.version() - 1);
  }
}
