package keystone.directory.state;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Feed;
import keystone.model.catalog.Index;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.RestoreFence;
import keystone.model.catalog.Unique;
import keystone.model.io.Level;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.Listing;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.TimeCommand;
import keystone.wire.directory.UniqueCommand;
import keystone.wire.history.HistoryCommand;

/** The catalog, with its counters and what is listed beside it for its indexes. */
final class CatalogTable {
  /** Half a megabyte, or minutes of a property that is rarely written. */
  final ListingLog outliers = new ListingLog(65_536);

  /** Two megabytes, or most of a second of the largest cluster's writes. */
  final ListingLog values = new ListingLog(262_144);

  private final Predicate<Level> activeLevels;
  private Catalog catalog;
  private long version;
  int lastIndexId;

  /** The last id that was given before the second level, or that came with a backup. */
  int lastInheritedId;

  SettingVersions settings = SettingVersions.NONE;

  // What they were before the entry, and the session's command, that is being applied.
  private SettingVersions settingsBeforeEntry = SettingVersions.NONE;
  private SettingVersions settingsBeforeCommand = SettingVersions.NONE;

  CatalogTable(Catalog catalog, Predicate<Level> activeLevels) {
    this.catalog = catalog;
    this.activeLevels = activeLevels;
  }

  Catalog current() {
    return catalog;
  }

  void beginEntry(long entryVersion) {
    version = entryVersion;
    settingsBeforeEntry = settings;
  }

  void beginCommand() {
    settingsBeforeCommand = settings;
  }

  void edit(Consumer<CatalogEditor> change) {
    CatalogEditor editor = new CatalogEditor(catalog, version);
    if (has(Level.THIRD)) {
      editor.uniques().avoidFirstLabels(inheritedLabels());
    }
    change.accept(editor);
    if (has(Level.SECOND)) {
      editor.uniques().spareCheckAfter(inheritedLabels());
    }
    catalog = editor.result();
  }

  /** Each constraint took the first free label, so no more were used than ids, or than places. */
  private int inheritedLabels() {
    return has(Level.THIRD) ? Math.min(lastInheritedId, Unique.MAX_COUNT) : lastInheritedId;
  }

  /** Takes back all of the changes if one is refused. */
  void allOrNone(Runnable changes) {
    Catalog catalogBefore = catalog;
    int indexIdBefore = lastIndexId;
    SettingVersions settingsBefore = settings;
    try {
      changes.run();
    } catch (KeystoneException refused) {
      catalog = catalogBefore;
      lastIndexId = indexIdBefore;
      settings = settingsBefore;
      throw refused;
    }
  }

  /** Throws if the setting has been overtaken (C4). */
  void noteSetting(long seenVersion, SessionCommand setting) {
    // Cutoffs only rise, so the order of two does not matter.
    boolean overwrites = has(Level.SECOND) && !(setting instanceof TimeCommand.Expire);
    (overwrites ? settingsBeforeCommand : settingsBeforeEntry)
        .requireNoneSince(seenVersion, setting);
    settings = has(Level.SECOND) ? settings.with(setting, version) : SettingVersions.ofAll(version);
  }

  void makeTokens(SessionCommand.MakeTokens names) {
    edit(editor -> editor.makeTokens(names));
    if (names.properties().stream().anyMatch(LabelMarks::isMark)) {
      extendIndexes();
    }
  }

  /** Returns the id of its last part. */
  int createIndex(IndexCommand.CreateIndex index) {
    edit(editor -> editor.createIndex(lastIndexId + 1, index));
    lastIndexId += index.labelsOrTypes().size();
    int id = lastIndexId;
    extendIndexes();
    return id;
  }

  /** Returns its id, or 0 if there was none. */
  int dropIndex(String name) {
    int id =
        catalog.indexes().stream()
            .filter(index -> index.name().equals(name))
            .mapToInt(Index::id)
            .findAny()
            .orElse(0);
    edit(editor -> editor.dropIndex(name));
    return id;
  }

  /** Returns its id. */
  int declareUnique(UniqueCommand.DeclareUnique unique, long session) {
    edit(editor -> editor.declareUnique(lastIndexId + 1, unique, session));
    return ++lastIndexId;
  }

  /** Returns the id of its successor, or 0 if there was nothing to start. */
  int releaseKey(Catalog.Key key) {
    if (!catalog.keys().contains(key) || catalog.successorOfKey(key.label()) != null) {
      return 0;
    }
    edit(editor -> editor.uniques().declareSuccessor(lastIndexId + 1, key));
    return ++lastIndexId;
  }

  /** Whatever is derived from the rows that have gone back in time is made again (Q5). */
  void restartAfter(HistoryCommand.Reinstate rebuilt) {
    edit(editor -> {
      editor.outdateAllWriters();
      editor.uniques().rebuildAll(rebuilt.formerUniques(), activeLevels, () -> ++lastIndexId);
      editor.setFeed(Feed.Mode.OFF);
      editor.setFeed(catalog.feed().mode());
    });
    catalog.indexes().forEach(index -> outliers.add(version, Listing.unlisted(index.id())));
    catalog.indexes().forEach(index -> values.add(version, Listing.unlisted(index.id())));
  }

  /** A filter that is left from an earlier declaration lacks the outliers made since. */
  void setCommonValue(IndexCommand.SetCommonValue set) {
    Catalog before = catalog;
    edit(editor -> editor.setCommonValue(set.index(), set.common()));
    if (!catalog.equals(before)) {
      outliers.add(version, Listing.unlisted(set.index()));
    }
  }

  /** New ids keep what a pass has done on the empty graph from counting for the restored one. */
  void adoptAgain(long session, Catalog backup) {
    if (!backup.continues(catalog)) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT, "The cluster has another graph's names. Restore into a new one");
    }
    int lastGivenId = lastIndexId;
    adopt(session, backup);
    lastIndexId = Math.max(lastIndexId, lastGivenId);
    edit(editor -> editor.uniques().renumberUnfinished(activeLevels, () -> ++lastIndexId));
  }

  void adopt(long session, Catalog backup) {
    int lastId =
        IntStream.concat(
                backup.indexes().stream().mapToInt(Index::id),
                backup.uniques().stream().mapToInt(Unique::id))
            .max()
            .orElse(0);
    // First, or the edit would spare the backup's constraints their check (U11).
    lastInheritedId = Math.max(lastInheritedId, lastId);
    edit(editor -> {
      // Before the backup's locks come, since they keep fences out.
      if (has(Level.THIRD) && !RestoreFence.standsIn(catalog)) {
        editor.close(RestoreFence.FENCE);
      }
      editor.adopt(session, backup);
    });
    lastIndexId = lastId;
    lastInheritedId = lastId;
  }

  /** Returns 1 if anything changed, and otherwise 0. */
  int editUniques(Consumer<Uniques> change) {
    List<Unique> before = catalog.uniques();
    edit(editor -> {
      change.accept(editor.uniques());
      editor.completeReleases(() -> ++lastIndexId);
    });
    return catalog.uniques().equals(before) ? 0 : 1;
  }

  private void extendIndexes() {
    edit(editor -> editor.extendIndexes(() -> ++lastIndexId));
  }

  private boolean has(Level gate) {
    return activeLevels.test(gate);
  }
}
