package keystone.directory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import keystone.model.io.ByteReader;
import keystone.runtime.Loop;
import keystone.wire.Message;
import keystone.wire.Packets;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.Tick;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves sockets on a loop of its own, for a receiver on another. With hundreds of clients the
 * system calls cost far more than the directory's logic, and this is how they use more cores. Each
 * direction crosses once a turn, as a batch. While the receiver is far behind, messages are lost,
 * as any may be, and their senders repeat them.
 */
final class Relay implements Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(Relay.class);

  private final Receiver receiver;
  private final BiConsumer<Peer, Tick> ticks;
  private final Crossing inward;
  private final Crossing outward;
  private final Map<Peer, RelayedPeer> relayed = new HashMap<>();
  private boolean dropping;

  /** Ticks, which are most of the messages, are decoded here and given to a taker of their own. */
  Relay(Loop sockets, Loop core, Receiver receiver, BiConsumer<Peer, Tick> ticks) {
    this.ticks = ticks;

    this.receiver = receiver;
    inward = new Crossing(sockets, core);
    outward = new Crossing(core, sockets);
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    RelayedPeer peer = relayed.computeIfAbsent(from, RelayedPeer::new);
    peer.backlogBytes = from.backlogBytes();
    if (inward.isFull()) {
      if (!dropping) {
        LOG.warn("Dropping messages, since this member is too far behind with them");
      }
      dropping = true;
      return;
    }
    dropping &= !inward.isEmpty();
    long weight = HeldMessage.weight(body);
    if (tag == Tick.TAG) {
      Tick tick = Tick.read(body);
      inward.add(() -> ticks.accept(peer, tick), weight);
    } else {
      inward.add(new HeldMessage(receiver, peer, tag, body), weight);
    }
  }

  @Override
  public void disconnected(Peer from) {
    Peer peer = relayed.remove(from);
    if (peer != null) {
      inward.add(() -> receiver.disconnected(peer), 0);
    }
  }

  private final class RelayedPeer implements Peer {
    private final Peer real;

    /** As of the latest message from it, which is what a reply follows. */
    private volatile long backlogBytes;

    RelayedPeer(Peer real) {
      this.real = real;
    }

    /** The directory's messages are immutable, so they can be encoded on the other loop. */
    @Override
    public void send(Message message) {
      outward.add(() -> real.send(message), 0);
    }

    @Override
    public long backlogBytes() {
      return backlogBytes;
    }

    @Override
    public Packets packets() {
      return real.packets();
    }
  }

  private static final class Crossing {
    private final Loop from;
    private final Loop to;
    private final AtomicLong crossingBytes = new AtomicLong();
    private List<Runnable> tasks = new ArrayList<>();
    private long tasksBytes;

    Crossing(Loop from, Loop to) {
      this.from = from;
      this.to = to;
    }

    boolean isFull() {
      return crossingBytes.get() + tasksBytes > HeldMessage.MAX_QUEUED_BYTES;
    }

    boolean isEmpty() {
      return crossingBytes.get() + tasksBytes == 0;
    }

    void add(Runnable task, long bytes) {
      if (tasks.isEmpty()) {
        from.atEndOfTurn(this::cross);
      }
      tasks.add(task);
      tasksBytes += bytes;
    }

    private void cross() {
      List<Runnable> batch = tasks;
      long bytes = tasksBytes;
      tasks = new ArrayList<>();
      tasksBytes = 0;
      crossingBytes.addAndGet(bytes);
      to.execute(() -> {
        batch.forEach(Runnable::run);
        crossingBytes.addAndGet(-bytes);
      });
    }
  }
}
