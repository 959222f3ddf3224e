package keystone.directory;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.Map;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;

/**
 * Stands in front of a member. Once shut, it drops every message until a leader offers a snapshot.
 * Once starving, it drops a term's entries and snapshots, but not its heartbeats.
 */
final class SnapshotGate implements Receiver {
  private static final int RAFT_REQUEST = 170;
  private static final int APPEND = 1;
  private static final int INSTALL_SNAPSHOT = 5;

  private record Raw(int tag, byte[] body) implements Message {
    @Override
    public void write(ByteWriter out) {
      out.writeRaw(body, 0, body.length);
    }
  }

  volatile boolean shut;
  volatile boolean starving;
  private long starvedTerm;

  private final Network network;
  final Address member;
  private final Map<Peer, Peer> onward = new HashMap<>();

  SnapshotGate(Network network, Address member) {
    this.network = network;
    this.member = member;
  }

  private boolean withholds(byte[] request) {
    try {
      var append = RpcRequests.AppendEntriesRequest.parseFrom(request);
      starvedTerm = starvedTerm == 0 ? append.getTerm() : starvedTerm;
      starving = append.getTerm() == starvedTerm;
      return starving && (append.getEntriesCount() > 0 || append.hasData());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    byte[] bytes = body.readRaw(body.remaining());
    if (tag == RAFT_REQUEST) {
      ByteReader call = new ByteReader(bytes);
      call.readVarLong();
      int type = call.readByte();
      if (type == INSTALL_SNAPSHOT) {
        shut = false;
      }
      if (starving
          && (type == INSTALL_SNAPSHOT || (type == APPEND && withholds(call.readBytes())))) {
        return;
      }
    }
    if (!shut) {
      onward
          .computeIfAbsent(
              from,
              _ ->
                  network.connect(
                      member,
                      (_, replyTag, reply) ->
                          from.send(new Raw(replyTag, reply.readRaw(reply.remaining())))))
          .send(new Raw(tag, bytes));
    }
  }
}
