package keystone.bench.control;

import keystone.model.io.ByteReader;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.Tick;
import keystone.wire.directory.TickReply;

/** One stand-in's network. It times ticks, counts their replies' bytes, and can fall silent. */
final class TappedNetwork implements Network {
  private final Network network;
  private final Meters meters;
  private volatile boolean silent;

  /** When the tick in flight was first sent, for versions (even numbers) and for work (odd). */
  private final long[] tickSentNanos = new long[2];

  TappedNetwork(Network network, Meters meters) {
    this.network = network;
    this.meters = meters;
  }

  /** Stops all traffic and closes nothing, as when a machine loses power. */
  void fallSilent() {
    silent = true;
  }

  @Override
  public Link connect(Address address, Receiver receiver) {
    return new Tap(address, receiver);
  }

  @Override
  public void listen(Address address, Receiver receiver) {
    network.listen(address, receiver);
  }

  private final class Tap implements Link, Receiver {
    private final Link link;
    private final Receiver receiver;

    Tap(Address address, Receiver receiver) {
      this.receiver = receiver;
      this.link = network.connect(address, this);
    }

    @Override
    public void send(Message message) {
      if (message instanceof Tick tick && tickSentNanos[(int) (tick.number() % 2)] == 0) {
        tickSentNanos[(int) (tick.number() % 2)] = System.nanoTime();
      }
      if (!silent) {
        link.send(message);
      }
    }

    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      meters.bytesFromLeader.add(body.remaining());

      if (tag == TickReply.TAG) {

        answered((int) (TickReply.read(body.rest()).number() % 2));
      }
      if (!silent) {
        receiver.receive(this, tag, body);
      }
    }

    private void answered(int lane) {
      meters.ticksAnswered.increment();
      if (tickSentNanos[lane] != 0) {
        (lane == 0 ? meters.versionTickNanos : meters.workTickNanos)
            .recordValue(System.nanoTime() - tickSentNanos[lane]);
        tickSentNanos[lane] = 0;
      }
    }

    @Override
    public void disconnected(Peer peer) {
      receiver.disconnected(this);
    }

    @Override
    public long backlogBytes() {
      return link.backlogBytes();
    }

    @Override
    public Address address() {
      return link.address();
    }

    @Override
    public void close() {
      link.close();
    }
  }
}
