package keystone.proxy.attempt;

import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import keystone.directory.client.HistoryClient;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.access.RawGraph;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.read.ReadView;
import keystone.proxy.records.LaterEndings;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.wire.history.Checkpoint;
import org.jspecify.annotations.Nullable;

/**
 * The present, for an attempt that reads a checkpoint. Today's labels can hide what it finds there.
 */
final class Present implements RawGraph.Today {
  /** The checkpoint's, with today's names. */
  final Catalog catalog;

  private final GraphServices services;
  private final Lifeline lifeline;
  private final Function<Snapshot, ReadView> viewOf;
  private final long pastVersion;
  private final LaterEndings endings;

  /** Null until it is read, which few users' rights call for. */
  private @Nullable ReadView view;

  /** Whether the checkpoint is known to have all its endings at the view's version. */
  private boolean isChecked;

  Present(
      GraphServices services,
      Snapshot past,
      EntryTable.Reader then,
      LongConsumer charge,
      Lifeline lifeline,
      Function<Snapshot, ReadView> viewOf) {
    this.catalog = past.catalog().withNamesOf(services.directory().latestCatalog());
    this.services = services;
    this.lifeline = lifeline;
    this.viewOf = viewOf;
    this.pastVersion = past.version();
    this.endings = new LaterEndings(then, this, () -> view().snapshot().image(), charge);
  }

  @Override
  public LaterEndings endings() {
    return endings;
  }

  @Override
  public Read open(ReadSpec spec, ReadInput input, Guess guess) {
    ReadView today = view();
    if (!isChecked) {
      requireEndingsKept();
      isChecked = true;
    }
    return services.reads().open(today, spec, input, List.of());
  }

  private ReadView view() {
    if (view == null) {
      view = viewOf.apply(services.directory().awaitSnapshot(lifeline));
      view.willOnlyRead();
    }
    return view;
  }

  /**
   * They may go once the checkpoint is no longer listed, and the first level may have made none.
   */
  private void requireEndingsKept() {
    long clusterId = services.directory().latestImage().clusterId();
    if (services.checkpoints().isOfFirstLevel(clusterId, listed(), lifeline, this::listed)) {
      throw new KeystoneException(
          ErrorCode.FORBIDDEN,
          "This user may not read these nodes at this checkpoint. Its sight goes by their second labels, and the checkpoint is from before the labels of deleted nodes were kept. Use a later one");
    }
  }

  private Checkpoint listed() {
    return services.directory().askHistory(HistoryClient::look, lifeline).state().listed().stream()
        .filter(checkpoint -> checkpoint.version() == pastVersion)
        .findFirst()
        .orElseThrow(() -> new KeystoneException(ErrorCode.ARGUMENT, "The checkpoint has ended"));
  }

  void release() {
    if (view != null) {
      view.close();
    }
  }
}
