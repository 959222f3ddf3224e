package keystone.model.catalog;

/**
 * Keeps reads of a checkpoint from entries of constraints that may not fit its rows (K5). At format
 * level 1, one that began during a rebuild can pair the rebuilt rows with the entries of before.
 * Nothing records a rebuild, so this goes by its traces: it fences every write as it begins and as
 * it ends, and gives every constraint a new id. A wrong suspicion only costs scans.
 */
public final class DoubtedEntries {
  private DoubtedEntries() {}

  /**
   * The catalog by which a checkpoint is read. If that differs from its own, it has a version that
   * no other has, so that it shares no plans.
   *
   * @param today one from after the checkpoint became ready
   */
  public static Catalog forReading(Catalog then, Catalog today) {
    if (!mayBeFromDuringRebuild(then, today)) {
      return then;
    }
    return then.with(
        ~then.version(),
        then.timeProperties(),
        then.indexes(),
        then.uniques().stream()
            .map(unique -> unique.isReady() ? unique.entering(Unique.State.DOUBTED) : unique)
            .toList());
  }

  /** No constraint counts as checked at level 1 (U11). */
  private static boolean mayBeFromDuringRebuild(Catalog then, Catalog today) {
    return !then.fenceHistory().reachesBackTo(0)
        && !today.fenceHistory().reachesBackTo(then.fenceVersion())
        && then.uniques().stream()
            .anyMatch(unique -> unique.needsCheck() && today.unique(unique.id()) == null);
  }
}
