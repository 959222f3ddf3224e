package keystone.directory.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.directory.ClusterShape;
import keystone.directory.DirectoryServer;
import keystone.directory.DirectorySettings;
import keystone.directory.client.NodeAgent;
import keystone.runtime.FileDisk;
import keystone.wire.Address;
import keystone.wire.Peer;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeProfile;
import keystone.wire.directory.Verdict;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A member of another cluster sends Raft's requests to an address that this one has taken (W15).
 */
final class ForeignRequestTest {
  @TempDir Path root;

  @Test
  void onlyItsOwnClustersAreAnswered() throws Exception {
    Address address;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = Address.loopback(socket.getLocalPort());
    }
    DirectorySettings settings =
        new DirectorySettings(
            root.resolve("member"), address, List.of(address), new ClusterShape(8, 3));
    try (DirectoryServer _ = DirectoryServer.start(settings);
        NettyLoop loop = new NettyLoop("clients")) {
      NettyNetwork network = new NettyNetwork(loop);
      Registered node = new Registered(new CompletableFuture<>());
      NodeProfile profile = new NodeProfile("node", "", address, address);
      FileDisk disk = new FileDisk(root.resolve("node"));
      loop.execute(
          () -> new NodeAgent(loop, network, disk, loop, List.of(address), profile, node).start());
      long own = node.clusterId.get(60, SECONDS);

      CompletableFuture<Long> firstAnswered = new CompletableFuture<>();
      loop.execute(() -> {
        Peer member =
            network.connect(
                address,
                (_, tag, body) -> firstAnswered.complete(RaftCall.read(tag, body).number()));
        member.send(append(1).from(own + 1));
        member.send(append(2).from(own));
      });

      assertThat(firstAnswered.get(60, SECONDS)).as("appends are answered in order").isEqualTo(2);
    }
  }

  /** Its term is past, so it changes nothing. */
  private static RaftCall append(long number) {
    RpcRequests.AppendEntriesRequest request =
        RpcRequests.AppendEntriesRequest.newBuilder()
            .setGroupId("directory")
            .setServerId("127.0.0.1:1")
            .setPeerId("127.0.0.1:2")
            .setTerm(0)
            .setPrevLogTerm(0)
            .setPrevLogIndex(0)
            .setCommittedIndex(0)
            .build();
    return requireNonNull(RaftCall.of(RaftCall.REQUEST, number, request));
  }

  /** A cluster has its id for good once a node has registered. */
  private record Registered(CompletableFuture<Long> clusterId) implements NodeAgent.Listener {
    @Override
    public void imageChanged(ClusterImage previous, ClusterImage image, int[] changedPartitions) {
      clusterId.complete(image.clusterId());
    }

    @Override
    public void horizonMoved(long horizon, long version) {}

    @Override
    public void verdict(Verdict verdict) {}

    @Override
    public void failed(String reason) {
      clusterId.completeExceptionally(new AssertionError(reason));
    }
  }
}
