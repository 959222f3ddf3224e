package keystone.proxy.attempt;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Predicate;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.outliers.FilteredFetch;
import keystone.proxy.read.ReadView;
import keystone.proxy.read.Speculation;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.graph.WriteSet;
import org.jspecify.annotations.Nullable;

/** An attempt's only way to storage: at its snapshot, which it may move to a later one (I5). */
final class AttemptReads {
  private record Cue(ChangedRead read, Runnable action) {}

  private final GraphServices services;
  private final Lifeline lifeline;
  private final MemoryBudget.Account memory;
  private final AttemptCatalog catalog;
  private final Inputs inputs;
  private final @Nullable Speculation speculation;
  private ReadView view;

  /** Null unless it is expected to run for long. */
  private @Nullable ReadLog log;

  private @Nullable ChangedRead changed;
  private @Nullable Cue cue;

  /** Takes over the caller's hold on the snapshot. */
  AttemptReads(
      GraphServices services,
      Lifeline lifeline,
      MemoryBudget.Account memory,
      AttemptCatalog catalog,
      Inputs inputs,
      Snapshot snapshot,
      @Nullable Speculation speculation) {
    this.services = services;
    this.lifeline = lifeline;
    this.memory = memory;
    this.catalog = catalog;
    this.inputs = inputs;
    this.speculation = speculation;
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

  /** Starts a read with these changes laid over the snapshot. */
  Read open(ReadSpec planned, ReadInput input, WriteSet overlay, Guess guess) {
    if (cue != null && cue.read.isLike(planned, input)) {
      Runnable action = cue.action;
      cue = null;
      action.run();
    }
    ReadSpec spec = planned.withoutExpired(catalog.drafted());
    List<Change> own = OwnChanges.seenBy(spec, input, overlay, lifeline);
    Read presumed =
        speculation instanceof SpeculativeWrite write
            ? write.add(spec, input, own.isEmpty() ? guess : Guess.NONE)
            : null;
    if (presumed != null) {
      return presumed;
    }
    Read read = inputs.inRepeatableOrder(planned, input, ask(view, spec, input, own, guess));
    return log == null ? read : log.note(planned, input, own, read);
  }

  void startLog() {
    log = new ReadLog(memory, lifeline);
  }

  void loseLog() {
    if (log != null) {
      log.lose();
    }
  }

  boolean areAllLogged() {
    return log != null && log.isWhole();
  }

  void before(ChangedRead read, Runnable action) {
    cue = new Cue(read, action);
  }

  @Nullable ChangedRead changed() {
    return changed;
  }

  /** Moves to a new snapshot, if its catalog suits and it gives every read the same answer. */
  boolean tryToMove(Predicate<Catalog> suits) {
    ReadView later = viewOf(services.directory().awaitSnapshot(lifeline));
    ReadView unwanted = later;
    try {
      Catalog newer = later.snapshot().catalog();
      if (!suits.test(newer)) {
        return false;
      }
      ReadLog.Storage storage =
          (spec, input, own) -> ask(later, spec.withoutExpired(newer), input, own, Guess.NONE);
      changed = requireNonNull(log).moveTo(storage);
      if (changed != null) {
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
