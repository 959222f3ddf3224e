package keystone.cli.admin;

import java.util.concurrent.Callable;
import keystone.cli.CommandFailure;
import keystone.cli.SettingsFlags;
import keystone.cli.local.ClusterTarget;
import keystone.directory.client.AdminClient;
import keystone.model.io.Level;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;
import keystone.wire.settings.ClusterSettings;
import keystone.wire.settings.SettingsChoice;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Prints the cluster's settings, after any change (K15). */
@Command(
    name = "settings",
    description = {
      "Show the cluster's settings, or change those that are given.",
      "Shorter times delete history and checkpoints at once."
    })
final class SettingsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterTarget target;
  @Mixin private SettingsFlags flags;

  @Override
  public Integer call() {
    SettingsChoice choice = flags.choice();
    try (NettyLoop loop = new NettyLoop("admin")) {
      AdminClient admin = new AdminClient(loop, new NettyNetwork(loop), target.directory());
      ClusterSettings settings = loggedIn(admin.status(Operation.REPLY_TIMEOUT).join());
      if (!choice.isEmpty()) {
        settings =
            loggedIn(
                admin.call(new AdminCommand.Configure(choice), Operation.REPLY_TIMEOUT).join());
      }
      spec.commandLine().getOut().println(settings.describe() + ".");
      if (!choice.differingFrom(settings).isEmpty()) {
        throw new CommandFailure("another command changed the settings at the same time");
      }
    }
    return 0;
  }

  private static ClusterSettings loggedIn(ClusterStatus status) {
    ClusterSettings logged = status.settings().logged();
    if (logged == null) {
      throw new CommandFailure(
          Level.THIRD.isIn(status.image().level())
              ? "the cluster takes its first settings from its storage nodes. Try again once they run"
              : "the cluster has no settings until 'keystone admin finalize' has ended its upgrade");
    }
    return logged;
  }
}
