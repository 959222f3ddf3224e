package keystone.proxy.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import keystone.directory.client.HistoryClient;
import keystone.directory.client.KnownDecisions;
import keystone.directory.client.ReadVersion;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.directory.ClusterImage;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryState;

/** Makes the snapshots of transactions that read a checkpoint (K5). Use it on one loop only. */
public final class CheckpointSnapshots {
  private final DirectoryAccess directory;
  private final Map<Long, Catalog> catalogs = new HashMap<>();

  public CheckpointSnapshots(DirectoryAccess directory) {
    this.directory = directory;
  }

  /** It needs no decisions, since every partition has been flushed past its version. */
  public Snapshot open(String name, Lifeline lifeline) {
    HistoryState state = directory.askHistory(HistoryClient::look, lifeline).state();
    // This brings today's catalog and routing, from no earlier than that state.
    directory.awaitSnapshot(lifeline).release();
    Checkpoint checkpoint = state.named(name).orElseThrow(() -> missing(name));
    if (!checkpoint.isReady()) {
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE, "The checkpoint '" + name + "' is still being taken; retry");
    }
    catalogs.keySet().retainAll(state.listed().stream().map(Checkpoint::version).toList());
    Catalog catalog = catalogs.get(checkpoint.version());
    if (catalog == null) {
      catalog =
          Optional.ofNullable(
                  directory
                      .askHistory(history -> history.lookWithCatalogOf(checkpoint), lifeline)
                      .catalog())
              .orElseThrow(() -> missing(name))
              .withoutCommonValues()
              .withAccountsOf(Catalog.EMPTY)
              .sharing(directory.latestImage().catalog());
      catalogs.put(checkpoint.version(), catalog);
    }
    ClusterImage today = directory.latestImage();
    ReadVersion version =
        new ReadVersion(
            checkpoint.version(),
            0,
            today.withCatalog(catalog.withAccountsOf(today.catalog())),
            KnownDecisions.NONE);
    Snapshot snapshot =
        new Snapshot(version, catalog.version(), catalog.version(), new AtomicLong());
    snapshot.makeLasting();
    snapshot.markOfCheckpoint();
    directory.followMovesDuring(snapshot);
    return snapshot;
  }

  public static KeystoneException missing(String name) {
    return new KeystoneException(
        ErrorCode.ARGUMENT,
        "There is no checkpoint named '" + name + "'. CALL keystone.checkpoints() lists them");
  }
}
