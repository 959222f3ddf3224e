package keystone.wire.storage;

import keystone.wire.Message;

/**
 * A message that changes a partition. An address may pass to any process, of any cluster, so each
 * transmission names the one that is meant (W15).
 */
public sealed interface ForPrimary extends Message permits Prepare, Outcome {
  /** The same message for this process. */
  ForPrimary addressedTo(long receiver);
}
