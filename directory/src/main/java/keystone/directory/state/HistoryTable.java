package keystone.directory.state;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteReader;
import keystone.wire.directory.SessionCommand;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryBounds;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryState;
import keystone.wire.settings.ClusterSettings;
import org.jspecify.annotations.Nullable;

/** The checkpoints with their catalogs, and how far the archive reaches (K1, A5). */
public final class HistoryTable {
  private final NavigableMap<Long, Catalog> catalogs = new TreeMap<>();
  private final List<Checkpoint> checkpoints = new ArrayList<>();
  private final List<HistoryState.KeptKey> unarchivedKeys = new ArrayList<>();
  private long maxKeepSeconds;
  private HistoryState.Archive archive = HistoryState.NONE.archive();
  private HistoryState.Inheritance inheritance = HistoryState.Inheritance.NONE;
  private HistoryState state = HistoryState.NONE;
  private boolean archiving;
  private long erasedAt;
  private long rebuiltAt;
  private @Nullable ClusterSettings settings;

  public HistoryState state() {
    return state;
  }

  /**
   * The catalog of the checkpoint at this version, if there is one. It may lack its users, teams
   * and roles unless the checkpoint is still being taken.
   */
  public @Nullable Catalog catalogOf(long version) {
    return catalogs.get(version);
  }

  /** The bounds, given the latest version. An archive that begins later needs nothing before it. */
  public HistoryBounds bounds(long version) {
    return new HistoryBounds(
        archiving ? archive.start() : version,
        archiving ? archive.frontier() : version,
        inheritance.released() ? inheritance.clusters() : List.of(),
        inheritance.version());
  }

  /** Comes before the command is applied. */
  void beginErasure(long version) {
    erasedAt = version;
  }

  /** Comes before the command is applied. */
  void endRebuild(long version) {
    rebuiltAt = version;
  }

  /** They would pair the rebuilt rows with the constraints of before (Q5). */
  void dropUnfinishedBetween(long after, long before) {
    checkpoints.replaceAll(each ->
        !each.isReady() && each.isBetween(after, before)
            ? each.in(Checkpoint.Stage.DROPPING)
            : each);
  }

  void apply(Command.ChangeHistory change, long version, int ownerEpoch) {
    switch (change.command()) {
      case HistoryCommand.Limit(long seconds) -> limit(seconds);
      case HistoryCommand.Settle settle -> settle(settle);
      case HistoryCommand.Take(String name, long keepSeconds, long takerKey) -> {
        if (state.named(name).isEmpty() && keepSeconds <= maxKeepSeconds && !state.isFull()) {
          checkpoints.add(
              new Checkpoint(
                  version,
                  name,
                  Checkpoint.Stage.TAKING,
                  true,
                  ownerEpoch,
                  change.timeMillis(),
                  change.membersSeconds(),
                  keepSeconds,
                  takerKey));
        }
      }
      case HistoryCommand.Schedule(long after, long keepSeconds, boolean prompt) -> {
        if (state.scheduled().stream().allMatch(each -> each.version() <= after)) {
          checkpoints.add(
              new Checkpoint(
                  version,
                  Checkpoint.SCHEDULED + version,
                  Checkpoint.Stage.TAKING,
                  prompt,
                  ownerEpoch,
                  change.timeMillis(),
                  change.membersSeconds(),
                  keepSeconds));
          beginArchive(version);
        }
      }
      case HistoryCommand.Describe(long at, String name) ->
          checkpoints.replaceAll(each ->
              each.is(at, name) && !each.isDropped() ? each.in(Checkpoint.Stage.READY) : each);
      case HistoryCommand.Drop(long at, String name) -> drop(at, name);
      case HistoryCommand.Forget forget -> forget(forget, version);
      case HistoryCommand.Advance(long after, long through, String header) -> {
        if (after == archive.frontier() && !state.isTakenBack(through)) {
          archive = new HistoryState.Archive(archive.swept(), archive.start(), through, header);
        }
      }
      case HistoryCommand.Swept(long through) ->
          archive =
              new HistoryState.Archive(
                  Math.max(archive.swept(), through),
                  archive.start(),
                  archive.frontier(),
                  archive.header());
      case HistoryCommand.Inherit(List<Long> clusters) -> {
        if (inheritance.clusters().isEmpty()) {
          inheritance =
              new HistoryState.Inheritance(clusters, version, change.membersSeconds(), false);
        }
      }
      case HistoryCommand.InheritMore(List<Long> clusters) ->
          inheritance =
              new HistoryState.Inheritance(
                  Stream.concat(inheritance.clusters().stream(), clusters.stream())
                      .distinct()
                      .toList(),
                  inheritance.version(),
                  inheritance.sinceSeconds(),
                  inheritance.released());
      case HistoryCommand.Release() -> release(version);
      case HistoryCommand.Reinstate rebuilt -> restartArchive(rebuilt, change, version, ownerEpoch);
      case HistoryCommand.Pass(),
          HistoryCommand.OutdateWrites(),
          HistoryCommand.Follow _,
          HistoryCommand.Unfollow _ -> {}
    }
    publish();
  }

  void drop(long version, String name) {
    checkpoints.replaceAll(
        each -> each.is(version, name) ? each.in(Checkpoint.Stage.DROPPING) : each);
    publish();
  }

  void keep(SessionCommand.KeepKey key, long version) {
    unarchivedKeys.add(new HistoryState.KeptKey(version, key));
    publish();
  }

  /** Comes after the last command of an entry, since any of them may have changed the catalog. */
  void endEntry(long version, Catalog catalog) {
    if (!checkpoints.isEmpty() && checkpoints.getLast().version() == version) {
      catalogs.put(version, catalog);
    }
  }

  /** Only a checkpoint's description needs its accounts. Reads of it go by today's (K5). */
  void dropDescribedAccounts() {
    catalogs.replaceAll((version, catalog) ->
        checkpoints.stream()
                .anyMatch(
                    each -> each.version() == version && each.stage() == Checkpoint.Stage.TAKING)
            ? catalog
            : catalog.withAccountsOf(Catalog.EMPTY));
  }

  NavigableMap<Long, Catalog> copyOfCatalogs() {
    return new TreeMap<>(catalogs);
  }

  private void limit(long seconds) {
    maxKeepSeconds = settings == null ? seconds : settings.maxKeep().toSeconds();
  }

  /** A new cluster has no limit, and so takes no named checkpoint, until it has a coordinator. */
  private void settle(HistoryCommand.Settle change) {
    if (Objects.equals(settings, change.former())) {
      settings = change.next();
      if (maxKeepSeconds > 0) {
        limit(maxKeepSeconds);
      }
    }
  }

  private void beginArchive(long version) {
    if (!archiving) {
      archive =
          new HistoryState.Archive(
              archive.start() == 0 ? version : archive.swept(), version, version, "");
    }
  }

  /** It goes on from the rebuilt copies' version if it can, and else skips the loss (Q5). */
  private void restartArchive(
      HistoryCommand.Reinstate rebuilt,
      Command.ChangeHistory change,
      long version,
      int ownerEpoch) {
    long frontier =
        rebuilt.archived() >= Math.max(1, archive.frontier()) ? rebuilt.archived() : version;
    archive = new HistoryState.Archive(archive.swept(), archive.start(), frontier, "");
    HistoryCommand next = new HistoryCommand.Schedule(version - 1, maxKeepSeconds, true);
    apply(
        new Command.ChangeHistory(next, change.timeMillis(), change.membersSeconds()),
        version,
        ownerEpoch);
  }

  private void forget(HistoryCommand.Forget forget, long version) {
    checkpoints.removeIf(each -> each.isDropped() && each.is(forget.version(), forget.name()));
    catalogs.keySet().retainAll(checkpoints.stream().map(Checkpoint::version).toList());
    if (archiving) {
      long start =
          checkpoints.stream()
              .filter(Checkpoint::isScheduled)
              .mapToLong(Checkpoint::version)
              .findFirst()
              .orElse(version);
      archive =
          new HistoryState.Archive(archive.swept(), start, archive.frontier(), archive.header());
    }
  }

  /** Their history goes with the next sweep, which without an archive nothing else would bring. */
  private void release(long version) {
    if (!archiving && !inheritance.released()) {
      archive = new HistoryState.Archive(archive.swept(), version, version, "");
    }
    inheritance =
        new HistoryState.Inheritance(
            inheritance.clusters(), inheritance.version(), inheritance.sinceSeconds(), true);
  }

  private void publish() {
    archiving = checkpoints.stream().anyMatch(Checkpoint::isScheduled);
    // Without an archive there is no rebuild.
    unarchivedKeys.removeIf(each -> !archiving || each.version() <= archive.frontier());
    state =
        new HistoryState(
            List.copyOf(checkpoints),
            maxKeepSeconds,
            archive,
            inheritance,
            erasedAt,
            settings,
            List.copyOf(unarchivedKeys),
            rebuiltAt);
  }

  void read(ByteReader in, int format, Catalog current) {
    HistoryState saved = HistoryState.read(in);
    checkpoints.addAll(saved.checkpoints());
    maxKeepSeconds = saved.maxKeepSeconds();
    archive = saved.archive();
    inheritance = saved.inheritance();
    erasedAt = saved.erasedAt();
    rebuiltAt = saved.rebuiltAt();
    settings = saved.settings();
    unarchivedKeys.addAll(saved.unarchivedKeys());
    catalogs.putAll(CapturedState.readCatalogs(in, format, current));
    publish();
  }
}
