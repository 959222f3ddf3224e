package keystone.simkit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Address;
import keystone.wire.ConnectionLevel;
import keystone.wire.Envelope;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.flow.Batch;
import keystone.wire.flow.BatchReceiver;
import keystone.wire.flow.Reply;
import org.jspecify.annotations.Nullable;

/** Carries encoded messages between simulated processes, as badly as it is told to. */
public final class SimNetwork {
  private static final long MIN_DELAY_NANOS = 50_000;

  /** TCP resends a lost packet soon if others follow it, and otherwise when its timer runs out. */
  private static final long[] RESEND_NANOS = {10_000_000, 200_000_000};

  /**
   * How messages are mistreated. The first three are probabilities for each message.
   *
   * @param straying of being held back by up to {@code strayNanos}, so that others overtake it
   */
  public record Weather(
      double loss, double duplication, double straying, long strayNanos, long jitterNanos) {
    /** Every message arrives, once and in order. */
    public static final Weather CALM = new Weather(0, 0, 0, 0, 200_000);
  }

  /**
   * What is wrong with the way out of one machine. Its messages still arrive, once and in order.
   *
   * @param packetLoss the probability that a message has to be resent, and holds up those behind it
   */
  public record Uplink(long delayNanos, double packetLoss) {
    public static final Uplink SOUND = new Uplink(0, 0);
  }

  /** Sees each message as it is sent, and says whether it may go. */
  public interface Tap {
    boolean allow(String from, String to, Message message);
  }

  private record Listener(SimProcess process, Receiver receiver) {}

  private record Route(SimProcess from, Address to) {}

  private final Simulation simulation;
  private final Map<Route, Long> batchesSent = new HashMap<>();
  private final Map<Address, Listener> listeners = new HashMap<>();
  private final List<Dialled> links = new ArrayList<>();
  private final Set<List<String>> cuts = new HashSet<>();
  private final Map<String, Uplink> uplinks = new HashMap<>();
  private Weather weather = Weather.CALM;
  private Tap tap = (_, _, _) -> true;
  private @Nullable PacketQueues packets;

  SimNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  /** Slows all that the processes of this name send. */
  public void setUplink(String from, Uplink uplink) {
    uplinks.put(from, uplink);
  }

  /** From now on, new connections carry their messages in packets, and nothing strays. */
  public void setPackets(PacketQueues packets) {
    this.packets = packets;
  }

  public Uplink uplink(String from) {
    return uplinks.getOrDefault(from, Uplink.SOUND);
  }

  public void setTap(Tap tap) {
    this.tap = tap;
  }

  /** Silently loses all that one process sends to another, by name, in that direction only. */
  public void cut(String from, String to) {
    cuts.add(List.of(from, to));
  }

  public boolean isCut(String from, String to) {
    return !cuts.isEmpty() && cuts.contains(List.of(from, to));
  }

  public void healCuts() {
    cuts.clear();
  }

  void listen(SimProcess process, Address address, Receiver receiver) {
    Listener old = listeners.put(address, new Listener(process, receiver));
    if (old != null && old.process.isAlive()) {
      throw new IllegalStateException(old.process + " already listens on " + address);
    }
  }

  Network.Link connect(SimProcess process, Address address, Receiver receiver) {
    Dialled link = new Dialled(process, receiver, address);
    links.add(link);
    return link;
  }

  void died(SimProcess process) {
    for (Dialled link : links) {
      End far = link.other;
      if (far != null && (link.process.equals(process) || far.process.equals(process))) {
        link.close();
        link.tellBroken(process);
      }
    }
    links.removeIf(link -> link.process.equals(process));
  }

  /** How many batches a process has tried to send to an address. */
  long batchesSent(SimProcess from, Address to) {
    return batchesSent.getOrDefault(new Route(from, to), 0L);
  }

  /** Whether the tap lets a message join a batch, which it will not see inside. */
  boolean allowsInBatch(SimProcess from, Address to, Message message) {
    Listener listener = listeners.get(to);
    return listener == null || allows(from, listener.process, message);
  }

  private boolean allows(SimProcess from, SimProcess to, Message message) {
    return message instanceof Batch
        || tap.allow(
            from.name(), to.name(), message instanceof Reply reply ? reply.message() : message);
  }

  private boolean isCut(SimProcess from, SimProcess to) {
    return isCut(from.name(), to.name());
  }

  private long uplinkDelayNanos(SimProcess from) {
    Uplink uplink = uplink(from.name());
    return chance(uplink.packetLoss)
        ? uplink.delayNanos + RESEND_NANOS[simulation.random().nextInt(RESEND_NANOS.length)]
        : uplink.delayNanos;
  }

  private long flightNanos() {
    return MIN_DELAY_NANOS + simulation.random().nextLong(weather.jitterNanos + 1);
  }

  private boolean chance(double probability) {
    return probability > 0 && simulation.random().nextDouble() < probability;
  }

  /** One end of a connection. */
  private class End implements Peer {
    final SimProcess process;
    final Receiver receiver;
    @Nullable End other;
    ConnectionLevel level;
    long lastArrivalNanos;
    PacketQueues.@Nullable Stream stream;

    End(SimProcess process, Receiver receiver) {
      this.process = process;
      this.receiver = receiver;
      level = new ConnectionLevel(process.level());
    }

    @Override
    public final void send(Message message) {
      send(message, false);
    }

    @Override
    public final void sendLazily(Message message) {
      send(message, true);
    }

    void send(Message message, boolean lazy) {
      End to = other;
      if (to == null || !process.isAlive()) {
        return;
      }
      ByteWriter out = new ByteWriter();
      Envelope.write(out, level.forSending(), message);
      if (!allows(process, to.process, message)
          || isCut(process, to.process)
          || chance(weather.loss)) {
        return;
      }
      byte[] body = out.toArray();

      Runnable delivery = () -> to.take(new ByteReader(body));
      do {
        if (stream != null) {
          stream.add(body.length, lazy, delivery);
        } else {
          to.arrive(uplinkDelayNanos(process), delivery);
        }
      } while (chance(weather.duplication));
    }

    private void take(ByteReader frame) {
      if (Envelope.open(frame, level.supported())) {
        level.received(frame.level());
        receiver.receive(this, frame.readByte(), frame);
      }
    }

    void join(End far, int port) {
      other = far;
      level = new ConnectionLevel(process.level());
      level.greeted(far.process.level().supported());
      if (packets != null) {
        stream =
            packets
            .new Stream(
                process, far.process, port, () -> uplinkDelayNanos(process) + flightNanos());
      }
    }

    @Override
    public long backlogBytes() {
      return 0;
    }

    void arrive(long delayNanos, Runnable delivery) {
      long now = simulation.nowNanos();
      lastArrivalNanos = Math.max(lastArrivalNanos, now + delayNanos + flightNanos());
      long strayNanos =
          chance(weather.straying) ? simulation.random().nextLong(weather.strayNanos + 1) : 0;
      simulation.schedule(lastArrivalNanos - now + strayNanos, () -> process.receive(delivery));
    }

    void tellBroken(SimProcess by) {
      if (!isCut(by, process)) {
        arrive(0, () -> receiver.disconnected(this));
      }
    }
  }

  private final class Dialled extends End implements Network.Link {
    private final Address address;

    Dialled(SimProcess process, Receiver receiver, Address address) {
      super(process, receiver);
      this.address = address;
    }

    @Override
    public Address address() {
      return address;
    }

    @Override
    void send(Message message, boolean lazy) {
      if (message instanceof Batch) {
        batchesSent.merge(new Route(process, address), 1L, Long::sum);
      }
      if (other == null) {
        Listener listener = listeners.get(address);
        if (listener == null || !listener.process.isAlive()) {
          tellBroken(listener == null ? process : listener.process);
          return;
        }
        End accepted =
            new End(listener.process, new BatchReceiver(listener.process, listener.receiver));
        accepted.join(this, address.port());
        join(accepted, address.port());
      }
      super.send(message, lazy);
    }

    @Override
    public void close() {
      End far = other;
      other = null;
      if (far != null) {
        far.other = null;
        far.tellBroken(process);
      }
    }
  }
}
