package keystone.proxy.schema;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import keystone.model.ErrorCode;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.FenceHistory;
import keystone.model.catalog.TimeProperty;
import keystone.proxy.catalog.CatalogDraft;
import keystone.proxy.catalog.SettingGuard;
import keystone.proxy.locks.Fences;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.system.Administration;
import keystone.query.graph.WriteSet;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.TimeCommand;

/**
 * The edge types that a commit closes while it judges their times again. The command that sets
 * their expiry also opens them, so no write gets in between (E5).
 */
final class ClosedTypes implements AutoCloseable {
  private final Administration administration;
  private final SettingGuard guard;
  private final List<Catalog.Fence> fences = new ArrayList<>();

  ClosedTypes(Administration administration, SettingGuard guard) {
    this.administration = administration;
    this.guard = guard;
  }

  /**
   * Keeps another proxy's commit that has stalled from blocking its own correction (E7). An import
   * is left alone, and is known by the labels that it closes too.
   */
  static void displaceRival(CatalogDraft draft, TimeProperty time, long ownSession) {
    draft.catalog().fences().stream()
        .filter(fence -> fence.labels().length == 0 && fence.session() != ownSession)
        .filter(fence -> Arrays.stream(fence.types()).anyMatch(type -> type == time.type()))
        .map(ClosedTypes::openingOf)
        .forEach(opening -> draft.displace(new CatalogDraft.Rival(time, opening)));
  }

  /** Returns what to send for a draft, or throws if the times with these writes rule it out. */
  List<SessionCommand> judge(CatalogDraft draft, WriteSet writes) {
    if (!draft.hasVerdicts()) {
      return draft.changes();
    }
    if (!draft.rivals().isEmpty()) {
      outdate(draft.rivals());
    }
    for (List<Integer> types :
        draft.judgedTypes().stream()
            .gather(Gatherers.windowFixed(FenceHistory.MOST_NAMES))
            .toList()) {
      fences.add(
          administration.closeTypesAtOnce(types.stream().mapToInt(Integer::intValue).toArray()));
    }
    List<SessionCommand> judged =
        administration.read(writes, latest -> draft.judgedBy(latest::open));
    List<SessionCommand> changes = new ArrayList<>();
    for (Catalog.Fence fence : fences) {
      if (!Fences.stands(fence, administration.latestCatalog())) {
        throw new StaleSnapshot(
            ErrorCode.CONFLICT, "The type was reopened while its times were judged");
      }
      changes.add(new SessionCommand.RequireFence(fence.session()));
      changes.add(openingOf(fence));
    }
    changes.addAll(judged);
    return changes;
  }

  /** A cutoff for no kind of time expires nothing, but is a setting, so the rivals' fail (C4). */
  private void outdate(List<CatalogDraft.Rival> rivals) {
    List<SessionCommand> changes = new ArrayList<>();
    for (CatalogDraft.Rival rival : rivals) {
      Expiry nothing = new Expiry(rival.time().type(), rival.time().property(), Map.of());
      changes.add(rival.opening());
      changes.add(guard.around(new TimeCommand.Expire(nothing)));
    }
    CommandResult result = administration.call(new SessionCommand.ChangeCatalog(changes));
    if (result.error() != null) {
      guard.renewAfter(result);
      throw CatalogCommit.stale(result);
    }
    guard.advanceTo(result);
  }

  private static SessionCommand.OpenFence openingOf(Catalog.Fence fence) {
    return new SessionCommand.OpenFence(fence.session(), fence.labels(), fence.types());
  }

  List<Catalog.Fence> fences() {
    return fences;
  }

  /** The command has been applied. To open a fence again could open another transaction's. */
  void noteOpened() {
    fences.clear();
  }

  @Override
  public void close() {
    fences.forEach(administration::reopen);
  }
}
