package keystone.wire.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class SharedConnectionsTest {
  private final NettyLoop server = new NettyLoop("server");
  private final NettyLoop io = new NettyLoop("io");
  private final SharedConnections shared =
      new SharedConnections(List.of(new FlowControl(io, new NettyNetwork(io))), 1);
  private final Set<Peer> peers = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<Peer> gone = new LinkedBlockingQueue<>();
  private final List<Client> clients = new ArrayList<>();
  private final Address address;

  private record Text(String text) implements Message {
    @Override
    public int tag() {
      return 200;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeString(text);
    }
  }

  private final class Echo implements Receiver {
    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      peers.add(from);
      from.send(new Text(body.readString()));
    }

    @Override
    public void disconnected(Peer peer) {
      if (peers.contains(peer)) {
        gone.add(peer);
      }
    }
  }

  private final class Client implements Receiver {
    final NettyLoop loop = new NettyLoop("client");
    final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    volatile boolean worksAlone;
    final Network.Link link =
        shared.networkOf(loop, new NettyNetwork(loop), () -> worksAlone).connect(address, this);

    void send(String text) {
      loop.execute(() -> link.send(new Text(text)));
    }

    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      heard.add(loop.eventLoop().inEventLoop() && from.equals(link) ? body.readString() : "astray");
    }

    @Override
    public void disconnected(Peer peer) {
      heard.add("disconnected");
    }
  }

  SharedConnectionsTest() throws IOException {
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = Address.loopback(probe.getLocalPort());
    }
    for (int i = 0; i < 3; i++) {
      clients.add(new Client());
    }
  }

  @AfterEach
  void stop() {
    clients.forEach(client -> client.loop.close());
    io.close();
    server.close();
  }

  @Test
  void aLinkMovesToASharedConnectionWhenThereAreMoreAddresses() throws InterruptedException {
    new NettyNetwork(server).listen(address, new Echo());
    Client client = clients.getFirst();
    client.send("alone");
    assertThat(client.heard.take()).isEqualTo("alone");
    widen();
    client.send("shared");
    assertThat(client.heard.take()).isEqualTo("shared");
    assertThat(peers).hasSize(2);
  }

  @Test
  void aLoopThatWorksAloneNeedsNoOtherThread() throws InterruptedException {
    widen();
    new NettyNetwork(server).listen(address, new Echo());
    Client client = clients.getFirst();
    client.send("shared");
    assertThat(client.heard.take()).isEqualTo("shared");

    client.worksAlone = true;
    client.send("alone");

    assertThat(client.heard.take()).isEqualTo("alone");
    assertThat(peers).hasSize(2);
  }

  @Test
  void eachLoopGetsItsOwnRepliesInOrderAndIsAPeerOfItsOwn() throws InterruptedException {
    widen();
    new NettyNetwork(server).listen(address, new Echo());
    for (int i = 0; i < 6_000; i++) {
      clients.get(i % 3).send(text(i));
    }
    for (int i = 0; i < 6_000; i++) {
      assertThat(clients.get(i % 3).heard.take()).isEqualTo(text(i));
    }
    assertThat(peers).hasSize(3);
    while (clients.getFirst().link.backlogBytes() > 0) {
      Thread.sleep(5);
    }

    io.close();
    assertThat(List.of(gone.take(), gone.take(), gone.take())).hasSameElementsAs(peers);
  }

  @Test
  void aBreakReachesEveryLoopAndTheNextMessageConnectsAgain() throws InterruptedException {
    widen();
    clients.getFirst().send("lost");
    assertThat(clients.getFirst().heard.take()).isEqualTo("disconnected");
    new NettyNetwork(server).listen(address, new Echo());
    for (Client client : clients) {
      client.send("kept");
      assertThat(client.heard.take()).isEqualTo("kept");
    }
    server.close();
    for (Client client : clients) {
      assertThat(client.heard.take()).isEqualTo("disconnected");
    }
  }

  @Test
  void aClosedLinkHearsNoMoreAndALazyMessageStillLeaves() throws InterruptedException {
    widen();
    new NettyNetwork(server).listen(address, new Echo());
    Client leaving = clients.getFirst();
    Client staying = clients.getLast();
    staying.send("first");
    assertThat(staying.heard.take()).isEqualTo("first");
    CompletableFuture.runAsync(
            () -> {
              leaving.link.send(new Text("unheard"));
              leaving.link.close();
            },
            leaving.loop)
        .join();

    staying.loop.execute(() -> staying.link.sendLazily(new Text("lazy")));
    assertThat(staying.heard.take()).isEqualTo("lazy");
    assertThat(leaving.heard).isEmpty();
  }

  /** A link that is never used, and so never dialled. */
  private void widen() {
    var _ =
        shared
            .networkOf(server, new NettyNetwork(server), () -> false)
            .connect(Address.loopback(0), new Echo());
  }

  private static String text(int number) {
    return number + "x".repeat(number % 1_000 == 7 ? 3_000_000 : number % 97);
  }
}
