package keystone.cli.local;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import keystone.blob.BlobStore;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import keystone.cli.admin.HandOver;
import keystone.directory.client.AdminClient;
import keystone.wire.Address;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Standstill;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;

/** Asks a running cluster how it is. */
final class Health implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  private final NettyLoop loop = new NettyLoop("status");
  private final AdminClient admin;

  Health(List<Address> directory) {
    admin = new AdminClient(loop, new NettyNetwork(loop), directory);
  }

  /** The directory's view, unless it has no leader. */
  Optional<ClusterStatus> status() {
    try {
      return Optional.of(admin.status(STATUS_TIMEOUT).join());
    } catch (CompletionException _) {
      return Optional.empty();
    }
  }

  /** Why the directory does not serve, if a member said so during the last {@link #status}. */
  Optional<Standstill> standstill() {
    return Optional.ofNullable(admin.standstill());
  }

  /** What keeps the cluster from serving with all its members, if anything does. */
  Optional<String> obstacle(Layout layout) {
    for (Member member : layout.members()) {
      if (!accepts(member.address())) {
        return Optional.of(member.name() + " does not accept connections");
      }
    }
    ClusterStatus status = status().orElse(null);
    if (status == null) {
      return Optional.of(
          standstill()
              .map(why -> "the directory has stopped: " + why.reason())
              .orElse("the directory has no leader"));
    }
    for (Member member : layout.withRole(Role.STORAGE)) {
      NodeInfo node = status.image().nodeNamed(member.name());
      if (node == null || !node.alive()) {
        return Optional.of(member.name() + " has not registered with the directory");
      }
    }
    for (Member member : layout.withRole(Role.PROXY)) {
      if (!status.image().proxies().contains(member.address())) {
        return Optional.of(member.name() + " has not registered with the directory");
      }
    }
    return status.isServing()
        ? Optional.empty()
        : Optional.of(status.serving() + " of " + status.partitions() + " partitions take writes");
  }

  /**
   * A local cluster's bucket is in its own folder. So if the folder was copied and given other
   * ports, the bucket was copied with it, and nobody else uses it.
   *
   * @return why it cannot be told yet whether that is so
   */
  Optional<String> followPorts(Layout layout) {
    ClusterStatus status = status().orElse(null);
    if (status == null) {
      return Optional.of("the directory does not answer");
    }
    if (!status.image().ownerRecord().isDisplaced()) {
      return Optional.empty();
    }
    List<URI> endpoints = layout.blobEndpoints().stream().map(URI::create).toList();
    try (BlobStore blobs = S3BlobStore.open(S3Settings.local(endpoints))) {
      return new HandOver(status.image(), admin, blobs).followMove();
    }
  }

  boolean isFullyReplicated() {
    return status()
        .filter(status ->
            status.isServing() && status.underReplicated() == 0 && status.absentMembers() == 0)
        .isPresent();
  }

  @Override
  public void close() {
    loop.close();
  }

  static boolean accepts(Address address) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
