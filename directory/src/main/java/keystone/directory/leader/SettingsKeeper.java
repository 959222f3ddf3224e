package keystone.directory.leader;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.io.Level;
import keystone.wire.directory.NodeInfo;
import keystone.wire.history.HistoryCommand;
import keystone.wire.settings.ClusterSettings;
import keystone.wire.settings.SettingsChoice;
import keystone.wire.settings.SettingsOffer;
import keystone.wire.settings.SettingsStatus;
import org.jspecify.annotations.Nullable;

/** Gives a cluster its first settings, from its nodes' flags, and logs operators' changes (K15). */
final class SettingsKeeper {
  private final DirectoryState state;
  private final Rounds rounds;
  private final Map<Integer, Heard> heard = new HashMap<>();
  private boolean proposing;

  private record Heard(int incarnation, SettingsOffer offer) {}

  SettingsKeeper(DirectoryState state, Rounds rounds) {
    this.state = state;
    this.rounds = rounds;
  }

  @Nullable ClusterSettings logged() {
    return state.history().state().settings();
  }

  void heard(NodeInfo node, SettingsOffer offer) {
    heard.put(node.id(), new Heard(node.incarnation(), offer));
  }

  /** The first settings wait for the offer of every live node. */
  void check() {
    if (logged() != null
        || proposing
        || !state.has(Level.THIRD)
        || state.image().partitionCount() == 0) {
      return;
    }
    ClusterSettings longest = null;
    for (NodeInfo node : state.image().nodes()) {
      SettingsOffer offer = offerOf(node);
      if (offer != null) {
        longest = longest == null ? offer.settings() : longest.orLonger(offer.settings());
      } else if (node.alive()) {
        return;
      }
    }
    if (longest != null) {
      proposing = true;
      propose(null, state.history().state().settingsGiven(longest));
      rounds.afterNext(_ -> proposing = false);
    }
  }

  /** Throws {@link KeystoneException} if it is refused. Of two at once, only one takes effect. */
  void change(SettingsChoice choice) {
    ClusterSettings former = logged();
    if (former == null) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT, "the cluster has no settings until its storage nodes run");
    }
    try {
      propose(former, former.with(choice));
    } catch (IllegalArgumentException unfit) {
      throw new KeystoneException(ErrorCode.ARGUMENT, String.valueOf(unfit.getMessage()));
    }
  }

  SettingsStatus status() {
    ClusterSettings settings = logged();
    if (settings == null) {
      return SettingsStatus.NONE;
    }
    Map<SettingsChoice, Set<String>> names = new LinkedHashMap<>();
    for (NodeInfo node : state.image().nodes()) {
      SettingsOffer offer = offerOf(node);
      if (offer != null && node.alive()) {
        names
            .computeIfAbsent(offer.flags().differingFrom(settings), _ -> new TreeSet<>())
            .add(node.name());
      }
    }
    names.remove(SettingsChoice.NONE);
    return new SettingsStatus(
        settings,
        names.entrySet().stream()
            .map(each ->
                "On "
                    + String.join(", ", each.getValue())
                    + ", "
                    + each.getKey().describeAsIgnored())
            .toList());
  }

  private @Nullable SettingsOffer offerOf(NodeInfo node) {
    Heard latest = heard.get(node.id());
    return latest != null && latest.incarnation == node.incarnation() ? latest.offer : null;
  }

  /** Settings have no date. */
  private void propose(@Nullable ClusterSettings former, ClusterSettings next) {
    rounds.propose(new Command.ChangeHistory(new HistoryCommand.Settle(former, next), 0, 0));
  }
}
