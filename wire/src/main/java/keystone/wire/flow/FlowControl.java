package keystone.wire.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import keystone.model.io.ByteReader;
import keystone.model.io.FormatException;
import keystone.runtime.Alarm;
import keystone.runtime.Loop;
import keystone.runtime.PacketGap;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Receiver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers the messages of one loop, or of several, into batches on one connection to each address,
 * which all leave together, as often as the {@link PacketGap} allows.
 *
 * <p>Other loops than its own pay a hand-off each way. In return a process's packets follow its
 * number of peers, and not peers times loops.
 */
public final class FlowControl {
  private static final Logger LOG = LoggerFactory.getLogger(FlowControl.class);
  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(1);
  private static final int SWEEPS_IN_MEAN = 16;

  private final Loop loop;
  private final Network network;
  private final Map<Address, Line> lines = new ConcurrentHashMap<>();
  private final AtomicInteger lastLink = new AtomicInteger();
  private final List<Line> waiting = new ArrayList<>();
  private final Alarm sweep;
  private final PacketGap gap;
  private long sentAtNanos;

  // The mean numbers of batches that leave together, and of those with several urgent messages.
  private double packets;
  private double sharedPackets;

  /** The network is that of the loop. Its {@code connect} must be safe on any thread. */
  public FlowControl(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
    this.sweep = new Alarm(loop, this::sweep);
    gap = new PacketGap(loop.pacer());
    sentAtNanos = loop.nowNanos();
  }

  /** Makes a network for a loop, which may be the flow control's own. It cannot listen. */
  public Network networkOf(Loop user) {
    return new UserNetwork(user);
  }

  private void offer(List<Line> ready) {
    for (Line line : ready) {
      if (!line.listed) {
        line.listed = true;
        waiting.add(line);
      }
    }
    planSweep(loop.nowNanos());
  }

  private void planSweep(long earliestNanos) {
    long allowedNanos = gap.after(sentAtNanos, packets, sharedPackets);
    sweep.setNoLaterThan(earliestNanos + Math.max(0, allowedNanos - earliestNanos));
  }

  private void sweep() {
    long nowNanos = loop.nowNanos();
    int urgent = 0;
    int shared = 0;
    for (Line line : waiting) {
      int sent = line.sendIfRoom(nowNanos, loop.pacer().periodNanos());
      urgent += sent > 0 ? 1 : 0;
      shared += sent > 1 ? 1 : 0;
      line.listed = line.backlogBytes() > 0;
    }
    if (urgent > 0) {
      sentAtNanos = nowNanos;
      packets += (urgent - packets) / SWEEPS_IN_MEAN;
      sharedPackets += (shared - sharedPackets) / SWEEPS_IN_MEAN;
    }
    waiting.removeIf(line -> !line.listed);
    if (!waiting.isEmpty()) {
      planSweep(nowNanos + SWEEP_NANOS);
    }
  }

  private final class UserNetwork implements Network {
    private final Loop user;
    private final boolean isLocal;
    private final List<SharedLink> usedThisTurn = new ArrayList<>();
    private final Runnable endTurn = this::endTurn;
    private final Runnable handOver = this::handOver;

    /** Only the flow control's loop touches this. */
    private List<Runnable> arrivals = new ArrayList<>();

    UserNetwork(Loop user) {
      this.user = user;
      this.isLocal = user.equals(loop);
    }

    @Override
    public Link connect(Address address, Receiver receiver) {
      return new SharedLink(address, receiver);
    }

    @Override
    public void listen(Address address, Receiver receiver) {
      throw new UnsupportedOperationException("flow control is for the side that connects");
    }

    private void endTurn() {
      List<Line> ready = new ArrayList<>(usedThisTurn.size());
      for (SharedLink link : usedThisTurn) {
        link.used = false;
        ready.add(link.line);
      }
      usedThisTurn.clear();
      if (isLocal) {
        offer(ready);
      } else {
        loop.execute(() -> offer(ready));
      }
    }

    private void arrive(Runnable delivery) {
      if (arrivals.isEmpty()) {
        loop.atEndOfTurn(handOver);
      }
      arrivals.add(delivery);
    }

    private void handOver() {
      List<Runnable> deliveries = arrivals;
      arrivals = new ArrayList<>();
      user.execute(() -> deliveries.forEach(Runnable::run));
    }

    private final class SharedLink implements Link, Line.End {
      private final int number = lastLink.incrementAndGet();
      private final Address address;
      private final Receiver receiver;
      private final Line line;
      private boolean open;
      private boolean used;

      SharedLink(Address address, Receiver receiver) {
        this.address = address;
        this.receiver = receiver;
        line = lines.computeIfAbsent(address, _ -> new Line(loop, network, address, gap));
      }

      @Override
      public void send(Message message) {
        add(message, true);
      }

      @Override
      public void sendLazily(Message message) {
        add(message, false);
      }

      @Override
      public void deliver(int tag, ByteReader body) {
        if (isLocal) {
          receiver.receive(this, tag, body);
        } else {
          ByteReader copy = body.copyOfRest();
          arrive(() -> receiveCopy(tag, copy));
        }
      }

      @Override
      public void broke() {
        arrive(() -> {
          if (open) {
            receiver.disconnected(this);
          }
        });
      }

      @Override
      public void close() {
        open = false;
        line.leave(number);
      }

      @Override
      public Address address() {
        return address;
      }

      @Override
      public long backlogBytes() {
        return line.backlogBytes();
      }

      private void add(Message message, boolean urgent) {
        if (!open) {
          open = true;
          line.join(number, this);
        }
        line.add(number, message, urgent);
        if (!used) {
          used = true;
          if (usedThisTurn.isEmpty()) {
            user.atEndOfTurn(endTurn);
          }
          usedThisTurn.add(this);
        }
      }

      private void receiveCopy(int tag, ByteReader body) {
        try {
          if (open) {
            receiver.receive(this, tag, body);
          }
        } catch (FormatException e) {
          LOG.warn("Ignoring a message from {}: {}", address, e.getMessage());
        }
      }
    }
  }
}
