package keystone.node.history;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import keystone.model.io.ByteReader;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Calls;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.history.ChangesReply;
import keystone.wire.history.ReadChanges;
import keystone.wire.history.ReadEnds;
import keystone.wire.history.RebuiltCopy;
import keystone.wire.history.ShardOrder;
import keystone.wire.storage.StorageTags;

/** The archive's requests to storage nodes, this one included. Call it on the node's loop only. */
final class NodeCalls {
  private final Network network;
  private final Map<Address, Network.Link> links = new HashMap<>();
  private final Calls<ChangesReply> reads;
  private final Calls<ShardOrder.Reply> orders;
  private final Calls<RebuiltCopy.Reply> copies;
  private final Calls<ReadEnds.Reply> ends;

  NodeCalls(Loop loop, Network network) {
    this.network = network;
    reads = new Calls<>(loop);
    orders = new Calls<>(loop);
    copies = new Calls<>(loop);
    ends = new Calls<>(loop);
  }

  CompletableFuture<ChangesReply> read(Address node, LongFunction<ReadChanges> request) {
    return reads.start(node.toString(), (id, _) -> link(node).send(request.apply(id)));
  }

  CompletableFuture<ReadEnds.Reply> readEnds(Address node, LongFunction<ReadEnds> request) {
    return ends.start(node.toString(), (id, _) -> link(node).send(request.apply(id)));
  }

  CompletableFuture<ShardOrder.Reply> order(Address node, LongFunction<ShardOrder> order) {
    return orders.start(node.toString(), (id, _) -> link(node).send(order.apply(id)));
  }

  CompletableFuture<RebuiltCopy.Reply> give(Address node, LongFunction<RebuiltCopy> copy) {
    return copies.start(node.toString(), (id, _) -> link(node).send(copy.apply(id)));
  }

  private Network.Link link(Address node) {
    return links.computeIfAbsent(node, _ -> network.connect(node, this::receive));
  }

  private void receive(Peer from, int tag, ByteReader body) {
    switch (tag) {
      case StorageTags.CHANGES_REPLY -> {
        ChangesReply reply = ChangesReply.read(body);
        if (reply.working()) {
          reads.extend(reply.id());
        } else {
          reads.answer(reply.id(), reply);
        }
      }
      case StorageTags.ENDS_REPLY -> {
        ReadEnds.Reply reply = ReadEnds.Reply.read(body);
        if (reply.working()) {
          ends.extend(reply.id());
        } else {
          ends.answer(reply.id(), reply);
        }
      }
      case StorageTags.REBUILT_COPY_REPLY -> {
        RebuiltCopy.Reply reply = RebuiltCopy.Reply.read(body);
        copies.answer(reply.id(), reply);
      }
      case StorageTags.SHARD_REPLY -> {
        ShardOrder.Reply reply = ShardOrder.Reply.read(body);
        if (reply.status() == ShardOrder.Status.WORKING) {
          orders.extend(reply.id());
        } else {
          orders.answer(reply.id(), reply);
        }
      }
      default -> {}
    }
  }
}
