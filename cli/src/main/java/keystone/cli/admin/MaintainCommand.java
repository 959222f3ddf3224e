package keystone.cli.admin;

import java.util.Optional;
import java.util.concurrent.Callable;
import keystone.cli.BadFlags;
import keystone.cli.CommandFailure;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keystone admin maintain} (V7). */
@Command(
    name = "maintain",
    description =
        "Ready a zone's storage nodes for restarts: hand their primaries over, and suspend repairs there. It ends any other zone's maintenance.")
final class MaintainCommand implements Callable<Integer> {
  @Mixin private Operation operation;

  @Parameters(
      arity = "0..1",
      paramLabel = "ZONE",
      description = "As status shows it, or the name of a node that has none.")
  private String zone = "";

  @Option(names = "--end", description = "End the maintenance, and wait until all copies are back.")
  private boolean end;

  @Override
  public Integer call() throws InterruptedException {
    if (end != zone.isEmpty()) {
      throw new BadFlags("give either a zone or --end");
    }
    AdminCommand command = new AdminCommand.Maintain(zone);
    return end
        ? operation.run(command, MaintainCommand::missingCopies, "No zone is in maintenance.")
        : operation.run(
            command,
            this::dependence,
            zone + " is in maintenance, and leads no partition. Its nodes may restart.");
  }

  private Optional<String> dependence(ClusterStatus status) {
    if (!status.maintainedZone().equals(Optional.of(zone))) {
      throw new CommandFailure("someone else has ended the maintenance of " + zone);
    }
    return unlessNone(status.dependingOnMaintained(), "still depend on " + zone);
  }

  private static Optional<String> missingCopies(ClusterStatus status) {
    return unlessNone(status.underReplicated(), "lack a copy");
  }

  private static Optional<String> unlessNone(int partitions, String state) {
    return partitions == 0 ? Optional.empty() : Optional.of(partitions + " partitions " + state);
  }
}
