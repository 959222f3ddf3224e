package keystone.proxy.attempt;

import java.util.List;
import java.util.function.BiPredicate;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.outliers.FilteredFetch;
import keystone.proxy.read.ReadView;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.graph.WriteSet;

/** An attempt's only way to storage, at its snapshot. It remembers nothing for a later check. */
final class AttemptReads implements ReadSource {
  /** A read as storage is asked it: with the cutoffs, and the own changes that it must see. */
  record Resolved(ReadSpec planned, ReadSpec spec, ReadInput input, List<Change> own) {}

  private final GraphServices services;
  private final Lifeline lifeline;
  private final MemoryBudget.Account memory;
  private final AttemptCatalog catalog;
  private final Inputs inputs;
  private ReadView view;

  /** Takes over the caller's hold on the snapshot. */
  AttemptReads(
      GraphServices services,
      Lifeline lifeline,
      MemoryBudget.Account memory,
      AttemptCatalog catalog,
      Inputs inputs,
      Snapshot snapshot) {
    this.services = services;
    this.lifeline = lifeline;
    this.memory = memory;
    this.catalog = catalog;
    this.inputs = inputs;
    this.view = viewOf(snapshot);
  }

  ReadView view() {
    return view;
  }

  /** A view of any snapshot, whose costs are the attempt's. */
  ReadView viewOf(Snapshot snapshot) {
    Runnable onColdRead =
        lifeline.meter() instanceof TransactionMeter meter ? meter::noteColdRead : () -> {};
    ReadView made = new ReadView(snapshot, lifeline, onColdRead);
    made.chargeRepliesTo(memory);
    return made;
  }

  @Override
  public Read open(ReadSpec planned, ReadInput input, WriteSet overlay, Guess guess) {
    return send(resolve(planned, input, overlay), guess);
  }

  Resolved resolve(ReadSpec planned, ReadInput input, WriteSet overlay) {
    ReadSpec spec = planned.withoutExpired(catalog.drafted());
    return new Resolved(planned, spec, input, OwnChanges.seenBy(spec, input, overlay, lifeline));
  }

  Read send(Resolved read, Guess guess) {
    return inputs.inRepeatableOrder(
        read.planned, read.input, ask(view, read.spec, read.input, read.own, guess));
  }

  /** Takes a new snapshot, and goes on there if it passes a test of its catalog and its data. */
  boolean moveIf(BiPredicate<Catalog, ReadLog.Storage> test) {
    ReadView later = viewOf(services.directory().awaitSnapshot(lifeline));
    ReadView unwanted = later;
    try {
      Catalog newer = later.snapshot().catalog();
      ReadLog.Storage storage =
          (spec, input, own) -> ask(later, spec.withoutExpired(newer), input, own, Guess.NONE);
      if (!test.test(newer, storage)) {
        return false;
      }
      unwanted = view;
      view = later;
      catalog.moveTo(newer);
      return true;
    } finally {
      unwanted.close();
    }
  }

  private Read ask(ReadView at, ReadSpec spec, ReadInput input, List<Change> own, Guess guess) {
    return spec instanceof ReadSpec.Fetch fetch && own.isEmpty()
        ? FilteredFetch.open(
            fetch,
            input,
            new FilteredFetch.View(services.outliers(), at, guess == Guess.KNOWN),
            asked -> services.reads().open(at, spec, asked, own))
        : services.reads().open(at, spec, input, own);
  }
}
