package keystone.directory.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * One of JRaft's requests or responses: the call's number, the type's place in a fixed list, the
 * Protocol Buffers encoding, and a request's cluster. Nothing outside that list is ever
 * instantiated from the network.
 */
record RaftCall(int tag, long number, int type, byte[] payload, long clusterId)
    implements keystone.wire.Message {
  static final int REQUEST = 170;
  static final int RESPONSE = 171;

  private static final List<Message> TYPES =
      List.of(
          RpcRequests.ErrorResponse.getDefaultInstance(),
          RpcRequests.AppendEntriesRequest.getDefaultInstance(),
          RpcRequests.AppendEntriesResponse.getDefaultInstance(),
          RpcRequests.RequestVoteRequest.getDefaultInstance(),
          RpcRequests.RequestVoteResponse.getDefaultInstance(),
          RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
          RpcRequests.InstallSnapshotResponse.getDefaultInstance(),
          RpcRequests.GetFileRequest.getDefaultInstance(),
          RpcRequests.GetFileResponse.getDefaultInstance(),
          RpcRequests.TimeoutNowRequest.getDefaultInstance(),
          RpcRequests.TimeoutNowResponse.getDefaultInstance());

  /** Encodes a message, or returns null if its type is not one that members exchange. */
  static @Nullable RaftCall of(int tag, long number, Message message) {
    for (int type = 0; type < TYPES.size(); type++) {
      if (TYPES.get(type).getClass().isInstance(message)) {
        return new RaftCall(tag, number, type, message.toByteArray(), 0);
      }
    }
    return null;
  }

  static RaftCall read(int tag, ByteReader in) {
    return new RaftCall(tag, in.readVarLong(), in.readByte(), in.readBytes(), in.readLong());
  }

  /** The same request, from a member of this cluster. */
  RaftCall from(long cluster) {
    return new RaftCall(tag, number, type, payload, cluster);
  }

  Message message() {
    if (type >= TYPES.size()) {
      throw new FormatException("unknown Raft message type: " + type);
    }
    try {
      return TYPES.get(type).getParserForType().parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new FormatException("a malformed Raft message: " + e.getMessage());
    }
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(number);
    out.writeByte(type);
    out.writeBytes(payload);
    out.writeLong(clusterId);
  }
}
