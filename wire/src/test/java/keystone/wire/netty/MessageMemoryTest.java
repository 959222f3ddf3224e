package keystone.wire.netty;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import keystone.model.io.ByteWriter;
import keystone.runtime.MemoryLedger.Claim;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a process's connections hold is bounded for all of them together. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class MessageMemoryTest {
  /** More than the system's buffers take. */
  private static final int LARGE_BYTES = 12 << 20;

  private final MessageMemory memory =
      new MessageMemory(LARGE_BYTES, 3L * LARGE_BYTES, 5L * LARGE_BYTES / 2);
  private final NettyLoop server = new NettyLoop("server", memory);
  private final NettyLoop client = new NettyLoop("client");
  private final BlockingQueue<Peer> senders = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final Address address;

  private record Blank(int sizeBytes) implements Message {
    @Override
    public int tag() {
      return 200;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeBytes(new byte[sizeBytes]);
    }
  }

  MessageMemoryTest() throws IOException {
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = Address.loopback(probe.getLocalPort());
    }
    new NettyNetwork(server).listen(address, (from, _, _) -> senders.add(from));
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    client.close();
    server.close();
  }

  @Test
  void aReplyWaitsForTheRoomThatAnotherConnectionHolds() throws Exception {
    Peer first = peerThatNeverReads();
    Peer second = peerThatNeverReads();

    Claim waiting =
        onServer(() -> {
          try (Claim room = requireNonNull(first.claimRoomFor(LARGE_BYTES))) {
            assertThat(room.isWaiting()).isFalse();
            first.send(new Blank(LARGE_BYTES));
          }
          assertThat(second.claimRoomFor(1000)).isNull();
          Claim room = requireNonNull(second.claimRoomFor(LARGE_BYTES));
          assertThat(room.isWaiting()).isTrue();
          return room;
        });

    sockets.getFirst().getInputStream().skipNBytes(LARGE_BYTES);
    waiting.settled().get();
  }

  @Test
  void whenTooMuchIsUnsentOnlyThoseThatAreBehindAreDropped() throws Exception {
    List<Peer> peers = List.of(peerThatNeverReads(), peerThatNeverReads(), peerThatNeverReads());
    Peer idle = peerThatNeverReads();

    List<Boolean> haveBacklogs =
        onServer(() -> {
          peers.forEach(peer -> peer.send(new Blank(LARGE_BYTES)));
          idle.send(new Blank(1));
          peers.forEach(peer -> peer.send(new Blank(1)));
          assertThat(idle.backlogBytes()).isPositive();
          return peers.stream().map(peer -> peer.backlogBytes() > 0).toList();
        });

    assertThat(haveBacklogs).containsExactly(false, true, true);
  }

  @Test
  void aLargeMessageIsReadOnlyOnceThereIsRoom() throws Exception {
    Claim taken = memory.arriving.claim(1);
    Network.Link link = new NettyNetwork(client).connect(address, (_, _, _) -> {});
    client.execute(() -> link.send(new Blank(LARGE_BYTES)));
    // Once it waits, a claim that would fit stands behind it.
    for (boolean isBehind = false; !isBehind; Thread.sleep(1)) {
      try (Claim probe = memory.arriving.claim(1)) {
        isBehind = probe.isWaiting();
      }
    }
    Peer other = peerThatNeverReads();
    byte[] small = frameOf(new Blank(0));
    for (int turn = 0; turn < 500; turn++) {
      sockets.getFirst().getOutputStream().write(small);
      assertThat(senders.take()).isSameAs(other);
    }

    taken.close();

    assertThat(senders.take()).isNotSameAs(other);
  }

  @Test
  void aSenderThatStopsHalfwayKeepsNoOtherOut() throws Exception {
    byte[] stream = streamOf(new Blank(LARGE_BYTES));
    connect().getOutputStream().write(stream, 0, stream.length - 1);

    Network.Link link = new NettyNetwork(client).connect(address, (_, _, _) -> {});
    client.execute(() -> link.send(new Blank(LARGE_BYTES)));

    assertThat(senders.take()).isNotNull();
    // All that it is ever sent is the greeting, and this returns only once it has been hung up on.
    assertThat(sockets.getFirst().getInputStream().readAllBytes()).hasSizeLessThan(100);
  }

  private <T> T onServer(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, server).join();
  }

  private Peer peerThatNeverReads() throws IOException, InterruptedException {
    connect().getOutputStream().write(streamOf(new Blank(0)));
    return senders.take();
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setTcpNoDelay(true);
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), address.port()));
    return socket;
  }

  private byte[] streamOf(Message message) {
    byte[] greeting = ByteBufUtil.getBytes(Frames.greeting(client.level().supported()));
    ByteWriter out = new ByteWriter();
    out.writeRaw(greeting, 0, greeting.length);
    byte[] frame = frameOf(message);
    out.writeRaw(frame, 0, frame.length);
    return out.toArray();
  }

  private byte[] frameOf(Message message) {
    ByteWriter out = new ByteWriter();
    Frames.write(out, client.level().supported().oldest(), message);
    return out.toArray();
  }
}
