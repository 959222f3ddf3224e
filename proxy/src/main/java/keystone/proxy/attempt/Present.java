package keystone.proxy.attempt;

import java.util.List;
import java.util.function.Function;
import keystone.model.catalog.Catalog;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.read.ReadView;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * The present, for an attempt that reads a checkpoint. Today's labels can hide what it finds there.
 */
final class Present implements EntryTable.Reader {
  /** The checkpoint's, with today's names. */
  final Catalog catalog;

  private final GraphServices services;
  private final Lifeline lifeline;
  private final Function<Snapshot, ReadView> viewOf;

  /** Null until it is read, which few users' rights call for. */
  private @Nullable ReadView view;

  Present(
      GraphServices services,
      Catalog past,
      Lifeline lifeline,
      Function<Snapshot, ReadView> viewOf) {
    this.catalog = past.withNamesOf(services.directory().latestCatalog());
    this.services = services;
    this.lifeline = lifeline;
    this.viewOf = viewOf;
  }

  @Override
  public Read open(ReadSpec spec, ReadInput input, Guess guess) {
    if (view == null) {
      view = viewOf.apply(services.directory().awaitSnapshot(lifeline));
      view.willOnlyRead();
    }
    return services.reads().open(view, spec, input, List.of());
  }

  void release() {
    if (view != null) {
      view.close();
    }
  }
}
