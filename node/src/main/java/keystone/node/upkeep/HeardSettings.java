package keystone.node.upkeep;

import keystone.node.replica.HistorySettings;
import keystone.store.Store;
import keystone.wire.directory.NodeUpdate;
import keystone.wire.settings.ClusterSettings;
import keystone.wire.settings.SettingsChoice;
import keystone.wire.settings.SettingsOffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a node's purges follow the cluster's settings (K15). Call it on the node's loop only. */
public final class HeardSettings {
  private static final Logger LOG = LoggerFactory.getLogger(HeardSettings.class);

  private final HistorySettings own;
  private final Store store;
  private ClusterSettings current;
  private long heardVersion;

  /** The store starts with the node's own time for purges. */
  public HeardSettings(HistorySettings own, Store store) {
    this.own = own;
    this.store = store;
    current = own.offer().settings();
  }

  public @Nullable SettingsOffer offer() {
    return own.takesPart() ? own.offer() : null;
  }

  /** Updates may overtake each other. */
  public void heard(NodeUpdate update) {
    ClusterSettings latest = update.settings();
    if (latest == null || update.mark().version() < heardVersion) {
      return;
    }
    heardVersion = update.mark().version();
    if (!latest.equals(current)) {
      current = latest;
      store.setEraseWithin(latest.timeForPurges());
      SettingsChoice ignored = own.offer().flags().differingFrom(latest);
      if (!ignored.isEmpty()) {
        LOG.warn("{}. {}", latest.describe(), ignored.describeAsIgnored());
      }
    }
  }
}
