package keystone.proxy.feed;

import java.util.function.Function;
import java.util.function.LongConsumer;
import keystone.directory.client.HistoryClient;
import keystone.directory.client.NodeAgent;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Feed;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Visibility;
import keystone.wire.directory.Mark;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;

/**
 * What a transaction reads the change feed through. Its methods block the fiber.
 *
 * @param version the one that the transaction reads
 * @param mark that version's, unless it is a checkpoint's
 * @param isOfCheckpoint whether that is a checkpoint's
 * @param checkpoint is run between steps of work. It may wait, or throw
 * @param charge takes bytes from the transaction's memory, or gives them back if they are negative
 * @param visibility gives what the user may see now, by a catalog's tokens
 */
public record FeedAccess(
    DirectoryAccess directory,
    ArchiveLinks links,
    Lifeline lifeline,
    long version,
    Mark mark,
    boolean isOfCheckpoint,
    Runnable checkpoint,
    LongConsumer charge,
    long memoryLimitBytes,
    Function<Catalog, Visibility> visibility) {
  /** Takes the catalog of the version, by whose ids a copy of that version may go (D12). */
  public String current(Catalog catalog) {
    if (version < requireOn().since()) {
      throw new KeystoneException(
          ErrorCode.FEED_OFF,
          "The change feed was turned on after the version that this transaction reads");
    }
    return Cursor.after(
        version,
        mark.isKnown() ? mark : latestMark(),
        directory.latestImage(),
        visibility.apply(catalog));
  }

  public String earliest() {
    long first = earliestIn(look());
    Mark later = latestMark();
    return Cursor.after(first, later, directory.latestImage(), sight());
  }

  Visibility sight() {
    return visibility.apply(directory.latestCatalog());
  }

  /** A new cluster decides whether it keeps history once it has chosen its bucket. */
  public void awaitArchive() {
    for (HistoryState state = look().state(); !state.isArchiving(); state = look().state()) {
      if (state.keepsNoHistory()) {
        throw noHistory(ErrorCode.ARGUMENT);
      }
      lifeline.sleep(NodeAgent.HEARTBEAT_NANOS);
    }
  }

  /** A query from there would give nothing, and the current cursor then lead back (D5). */
  void requireNotPastCheckpoint(Cursor cursor) {
    if (isOfCheckpoint && cursor.key().version() > version) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "The change identifier is later than the checkpoint that this transaction reads. Follow it in a transaction without asOf");
    }
  }

  /** Asks the directory, and throws unless the feed has everything after a version. */
  HistoryReply lookFrom(long after) {
    HistoryReply now = look();
    if (after < earliestIn(now)) {
      throw Cursor.refusal(
          after < requireOn().since()
              ? "is from before the change feed was last turned on"
              : "is older than the history that is kept");
    }
    if (after > now.version()) {
      throw Cursor.ofOtherHistory();
    }
    return now;
  }

  /** Throws if a cursor is of another history. An event's is checked again at its epoch (D3). */
  void requireInHistory(Cursor cursor, HistoryReply now) {
    boolean isEvents = cursor.isSealed() || cursor.anchor() instanceof Anchor.InEpoch;
    if ((isEvents && cursor.key().version() > now.state().archive().frontier())
        || (cursor.anchor() instanceof Anchor.None
            && cursor.key().version() > now.oldProxiesUntil())
        || (cursor.anchor() instanceof Anchor.Before(Mark later) && !includes(later, now))) {
      throw Cursor.ofOtherHistory();
    }
  }

  private boolean includes(Mark other, HistoryReply now) {
    Mark known = other.office() == mark.office() ? other : now.lineage().markAt(other.version());
    return other.version() <= now.version()
        && (known.isKnown()
            ? known.equals(other)
            : directory.askHistory(history -> history.markAfter(other), lifeline).isPresent());
  }

  private Mark latestMark() {
    Snapshot latest = directory.awaitSnapshot(lifeline);
    latest.release();
    return latest.mark();
  }

  /** Afterwards the process's catalog is no older than the reply. */
  private HistoryReply look() {
    HistoryReply reply = directory.askHistory(HistoryClient::look, lifeline);
    var _ = latestMark();
    return reply;
  }

  private long earliestIn(HistoryReply now) {
    long since = requireOn().since();
    if (!now.state().isArchiving()) {
      throw noHistory(ErrorCode.FEED_OFF);
    }
    return Math.max(since, now.state().archive().start());
  }

  private Feed requireOn() {
    Feed feed = directory.latestCatalog().feed();
    if (!feed.isOn()) {
      throw new KeystoneException(
          ErrorCode.FEED_OFF,
          "The change feed is off. To turn it on: ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
    }
    return feed;
  }

  private static KeystoneException noHistory(ErrorCode code) {
    return new KeystoneException(
        code,
        "The change feed is read from the archive, and the cluster keeps none. Turn it on with 'keystone admin settings --history'");
  }
}
