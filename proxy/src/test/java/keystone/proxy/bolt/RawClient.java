package keystone.proxy.bolt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.proxy.access.Origins;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.packstream.PackStreamReader;
import keystone.proxy.packstream.PackStreamWriter;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.jspecify.annotations.Nullable;

/** Speaks Bolt byte by byte to a connection that runs in simulated time. */
final class RawClient {
  static final int HELLO = 0x01;
  static final int RESET = 0x0F;
  static final int RUN = 0x10;
  static final int BEGIN = 0x11;
  static final int COMMIT = 0x12;
  static final int ROLLBACK = 0x13;
  static final int DISCARD = 0x2F;
  static final int PULL = 0x3F;
  static final int ROUTE = 0x66;
  static final int LOGON = 0x6A;
  static final int LOGOFF = 0x6B;

  static final Origins ORIGINS = new Origins(false, List.of(), Set.of("https://tools.test"));
  static final int SILENCE_SECONDS = 4;

  final Simulation simulation = new Simulation(1);
  final EmbeddedChannel channel = new EmbeddedChannel();
  final MemoryBudget budget = new MemoryBudget(128 << 20);
  final CountingDatabase database;
  final ByteBuf unsent = Unpooled.buffer();
  int keepAlives;

  /** One message from the server. */
  record Reply(int tag, @Nullable Object content) {
    static Reply read(ByteBuf message) {
      PackStreamReader reader = new PackStreamReader(message);
      int fields = reader.readStructureSize();
      Reply reply = new Reply(reader.readTag(), fields == 0 ? null : reader.readValue());
      reader.expectEnd();
      return reply;
    }

    /** A row's values, "more", "ok", "ignored", or the last word of an error's code. */
    String brief() {
      Map<?, ?> metadata = content instanceof Map<?, ?> map ? map : Map.of();
      return switch (tag) {
        case 0x70 -> metadata.containsKey("has_more") ? "more" : "ok";
        case 0x71 -> String.valueOf(content);
        case 0x7E -> "ignored";
        default ->
            String.valueOf(metadata.get(metadata.containsKey("code") ? "code" : "neo4j_code"))
                .replaceAll(".*\\.", "");
      };
    }
  }

  RawClient() {
    SimProcess loop = simulation.newProcess("proxy");
    database = new CountingDatabase(loop);
    BoltConnection.serve(
        channel,
        List.of(
            new BoltConnection.Service(
                loop, channel.eventLoop(), database, budget, SILENCE_SECONDS)),
        new ActiveLoops(List.of(() -> new ActiveLoops.Load(0, 0, 0, 0, 0)), loop.nowNanos())
            .join(0),
        ORIGINS);
  }

  static RawClient signedIn() {
    RawClient client = new RawClient();
    client.handshake("00000805" + "00".repeat(12));
    client.add(HELLO, Map.of()).add(LOGON, Map.of()).exchange();
    return client;
  }

  /** Returns the version that the server chose, in hexadecimal. */
  String handshake(String proposals) {
    unsent.writeBytes(ByteBufUtil.decodeHexDump("6060b017" + proposals));
    return ByteBufUtil.hexDump(transfer());
  }

  RawClient run(String text, Object n) {
    return add(RUN, text, Map.of("n", n), Map.of());
  }

  RawClient pull(long rows) {
    return add(PULL, Map.of("n", rows));
  }

  RawClient add(int tag, Object... fields) {
    ByteBuf message = Unpooled.buffer();
    PackStreamWriter out = new PackStreamWriter(message);
    out.writeStructureHeader(tag, fields.length);
    for (Object field : fields) {
      out.writeValue(field);
    }
    while (message.isReadable()) {
      int length = Math.min(0xFFFF, message.readableBytes());
      unsent.writeShort(length).writeBytes(message, length);
    }
    unsent.writeShort(0);
    return this;
  }

  /** Sends what was added, and returns the replies in brief. */
  List<String> briefly() {
    return exchange().stream().map(Reply::brief).toList();
  }

  List<Reply> exchange() {
    ByteBuf in = transfer();
    List<Reply> replies = new ArrayList<>();
    while (in.isReadable()) {
      ByteBuf message = Unpooled.buffer();
      for (int length = in.readUnsignedShort(); length > 0; length = in.readUnsignedShort()) {
        message.writeBytes(in, length);
      }
      if (!message.isReadable()) {
        keepAlives++;
        continue;
      }
      replies.add(Reply.read(message));
    }
    return replies;
  }

  ByteBuf transfer() {
    if (channel.isOpen()) {
      channel.writeInbound(unsent.copy());
    }
    unsent.clear();
    simulation.runFor(Duration.ofMillis(1));
    ByteBuf received = Unpooled.buffer();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      received.writeBytes(part);
      part.release();
    }
    return received;
  }
}
