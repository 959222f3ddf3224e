package keystone.node.replica;

import java.time.Duration;
import keystone.wire.settings.ClusterSettings;
import keystone.wire.settings.SettingsChoice;
import keystone.wire.settings.SettingsOffer;
import org.jspecify.annotations.Nullable;

/**
 * How a node takes part in history. How much of it there is, the cluster's settings say (K15).
 *
 * @param offer what the node proposes to a cluster that has no settings yet
 * @param epoch how often the archive is added to
 */
public record HistorySettings(SettingsOffer offer, Duration epoch) {
  /** For a node that takes no part, as in most tests. */
  public static final HistorySettings NONE =
      new HistorySettings(SettingsOffer.of(SettingsChoice.NONE), Duration.ZERO);

  /** Throws {@link IllegalArgumentException} for flags that cannot be kept to. */
  public static HistorySettings of(SettingsChoice flags) {
    return new HistorySettings(SettingsOffer.of(flags), Duration.ofSeconds(1));
  }

  public static HistorySettings within(Duration eraseWithin, @Nullable Duration history) {
    return of(new SettingsChoice(eraseWithin, history));
  }

  /** So short that a simulation sees several checkpoints come and go. */
  public static HistorySettings tiny(Duration timeForPurges) {
    Duration maxKeep = Duration.ofSeconds(20);
    ClusterSettings settings =
        new ClusterSettings(
            timeForPurges.plus(maxKeep.multipliedBy(2)), Duration.ofSeconds(16), maxKeep);
    return new HistorySettings(
        new SettingsOffer(SettingsChoice.NONE, settings), Duration.ofMillis(500));
  }

  public boolean takesPart() {
    return !equals(NONE);
  }
}
