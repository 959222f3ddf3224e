package keystone.node.history;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keystone.blob.Urgency;
import keystone.model.catalog.CatalogTrail;
import keystone.model.catalog.CutoffLog;
import keystone.model.catalog.Feed;
import keystone.model.io.Level;
import keystone.runtime.Fiber;
import keystone.store.history.HistoryLayout;
import keystone.wire.directory.ClusterImage;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.Dating;
import keystone.wire.history.Epoch;
import keystone.wire.history.EpochLinks;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;

/**
 * Adds epochs to the archive (A3 to A5), and deletes those that no checkpoint precedes. Its methods
 * block the calling fiber.
 */
final class Epochs {
  private final Shards shards;
  private final EndPoll poll;
  private final CatalogTrail catalogs;

  /** A turn may have begun just before the last epoch was logged. */
  private long leastFrontier;

  /** How far this node's clock was ahead of the directory's time at the last epoch. */
  private long leadMillis;

  private String lastHeader = "";
  private EpochLinks lastLinks = EpochLinks.NONE;

  Epochs(NodeCalls calls, CatalogTrail catalogs) {
    this.catalogs = catalogs;
    shards = new Shards(calls);
    poll = new EndPoll(calls);
  }

  /**
   * Archives all from the frontier to the turn's version.
   *
   * @param askedAtMillis this node's time as it asked for that version
   */
  void add(Coordinator turn, long askedAtMillis) {
    HistoryReply now = turn.now();
    ClusterImage image = turn.image();
    long after = turn.state().archive().frontier();
    if (after < leastFrontier) {
      return;
    }
    List<ChangeFileRef> files =
        new ArrayList<>(shards.archive(now, image, image.placements(), after));
    files.addAll(new FarEnds(turn, shards, poll, files).answer());
    Dating dating = withLeapOfOwnClock(now.dating(), askedAtMillis);
    long doubtMillis = image.has(Level.THIRD) ? dating.doubtMillis() : 0;
    Epoch epoch =
        new Epoch(
            image.level(),
            after,
            now.version(),
            dating.millis(),
            now.nextId(),
            turn.state().archive().header(),
            catalogs.between(after, image.catalog()),
            files,
            linksAfter(turn),
            image.catalog().feed().isOn()
                ? now.cutoffs().since(after, image.catalog())
                : CutoffLog.EMPTY,
            now.lineage());
    ByteBuffer encoded = epoch.encode();
    String header =
        turn.uploads()
            .put(
                nonce -> turn.layout().epoch(epoch, doubtMillis, encoded.remaining(), nonce),
                encoded);
    lastHeader = header;
    lastLinks = epoch.links();
    Stream<String> needed = unconfirmed(files, turn).map(ChangeFileRef::name);
    turn.confirm(Stream.concat(needed, Stream.of(header)).toList());
    HistoryCommand advance = new HistoryCommand.Advance(after, now.version(), header);
    leastFrontier = Fiber.await(turn.directory().apply(advance)).state().archive().frontier();
    leadMillis = Math.max(0, askedAtMillis - now.timeMillis());
  }

  /**
   * A leader that has slept may answer before it has heard any node's time. So this node's clock
   * counts if it has gained since the last epoch. One that stays ahead is left to the others' vote.
   */
  private Dating withLeapOfOwnClock(Dating told, long ownMillis) {
    return ownMillis - leadMillis > told.millis() + Dating.ROUGHNESS_MILLIS
        ? Dating.between(told.earliestMillis(), ownMillis)
        : told;
  }

  /**
   * Only shards' files, which span the epoch, are left to the coordinator (A5). But a node of the
   * first level leaves it its feed records too, and those cannot be told from spills. After a long
   * stall, the first spills may have been swept.
   */
  private static Stream<ChangeFileRef> unconfirmed(List<ChangeFileRef> files, Coordinator turn) {
    HistoryState.Archive archive = turn.state().archive();
    boolean hasFirstLevelNode =
        turn.image().nodes().stream()
            .anyMatch(node -> node.alive() && !Level.SECOND.isIn(node.levels().newest()));
    return files.stream()
        .filter(file -> file.through() > archive.start())
        .filter(file ->
            hasFirstLevelNode
                || (file.after() == archive.frontier() && file.through() == turn.now().version()));
  }

  /** They reach back as far as a cursor of the change feed can (D4). */
  private EpochLinks linksAfter(Coordinator turn) {
    HistoryState.Archive archive = turn.state().archive();
    Feed feed = turn.image().catalog().feed();
    if (!feed.isOn() || archive.frontier() <= Math.max(feed.since(), archive.start())) {
      return EpochLinks.NONE;
    }
    EpochLinks.Link previous = archive.latest();
    if (!previous.header().equals(lastHeader)) {
      byte[] bytes =
          Fiber.await(
              turn.uploads()
                  .blobs()
                  .get(previous.header(), 0, previous.sizeBytes(), Urgency.DURABILITY));
      lastLinks = Epoch.decode(bytes, previous.header()).links();
      lastHeader = previous.header();
    }
    return lastLinks.next(previous);
  }

  /** Also deletes the history of the clusters that have been released (K8). */
  static void sweep(Coordinator turn) {
    HistoryState state = turn.state();
    if (state.inheritance().released()) {
      for (long cluster : state.inheritance().clusters()) {
        HistoryLayout other = new HistoryLayout(cluster, 0);
        turn.delete(other.descriptionFolder(), _ -> true);
        other.archiveFolders().forEach(folder -> turn.delete(folder, _ -> true));
      }
    }
    long start = state.archive().start();
    int firstOwnerEpoch =
        state.checkpoints().stream()
            .filter(Checkpoint::isScheduled)
            .mapToInt(Checkpoint::ownerEpoch)
            .min()
            .orElse(turn.layout().ownerEpoch());
    for (String folder : turn.layout().archiveFolders()) {
      turn.delete(
          folder,
          entry -> entry.layout().ownerEpoch() < firstOwnerEpoch || entry.through() <= start);
    }
    turn.log(new HistoryCommand.Swept(start));
  }
}
