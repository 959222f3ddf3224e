package keystone.proxy.bolt;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static keystone.proxy.bolt.RawClient.BEGIN;
import static keystone.proxy.bolt.RawClient.COMMIT;
import static keystone.proxy.bolt.RawClient.HELLO;
import static keystone.proxy.bolt.RawClient.LOGON;
import static keystone.proxy.bolt.RawClient.RESET;
import static keystone.proxy.bolt.RawClient.RUN;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.transaction.Database;
import keystone.wire.Address;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.Sockets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A real socket that was dealt to the second of two loops, of which only the first is active. */
@Timeout(60)
class MovingConnectionTest {
  private final List<NettyLoop> loops = List.of(new NettyLoop("active"), new NettyLoop("own"));
  private final List<CountingDatabase> databases =
      loops.stream().map(CountingDatabase::new).toList();
  private final MemoryBudget budget = new MemoryBudget(128 << 20);
  private final CompletableFuture<Channel> accepted = new CompletableFuture<>();
  private final RawClient encoder = new RawClient();
  private final Socket socket;
  private final DataInputStream in;

  MovingConnectionTest() throws IOException {
    List<BoltConnection.Service> services = new ArrayList<>();
    for (NettyLoop loop : loops) {
      Database database = databases.get(services.size());
      services.add(new BoltConnection.Service(loop, loop.eventLoop(), database, budget, 1));
    }
    ActiveLoops.Load idle = new ActiveLoops.Load(0, 0, 0, 0, 0);
    ActiveLoops active = new ActiveLoops(List.of(() -> idle, () -> idle), System.nanoTime());
    Channel server =
        Sockets.listen(
            Address.loopback(0),
            loops.subList(1, 2),
            (channel, _) -> {
              BoltConnection.serve(channel, services, active.join(1), RawClient.ORIGINS);
              accepted.complete(channel);
            });
    int port = ((InetSocketAddress) server.localAddress()).getPort();
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    in = new DataInputStream(socket.getInputStream());
    socket.getOutputStream().write(ByteBufUtil.decodeHexDump("6060b01700000805" + "00".repeat(12)));
    in.readInt();
    encoder.add(HELLO, Map.of()).add(LOGON, Map.of());
    exchange(2);
  }

  @AfterEach
  void stop() throws IOException {
    socket.close();
    loops.forEach(NettyLoop::close);
  }

  @Test
  void requestsAreAnsweredInOrderOnTheWayThereAndBack() throws IOException {
    for (int trip = 0; trip < 3; trip++) {
      moveToActiveLoop();
      encoder.add(RUN, "hang", Map.of(), Map.of("tx_timeout", 60L)).pull(-1);
      assertThat(exchange(2).getFirst()).startsWith("TransactionTimedOut");
      encoder.add(RESET);
      exchange(1);
      long rows = rowsProducedOn(1);
      encoder.run("count", 2L).pull(-1).run("echo", "x").pull(-1);
      assertThat(exchange(7)).containsExactly("ok", "[0]", "[1]", "ok", "ok", "[x]", "ok");
      assertThat(rowsProducedOn(1)).isEqualTo(rows + 2);
    }
  }

  @Test
  void aConnectionThatHasMovedGetsKeepAlivesAndCanBeInterrupted() throws IOException {
    moveToActiveLoop();
    encoder.run("hang", 0L).pull(-1);
    exchange(0);
    assertThat(in.readUnsignedShort()).isZero();
    encoder.add(RESET);
    assertThat(exchange(3)).containsExactly("Terminated", "ignored", "ok");
  }

  @Test
  void aConnectionThatClosesBetweenLoopsGivesItsMemoryBack() throws Exception {
    CompletableFuture<Long> heldBytes = new CompletableFuture<>();
    accepted
        .join()
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelUnregistered(ChannelHandlerContext context) {
                heldBytes.complete(budget.takenBytes());
                context.close();
              }
            });
    String large = "x".repeat(100_000);
    try {
      while (socket.isConnected()) {
        encoder.run("count", large).pull(-1);
        exchange(2);
      }
    } catch (IOException _) {
      // The first move closed it.
    }
    assertThat(heldBytes.get()).isPositive();
    while (budget.takenBytes() > 0) {
      Thread.sleep(1);
    }
  }

  private void moveToActiveLoop() throws IOException {
    long rows = rowsProducedOn(0);
    while (rowsProducedOn(0) == rows) {
      encoder.add(BEGIN, Map.of()).run("count", 1L).pull(-1);
      assertThat(exchange(4)).containsExactly("ok", "ok", "[0]", "ok");
      encoder.add(COMMIT);
      assertThat(exchange(1)).containsExactly("ok");
    }
  }

  private long rowsProducedOn(int loop) {
    return supplyAsync(() -> databases.get(loop).rowsProduced, loops.get(loop)).join();
  }

  /** Sends what was added to the encoder, and returns so many replies in brief. */
  private List<String> exchange(int count) throws IOException {
    encoder.unsent.readBytes(socket.getOutputStream(), encoder.unsent.readableBytes());
    List<String> replies = new ArrayList<>();
    while (replies.size() < count) {
      ByteBuf message = Unpooled.buffer();
      for (int length = in.readUnsignedShort(); length > 0; length = in.readUnsignedShort()) {
        message.writeBytes(in.readNBytes(length));
      }
      if (message.isReadable()) {
        replies.add(RawClient.Reply.read(message).brief());
      }
    }
    return replies;
  }
}
