package keystone.wire.flow;

import java.util.LinkedHashMap;
import java.util.Map;
import keystone.model.io.ByteReader;
import keystone.model.io.FormatException;
import keystone.runtime.Loop;
import keystone.runtime.MemoryLedger.Claim;
import keystone.wire.Envelope;
import keystone.wire.Message;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import org.jspecify.annotations.Nullable;

/**
 * The far end of one connection from a {@link FlowControl}. It shows the receiver each link that
 * shares the connection as a peer of its own, has the loop follow the sender's {@link Period}, and
 * passes other messages on as they are.
 */
public final class BatchReceiver implements Receiver {
  private static final int MAX_LINKS = 1 << 16;

  private final Loop loop;
  private final Receiver receiver;
  private final Map<Integer, Peer> links = new LinkedHashMap<>();
  private @Nullable Period unreturned;

  public BatchReceiver(Loop loop, Receiver receiver) {
    this.loop = loop;
    this.receiver = receiver;
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    if (tag == Period.TAG) {
      unreturned = Period.read(body);
      loop.pacer().follow(unreturned.nanos());
      return;
    }
    if (tag != Batch.TAG) {
      receiver.receive(from, tag, body);
      return;
    }
    while (body.remaining() > 0) {
      if (links.size() > MAX_LINKS) {
        throw new FormatException("too many links share a connection");
      }
      int length = body.readInt();
      ByteReader frame = new ByteReader(body.array(), body.skip(length), length);
      Peer link = links.computeIfAbsent(frame.readVarInt(), number -> new FarLink(from, number));
      if (Envelope.open(frame, loop.level().supported())) {
        receiver.receive(link, frame.readByte(), frame);
      }
    }
  }

  @Override
  public void disconnected(Peer peer) {
    links.values().forEach(receiver::disconnected);
    links.clear();
    receiver.disconnected(peer);
  }

  private final class FarLink implements Peer {
    private final Peer connection;
    private final int number;

    FarLink(Peer connection, int number) {
      this.connection = connection;
      this.number = number;
    }

    @Override
    public void send(Message message) {
      if (unreturned != null) {
        connection.send(unreturned);
        unreturned = null;
      }
      connection.send(new Reply(number, message));
    }

    @Override
    public void sendLazily(Message message) {
      connection.sendLazily(new Reply(number, message));
    }

    @Override
    public long backlogBytes() {
      return connection.backlogBytes();
    }

    @Override
    public @Nullable Claim claimRoomFor(long replyBytes) {
      return connection.claimRoomFor(replyBytes);
    }
  }
}
