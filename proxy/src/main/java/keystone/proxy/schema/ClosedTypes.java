package keystone.proxy.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.FenceHistory;
import keystone.model.io.Level;
import keystone.proxy.catalog.CatalogDraft;
import keystone.proxy.locks.Fences;
import keystone.proxy.system.Administration;
import keystone.query.graph.WriteSet;
import keystone.wire.directory.SessionCommand;

/**
 * The edge types that a commit closes while it judges their times again. The command that sets
 * their expiry also opens them, so no write gets in between (E5).
 */
final class ClosedTypes implements AutoCloseable {
  private final Administration administration;
  private final List<Catalog.Fence> fences = new ArrayList<>();

  ClosedTypes(Administration administration) {
    this.administration = administration;
  }

  /** Returns what to send for a draft, or throws if the times with these writes rule it out. */
  List<SessionCommand> judge(CatalogDraft draft, WriteSet writes) {
    if (!draft.hasVerdicts()) {
      return draft.changes();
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
      Fences.requireStanding(fence, administration.latestCatalog());
      if (administration.loop().level().has(Level.SECOND)) {
        changes.add(new SessionCommand.RequireFence(fence.session()));
      }
      changes.add(new SessionCommand.OpenFence(fence.session(), fence.labels(), fence.types()));
    }
    changes.addAll(judged);
    return changes;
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
