package keystone.store.read;

import keystone.model.read.Limit;
import keystone.model.read.ReadSpec;
import keystone.store.partition.PartitionView;
import keystone.store.scan.BestSoFar;
import keystone.store.scan.IndexCutoff;
import keystone.store.scan.SourcePlanner;
import org.jspecify.annotations.Nullable;

/** Plans the steps of a scan, each under the best cutoff that is known for its ordered limit. */
final class CutoffPlanner {
  private final ReadContext context;
  private final Shortcut shortcut;
  private final SourcePlanner planner;
  private final Limit limit;
  private final BestSoFar best;

  /** The cutoff is null unless the limit is a small one by a property. */
  record Step(SourcePlanner.Plan plan, @Nullable IndexCutoff cutoff) {}

  CutoffPlanner(ReadContext context, Shortcut shortcut, SourcePlanner planner, ReadSpec spec) {
    this.context = context;
    this.shortcut = shortcut;
    this.planner = planner;
    limit = spec.limit();
    best = new BestSoFar(limit, spec.projection(), context.rows);
  }

  /**
   * The step is incomplete if this adds to the read's wants. Only a partition's first one learns.
   */
  Step plan(PartitionView view, int target, @Nullable Position from, IndexCutoff.Witness witness) {
    long fromHash = from == null ? 0 : from.hash();
    if (!IndexCutoff.suits(limit)) {
      return new Step(planner.plan(view, fromHash, null), null);
    }
    // Once anything is wanted, the reply may hold rows that are wrong.
    if (context.fetches.wantedCount() == 0) {
      shortcut.tighten(best.bound(shortcut.bound()));
    }
    if (from == null && shortcut.begin(target, view)) {
      IndexCutoff learnt = new IndexCutoff(limit, shortcut.bound(), witness, shortcut::mayGoOn);
      SourcePlanner.Plan plan = planner.plan(view, fromHash, learnt);
      if (shortcut.end()) {
        shortcut.tighten(learnt.bound());
        shortcut.stopIfCold();
        return new Step(plan, learnt);
      }
    }
    IndexCutoff known = new IndexCutoff(limit, shortcut.bound(), witness, () -> false);
    return new Step(planner.plan(view, fromHash, known), known);
  }
}
