package keystone.simkit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import keystone.wire.Peer;

/**
 * Makes a simulated network pay by the packet. What one connection is given at one instant shares a
 * packet, a lazy message waits for the next, and a machine handles one packet at a time in each
 * direction.
 */
public final class PacketQueues {
  /** A packet as it leaves. The port is that of the end which listened. */
  public record Sent(String from, String to, int port, int bytes) {}

  private final Simulation simulation;
  private final long costNanos;
  private final Consumer<Sent> onSent;
  private final Map<String, Queue> outgoing = new HashMap<>();
  private final Map<String, Queue> incoming = new HashMap<>();

  /** The cost is what a packet takes at each of its two ends. */
  public PacketQueues(Simulation simulation, long costNanos, Consumer<Sent> onSent) {
    this.simulation = simulation;
    this.costNanos = costNanos;
    this.onSent = onSent;
  }

  private final class Queue {
    private long freeAtNanos;

    /** Returns how long from now it takes until one more packet is through. */
    long join() {
      freeAtNanos = Math.max(freeAtNanos, simulation.nowNanos()) + costNanos;
      return freeAtNanos - simulation.nowNanos();
    }
  }

  /** One direction of one connection. */
  final class Stream {
    private final SimProcess from;
    private final SimProcess to;
    private final int port;
    private final LongSupplier delayNanos;
    private List<Runnable> gathered = new ArrayList<>();
    private int gatheredBytes;
    private boolean urgent;
    private long sentCount;
    private long lastArrivalNanos;

    Stream(SimProcess from, SimProcess to, int port, LongSupplier delayNanos) {
      this.from = from;
      this.to = to;
      this.port = port;
      this.delayNanos = delayNanos;
    }

    void add(int bytes, boolean lazy, Runnable delivery) {
      if (!urgent && (gathered.isEmpty() || !lazy)) {
        urgent = !lazy;
        long number = sentCount;
        simulation.schedule(lazy ? Peer.LAZY_NANOS : 1, () -> sendUnlessGone(number));
      }
      gathered.add(delivery);
      gatheredBytes += bytes;
    }

    private void sendUnlessGone(long number) {
      if (number != sentCount) {
        return;
      }
      sentCount++;
      List<Runnable> packet = gathered;
      gathered = new ArrayList<>();
      urgent = false;
      onSent.accept(new Sent(from.name(), to.name(), port, gatheredBytes));
      gatheredBytes = 0;
      long nowNanos = simulation.nowNanos();
      long leftNanos = nowNanos + queue(outgoing, from).join();
      lastArrivalNanos = Math.max(lastArrivalNanos, leftNanos + delayNanos.getAsLong());
      simulation.schedule(
          lastArrivalNanos - nowNanos,
          () -> simulation.schedule(queue(incoming, to).join(), () -> packet.forEach(to::receive)));
    }

    private Queue queue(Map<String, Queue> queues, SimProcess process) {
      return queues.computeIfAbsent(process.name(), _ -> new Queue());
    }
  }
}
