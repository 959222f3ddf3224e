package keystone.cli.admin;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import keystone.cli.CommandFailure;
import keystone.cli.Units;
import keystone.cli.local.ClusterTarget;
import keystone.directory.client.AdminClient;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * What the admin commands share: finding the cluster, sending a command and waiting for its effect.
 */
final class Operation {
  static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_GAP = Duration.ofMillis(100);
  private static final int POLLS_BETWEEN_REPORTS = 20;

  @Mixin private ClusterTarget target;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "1h",
      converter = Units.Time.class,
      description = "How long to wait for the moves. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  /** Sends the command, and reports what remains to be done until nothing does. */
  int run(AdminCommand command, Function<ClusterStatus, Optional<String>> remaining, String success)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    try (NettyLoop loop = new NettyLoop("admin")) {
      AdminClient admin = new AdminClient(loop, new NettyNetwork(loop), target.directory());
      Optional<String> left = remaining.apply(admin.call(command, REPLY_TIMEOUT).join());
      for (int polls = 1; left.isPresent(); polls++) {
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw new CommandFailure("gave up waiting: " + left.get() + ". The cluster carries on");
        }
        if (polls % POLLS_BETWEEN_REPORTS == 0) {
          spec.commandLine().getErr().println(left.get() + "...");
        }
        Thread.sleep(POLL_GAP);
        left = remaining.apply(admin.status(REPLY_TIMEOUT).join());
      }
    }
    spec.commandLine().getOut().println(success);
    return 0;
  }
}
