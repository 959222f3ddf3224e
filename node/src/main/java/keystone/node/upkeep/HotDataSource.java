package keystone.node.upkeep;

import java.util.BitSet;
import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.FormatException;
import keystone.node.replica.NodeParts;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.storage.HotDataRequest;
import keystone.wire.storage.StorageTags;
import org.jspecify.annotations.Nullable;

/**
 * Asks one primary what is being read: for everything about a partition that is new here, a step in
 * each tick, and otherwise for news once a second. One request is out at a time, on a connection of
 * its own, so a slow node gets fewer and no append waits for them. For the node's loop.
 */
final class HotDataSource implements Receiver {
  private static final int TICKS_BETWEEN_NEWS = 10;
  private static final int NEWS_BETWEEN_BLOCKS = 10;
  private static final int PATIENCE_TICKS = 30;

  private final NodeParts node;
  private final Network.Link link;
  private final BitSet partitions = new BitSet();
  private final BitSet arriving = new BitSet();

  /** Those that wait for a whole sweep, and those in the one that is under way. */
  private final BitSet unswept = new BitSet();

  private final BitSet sweeping = new BitSet();
  private int sweepFrom;
  private int newsFrom;
  private long requests;
  private int ticksSinceAsking;
  private @Nullable HotDataRequest asked;

  HotDataSource(NodeParts node, Network network, Address primary) {
    this.node = node;
    link = network.connect(primary, this);
  }

  void add(int partition, boolean isArriving) {
    partitions.set(partition);
    arriving.set(partition, isArriving);
    unswept.set(partition);
  }

  void remove(int partition) {
    List.of(partitions, arriving, unswept, sweeping).forEach(set -> set.clear(partition));
  }

  boolean closeIfUnused() {
    if (partitions.isEmpty()) {
      link.close();
    }
    return partitions.isEmpty();
  }

  void tick() {
    ticksSinceAsking++;
    if (asked != null) {
      if (ticksSinceAsking < PATIENCE_TICKS) {
        return;
      }
      // A primary that does not answer must not hold up a hand-over.
      arriving.stream().forEach(partition -> node.store().setAwaitsHotData(partition, false));
      link.close();
    }
    if (sweeping.isEmpty()) {
      sweeping.or(unswept);
      unswept.clear();
      sweepFrom = 0;
    }
    if (!sweeping.isEmpty()) {
      ask(sweeping, sweepFrom, true, sweepFrom == 0);
    } else if (ticksSinceAsking >= TICKS_BETWEEN_NEWS) {
      ask(partitions, newsFrom, false, !arriving.isEmpty() || requests % NEWS_BETWEEN_BLOCKS == 0);
    }
  }

  private void ask(BitSet some, int from, boolean whole, boolean withBlocks) {
    asked = new HotDataRequest(++requests, some.stream().boxed().toList(), from, whole, withBlocks);
    ticksSinceAsking = 0;
    link.send(asked);
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    if (tag != StorageTags.HOT_DATA_REPLY) {
      throw new FormatException("hot data has no reply with the tag " + tag);
    }
    HotDataRequest.Reply reply = HotDataRequest.Reply.read(body);
    if (reply.id() == requests) {
      node.store().takeHotData(reply.data()).thenRunAsync(() -> taken(reply), node.loop());
    }
  }

  private void taken(HotDataRequest.Reply reply) {
    if (asked == null || asked.id() != reply.id()) {
      return;
    }
    if (!asked.whole()) {
      newsFrom = reply.next();
    } else if (reply.next() > 0) {
      sweepFrom = reply.next();
    } else {
      sweeping.stream().forEach(partition -> node.store().setAwaitsHotData(partition, false));
      sweeping.clear();
    }
    asked = null;
  }
}
