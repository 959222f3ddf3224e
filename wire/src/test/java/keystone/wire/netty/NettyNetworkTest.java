package keystone.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.runtime.ActiveLevel;
import keystone.runtime.Fiber;
import keystone.wire.Address;
import keystone.wire.ConnectionLevel;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Packets;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
final class NettyNetworkTest {
  private static final Receiver ECHO = (from, _, body) -> from.send(new Text(body.readString()));

  private final NettyLoop server = new NettyLoop("server");
  private final NettyLoop client = new NettyLoop("client");
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  private final Receiver listener =
      new Receiver() {
        @Override
        public void receive(Peer from, int tag, ByteReader body) {
          heard.add(body.readString());
        }

        @Override
        public void arriving(Peer from) {
          wasArriving = true;
        }

        @Override
        public void disconnected(Peer peer) {
          heard.add("disconnected");
        }
      };
  private volatile boolean wasArriving;
  private final Address address;
  private final Network.Link link;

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

  NettyNetworkTest() throws IOException {
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = Address.loopback(probe.getLocalPort());
    }
    link = new NettyNetwork(client).connect(address, listener);
  }

  @AfterEach
  void stop() {
    client.close();
    server.close();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theKernelCountsAConnectionsPackets() throws InterruptedException {
    assertThat(link.packets()).isEqualTo(Packets.NONE);
    new NettyNetwork(server).listen(address, ECHO);
    for (int i = 0; i < 50; i++) {
      client.execute(() -> link.send(new Text("hello")));
      assertThat(heard.take()).isEqualTo("hello");
    }
    assertThat(link.packets().sent()).isBetween(50L, 100L);
    assertThat(link.packets().lost()).isZero();
  }

  @Test
  void smallAndLargeMessagesArriveInOrder() throws InterruptedException {
    new NettyNetwork(server).listen(address, ECHO);
    for (int i = 0; i < 2000; i++) {
      send(text(i));
    }
    for (int i = 0; i < 2000; i++) {
      assertThat(heard.take()).isEqualTo(text(i));
    }
  }

  @Test
  void aLargeMessageIsReportedWhileItArrives() throws InterruptedException {
    new NettyNetwork(server).listen(address, ECHO);
    send("x".repeat(4 << 20));

    assertThat(heard.take()).hasSize(4 << 20);
    assertThat(wasArriving).isTrue();
  }

  @Test
  void aNameThatIsSlowToResolveDelaysOnlyItsOwnLink() throws InterruptedException {
    new NettyNetwork(server).listen(address, ECHO);
    CompletableFuture<InetAddress> answer = new CompletableFuture<>();
    BlockingQueue<String> asked = new LinkedBlockingQueue<>();
    Network.Link named =
        dial(host -> {
          asked.add(host);
          return answer.join();
        });
    client.execute(() -> named.send(new Text("lost")));
    assertThat(asked.take()).isEqualTo("member");
    send("other");
    assertThat(List.of(heard.take(), heard.take()))
        .containsExactlyInAnyOrder("other", "disconnected");

    answer.complete(InetAddress.getLoopbackAddress());
    client.execute(() -> named.send(new Text("found")));
    assertThat(heard.take()).isEqualTo("found");
  }

  @Test
  void anUnknownNameBreaksItsLink() throws InterruptedException {
    Network.Link named =
        dial(host -> {
          throw new UnknownHostException(host);
        });
    for (int i = 0; i < 2; i++) {
      client.execute(() -> named.send(new Text("lost")));
      assertThat(heard.take()).isEqualTo("disconnected");
    }
  }

  @Test
  void aNameThatStillLeadsToAnotherProcessIsLookedUpAgain() throws InterruptedException {
    Address meant = new Address("member", address.port());
    AtomicReference<Address> owner = new AtomicReference<>(new Address("other", address.port()));
    new NettyNetwork(server, dialled -> dialled.equals(owner.get())).listen(address, ECHO);
    AtomicInteger lookups = new AtomicInteger();
    Network.Link named =
        dial(_ -> {
          lookups.incrementAndGet();
          return InetAddress.getLoopbackAddress();
        });

    client.execute(() -> named.send(new Text("misdirected")));
    assertThat(heard.take()).isEqualTo("disconnected");

    owner.set(meant);
    client.execute(() -> named.send(new Text("delivered")));
    assertThat(heard.take()).isEqualTo("delivered");
    assertThat(lookups).hasValue(2);
  }

  private Network.Link dial(HostNames.Resolver resolver) {
    return new Dialled(
        client, listener, new Address("member", address.port()), new HostNames(resolver));
  }

  @Test
  void aLinkReportsEachFailureAndConnectsAgain() throws InterruptedException {
    send("lost");
    assertThat(heard.take()).isEqualTo("disconnected");
    new NettyNetwork(server).listen(address, ECHO);
    send("kept");
    assertThat(heard.take()).isEqualTo("kept");
    server.close();
    assertThat(heard.take()).isEqualTo("disconnected");
  }

  @Test
  void aStrangerIsHungUpOnAndOthersCarryOn() throws IOException, InterruptedException {
    new NettyNetwork(server).listen(address, ECHO);
    try (Socket stranger = new Socket(address.host(), address.port())) {
      stranger.getOutputStream().write("GET / HTTP/1.1\r\n".getBytes(StandardCharsets.US_ASCII));
      assertThat(stranger.getInputStream().readAllBytes()).hasSize(10);
    }
    send("still here");
    assertThat(heard.take()).isEqualTo("still here");
  }

  @Test
  void anotherWireVersionIsHungUpOnBeforeAnyMessageIsTaken() throws IOException {
    new NettyNetwork(server).listen(address, ECHO);
    ByteWriter stream = new ByteWriter();
    stream.writeRaw("KSTN".getBytes(StandardCharsets.US_ASCII), 0, 4);
    stream.writeInt(1);
    Frames.write(stream, Level.NEWEST, new Text("echo this"));
    try (Socket older = new Socket(address.host(), address.port())) {
      older.getOutputStream().write(stream.toArray());
      assertThat(older.getInputStream().readAllBytes()).hasSize(10);
    }
    Frames frames = new Frames(new ConnectionLevel(ActiveLevel.OF_THIS_PROCESS), _ -> true);
    frames.append(Unpooled.wrappedBuffer(stream.toArray()));
    assertThatThrownBy(frames::next).hasMessage("it speaks wire version 1, and this build only 4");
  }

  @Test
  void aPortInUseIsNamed() {
    new NettyNetwork(server).listen(address, ECHO);
    assertThatThrownBy(() -> new NettyNetwork(client).listen(address, ECHO))
        .hasMessageContainingAll("cannot listen on " + address, "in use");
  }

  @Test
  void aFiberWaitsWithoutHoldingItsLoop() {
    CompletableFuture<String> gate = new CompletableFuture<>();
    CompletableFuture<String> waiter = Fiber.submit(client, () -> Fiber.await(gate) + "!");
    Fiber.submit(
        client,
        () -> {
          Fiber.sleep(1_000_000);
          Fiber.giveWay();
          return gate.complete("open");
        });
    assertThat(waiter.join()).isEqualTo("open!");
  }

  private static String text(int number) {
    return number + "x".repeat(number % 500 == 7 ? 3_000_000 : number % 97);
  }

  private void send(String text) {
    client.execute(() -> link.send(new Text(text)));
  }
}
