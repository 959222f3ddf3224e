package keystone.node.history;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import keystone.directory.client.ManifestPoll;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.runtime.Fiber;
import keystone.store.history.Description;
import keystone.store.history.HistoryLayout;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;

/** Puts checkpoints' descriptions in the bucket (K2, K3). Its methods block the calling fiber. */
final class Descriptions {
  private Descriptions() {}

  /**
   * Has every partition flushed past a checkpoint, and makes it ready.
   *
   * @param isWanted is asked while it waits
   */
  static void write(
      Coordinator turn, Checkpoint checkpoint, ManifestPoll poll, BooleanSupplier isWanted) {
    HistoryReply reply = Fiber.await(turn.directory().lookWithCatalogOf(checkpoint));
    Catalog catalog = reply.catalog();
    // Once another has described it, the directory no longer has its accounts.
    if (catalog == null || !reply.state().checkpoints().contains(checkpoint)) {
      return;
    }
    turn.log(new HistoryCommand.Pass());
    List<byte[]> manifests;
    try {
      manifests =
          poll.run(_ -> {
            if (!isWanted.getAsBoolean()) {
              throw new CancellationException();
            }
          });
    } catch (KeystoneException e) {
      if (poll.isLost()) {
        turn.log(new HistoryCommand.Drop(checkpoint.version(), checkpoint.name()));
      }
      throw e;
    }
    // The level may have risen while the partitions were flushed.
    ByteBuffer description =
        Description.encode(
            turn.uploads().loop().level().number(),
            checkpoint,
            turn.now().nextId(),
            catalog,
            manifests,
            turn.now().lineage());
    HistoryLayout layout = new HistoryLayout(turn.image().clusterId(), checkpoint.ownerEpoch());
    turn.confirm(
        List.of(
            turn.uploads()
                .put(
                    nonce ->
                        layout.description(checkpoint.version(), checkpoint.timeMillis(), nonce),
                    description)));
    turn.log(new HistoryCommand.Describe(checkpoint.version(), checkpoint.name()));
  }
}
