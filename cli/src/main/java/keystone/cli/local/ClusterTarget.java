package keystone.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import keystone.cli.BadFlags;
import keystone.cli.CommandFailure;
import keystone.cli.Units;
import keystone.wire.Address;
import keystone.wire.netty.Security;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The flags by which a command finds its cluster: a local one's folder, or the directory's members.
 */
public final class ClusterTarget {
  @Option(names = "--dir", paramLabel = "FOLDER", description = "The folder of a local cluster.")
  private @Nullable Path folder;

  @Option(
      names = "--directory",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = Units.HostAndPort.class,
      description = "The directory's members, for a cluster on other machines.")
  private @Nullable List<Address> members;

  /** The authority that clients of a local cluster must trust, if its proxies use TLS. */
  public static Optional<Path> authorityOf(Path folder) {
    return new ClusterFolder(folder)
        .certificates()
        .filter(Security::servesClients)
        .map(files -> files.resolve(Security.AUTHORITY_FILE));
  }

  public List<Address> directory() {
    if (folder != null && members == null) {
      return join(folder, Role.DIRECTORY).addresses(Role.DIRECTORY);
    }
    if (members != null && folder == null) {
      return members;
    }
    throw new BadFlags("name the cluster with either --dir or --directory");
  }

  /** A local cluster's blob service. Empty without {@code --dir}. */
  public List<String> blobEndpoints() {
    return folder == null ? List.of() : join(folder, Role.BLOB).blobEndpoints();
  }

  @Nullable Path folder() {
    return folder;
  }

  /** A port of the role belongs to a process that is not the folder's. */
  static final class PortTaken extends CommandFailure {
    private static final long serialVersionUID = 1;

    PortTaken(String message) {
      super(message);
    }
  }

  private static Layout join(Path root, Role role) {
    ClusterFolder folder = new ClusterFolder(root);
    folder.certificates().ifPresent(Security::useCertificates);
    try {
      Layout layout = folder.load();
      for (Member member : layout.withRole(role)) {
        requireOwnOrSilent(folder, member);
      }
      return layout;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandFailure("interrupted", e);
    }
  }

  /** A copy of the folder has the same ports and the same cluster id, so only the process tells. */
  private static void requireOwnOrSilent(ClusterFolder folder, Member member)
      throws IOException, InterruptedException {
    Processes processes = new Processes(folder);
    if (!Polling.until(
        () -> processes.isRunning(member) || !Health.accepts(member.address()),
        Ports.RELEASE_LIMIT)) {
      throw new PortTaken(
          "%s of the cluster in %s is not running, and another process holds its port %d"
              .formatted(member.name(), folder.root(), member.address().port()));
    }
  }
}
