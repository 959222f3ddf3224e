package keystone.proxy.feed;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keystone.model.io.ByteReader;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.waiting.Lifeline;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Calls;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.directory.NodeInfo;
import keystone.wire.history.ReadArchive;
import keystone.wire.history.ShardOrder;
import keystone.wire.storage.StorageTags;
import org.jspecify.annotations.Nullable;

/** One loop's way to the archive's objects, through any storage node. Use it on that loop only. */
public final class ArchiveLinks {
  private final Loop loop;
  private final Network network;
  private final DirectoryAccess directory;
  private final MemoryBudget memory;
  private final Map<Address, Network.Link> links = new HashMap<>();
  private final Calls<ReadArchive.Reply> calls;

  public ArchiveLinks(Loop loop, Network network, DirectoryAccess directory, MemoryBudget memory) {
    this.memory = memory;
    this.loop = loop;
    this.network = network;
    this.directory = directory;
    this.calls = new Calls<>(loop);
  }

  /** Asks one node. The result is empty if that one could not read the bytes. */
  CompletableFuture<Optional<byte[]>> read(
      String name,
      int offset,
      int sizeBytes,
      ReadArchive.@Nullable Described described,
      Lifeline lifeline) {
    List<NodeInfo> nodes =
        directory.latestImage().nodes().stream()
            .filter(node -> node.alive() && !node.isBenched())
            .toList();
    if (nodes.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Address node = nodes.get(loop.random().nextInt(nodes.size())).readAddress();
    Network.Link link = links.computeIfAbsent(node, _ -> network.connect(node, this::receive));
    int timeoutMillis = lifeline.usefulMillis(loop.nowNanos());
    int team = lifeline.meter().badge();
    return calls
        .start(
            node.toString(),
            (id, _) ->
                link.send(
                    new ReadArchive(id, team, timeoutMillis, name, offset, sizeBytes, described)))
        .handle((reply, _) ->
            Optional.ofNullable(reply)
                .filter(answer -> answer.status() == ShardOrder.Status.DONE)
                .map(ReadArchive.Reply::bytes));
  }

  /** The proxy's, which what is fetched counts against. */
  MemoryBudget memory() {
    return memory;
  }

  Loop loop() {
    return loop;
  }

  private void receive(Peer from, int tag, ByteReader body) {
    if (tag == StorageTags.ARCHIVE_REPLY) {
      ReadArchive.Reply reply = ReadArchive.Reply.read(body);
      if (reply.status() == ShardOrder.Status.WORKING) {
        calls.extend(reply.id());
      } else {
        calls.answer(reply.id(), reply);
      }
    }
  }
}
