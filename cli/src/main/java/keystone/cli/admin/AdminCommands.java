package keystone.cli.admin;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.concurrent.Callable;
import keystone.cli.CommandFailure;
import keystone.model.io.Level;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code keystone admin}. The cluster carries each change through even if the command is
 * interrupted.
 */
@Command(
    name = "admin",
    description =
        "Move or pin partitions, maintain a zone, finish an upgrade, change settings, erase deleted data, or hand the bucket over.",
    subcommands = {
      AdminCommands.Move.class,
      AdminCommands.Drain.class,
      AdminCommands.Undrain.class,
      AdminCommands.Rebalance.class,
      AdminCommands.Churn.class,
      AdminCommands.Pin.class,
      AdminCommands.Unpin.class,
      MaintainCommand.class,
      AdminCommands.Finalize.class,
      SettingsCommand.class,
      EraseCommand.class,
      RebuildCommand.class,
      TakeBucketCommand.class
    })
public final class AdminCommands {
  private AdminCommands() {}

  @Command(name = "move", description = "Move one copy of a partition, and keep it there.")
  static final class Move implements Callable<Integer> {
    @Mixin private Operation operation;

    @Parameters(index = "0", paramLabel = "PARTITION", description = "Its number, from 0.")
    private int partition;

    @Parameters(index = "1", paramLabel = "NODE", description = "The storage node to take it.")
    private String to;

    @Option(
        names = "--from",
        paramLabel = "NODE",
        defaultValue = "",
        description = "The node to give it up. Default: one in the same zone.")
    private String from;

    @Override
    public Integer call() throws InterruptedException {
      return operation.run(
          new AdminCommand.Move(partition, from, to),
          this::remaining,
          "Partition " + partition + " is on " + to + ".");
    }

    private Optional<String> remaining(ClusterStatus status) {
      Placement placement = status.image().placement(partition);
      NodeInfo node = requireNonNull(status.image().nodeNamed(to));
      if (!placement.targets().contains(node.id())) {
        throw new CommandFailure("the move was called off, since " + to + " is down or drained");
      }
      CopyId copy = placement.copyOn(node.id());
      return copy != null && node.runs(copy) && !status.image().isMoving(placement)
          ? Optional.empty()
          : Optional.of("partition " + partition + " is moving");
    }
  }

  @Command(name = "drain", description = "Empty a storage node. It stays empty until undrained.")
  static final class Drain implements Callable<Integer> {
    @Mixin private Operation operation;

    @Parameters(paramLabel = "NODE", description = "Its name, as status shows it.")
    private String name;

    @Override
    public Integer call() throws InterruptedException {
      return operation.run(
          new AdminCommand.Drain(name, true), this::remaining, name + " holds nothing.");
    }

    private Optional<String> remaining(ClusterStatus status) {
      int copies = status.copiesOn(requireNonNull(status.image().nodeNamed(name)).id());
      return copies == 0
          ? Optional.empty()
          : Optional.of(name + " holds " + copies + " partitions");
    }
  }

  @Command(name = "undrain", description = "Let a drained node take partitions again.")
  static final class Undrain implements Callable<Integer> {
    @Mixin private Operation operation;

    @Parameters(paramLabel = "NODE", description = "Its name, as status shows it.")
    private String name;

    @Override
    public Integer call() throws InterruptedException {
      return operation.run(
          new AdminCommand.Drain(name, false),
          _ -> Optional.empty(),
          name + " may take partitions again.");
    }
  }

  @Command(
      name = "rebalance",
      description = "Release partitions moved by hand, and wait until the load is even.")
  static final class Rebalance implements Callable<Integer> {
    @Mixin private Operation operation;

    @Override
    public Integer call() throws InterruptedException {
      return operation.run(
          new AdminCommand.Rebalance(), Rebalance::remaining, "The cluster is balanced.");
    }

    private static Optional<String> remaining(ClusterStatus status) {
      if (status.churnPercent() > 0) {
        throw new CommandFailure(
            "partitions are being kept moving: run 'keystone admin churn 0' first");
      }
      return status.balanced()
          ? Optional.empty()
          : Optional.of(
              status.moving()
                  + " partitions are moving, and "
                  + status.underReplicated()
                  + " lack a copy");
    }
  }

  @Command(
      name = "churn",
      description = "Keep a share of the partitions moving, to rehearse. It takes four nodes.")
  static final class Churn implements Callable<Integer> {
    @Mixin private Operation operation;

    @Parameters(paramLabel = "PERCENT", description = "Such as 2. 0 stops it.")
    private double percent;

    @Override
    public Integer call() throws InterruptedException {
      return operation.run(
          new AdminCommand.Churn(percent),
          _ -> Optional.empty(),
          percent == 0
              ? "No more moves are started."
              : "Keeping " + percent + "% of the partitions moving.");
    }
  }

  @Command(name = "pin", description = "Keep a partition in memory, on whichever nodes hold it.")
  static final class Pin implements Callable<Integer> {
    @Mixin private Operation operation;

    @Parameters(paramLabel = "PARTITION", description = "Its number, from 0.")
    private int partition;

    @Override
    public Integer call() throws InterruptedException {
      return operation.run(
          new AdminCommand.Pin(partition, true),
          _ -> Optional.empty(),
          "Partition " + partition + " is pinned in memory.");
    }
  }

  @Command(name = "unpin", description = "Let a partition's tier follow its heat again.")
  static final class Unpin implements Callable<Integer> {
    @Mixin private Operation operation;

    @Parameters(paramLabel = "PARTITION", description = "Its number, from 0.")
    private int partition;

    @Override
    public Integer call() throws InterruptedException {
      return operation.run(
          new AdminCommand.Pin(partition, false),
          _ -> Optional.empty(),
          "Partition " + partition + " is no longer pinned.");
    }
  }

  @Command(
      name = "finalize",
      description =
          "Finish an upgrade, by making this build's format level the active one. No earlier release can run after it.")
  static final class Finalize implements Callable<Integer> {
    @Mixin private Operation operation;

    @Override
    public Integer call() throws InterruptedException {
      return operation.run(
          new AdminCommand.Finalize(Level.NEWEST),
          Finalize::remaining,
          "The cluster is at format level " + Level.NEWEST + ".");
    }

    /** An earlier build may have registered just before the rise was logged. */
    private static Optional<String> remaining(ClusterStatus status) {
      if (status.levels().active() < Level.NEWEST) {
        throw new CommandFailure(
            status.levels().lacking() > 0
                ? status.levels().explain()
                : "a process of an earlier build was running just then. Try again");
      }
      return Optional.empty();
    }
  }
}
