package keystone.cli.role;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import keystone.cli.BadFlags;
import keystone.cli.Units;
import keystone.directory.ClusterShape;
import keystone.directory.DirectoryServer;
import keystone.directory.DirectorySettings;
import keystone.directory.balance.Planner;
import keystone.wire.Address;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one member of the directory. */
@Command(name = "directory", description = "Run a member of the replicated directory.")
public final class DirectoryCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "FOLDER",
      description = "Where the member keeps its log.")
  private Path folder;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7600",
      converter = Units.HostAndPort.class,
      description = "Where it takes connections. Default: ${DEFAULT-VALUE}.")
  private Address listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      converter = Units.HostAndPort.class,
      description = "This member's address in --members. Default: as --listen.")
  private @Nullable Address advertised;

  @Option(
      names = "--members",
      required = true,
      paramLabel = "HOST:PORT",
      split = ",",
      converter = Units.HostAndPort.class,
      description = "All members, usually three, in the same order everywhere.")
  private List<Address> members;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      defaultValue = "1024",
      description = "For a new cluster; it never changes. Default: ${DEFAULT-VALUE}.")
  private int partitions;

  @Option(
      names = "--expect-nodes",
      paramLabel = "N",
      defaultValue = "3",
      description =
          "The storage nodes that a new cluster waits for, at least 3. Default: ${DEFAULT-VALUE}.")
  private int expectedNodes;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Default: 1, or 4 if the cluster expects over 100 nodes.")
  private @Nullable Integer threads;

  @Mixin private MonitorOptions monitor;

  @Override
  public Integer call() throws Exception {
    DirectorySettings settings = settings();
    return Roles.serve(() -> monitor.start(() -> DirectoryServer.start(settings)));
  }

  DirectorySettings settings() {
    if (expectedNodes < Planner.COPIES) {
      throw new BadFlags(
          "--expect-nodes must be at least 3, since each partition has three copies. An existing cluster ignores it");
    }
    return BadFlags.checking(() ->
        new DirectorySettings(
            folder,
            listen,
            members,
            members.indexOf(Objects.requireNonNullElse(advertised, listen)),
            new ClusterShape(partitions, expectedNodes),
            DirectorySettings.SNAPSHOT_SECONDS,
            Objects.requireNonNullElse(threads, expectedNodes > 100 ? 4 : 1)));
  }
}
