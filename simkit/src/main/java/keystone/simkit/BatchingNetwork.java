package keystone.simkit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import keystone.model.io.ByteReader;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.flow.FlowControl;

/**
 * A process's network under flow control, as a proxy's is. The tap still sees each message. It
 * fails the run if a message is held back for long, which retries and hedges would otherwise hide.
 */
final class BatchingNetwork implements Network {
  private static final long LOOK_NANOS = MILLISECONDS.toNanos(50);

  /** Each follows the last, so that a pause counts as one. */
  private static final int LOOKS_TO_FAIL = 4;

  private final SimNetwork network;
  private final SimProcess process;
  private final Network controlled;

  BatchingNetwork(SimNetwork network, SimProcess process) {
    this.network = network;
    this.process = process;
    this.controlled = new FlowControl(process, process).networkOf(process);
  }

  @Override
  public Link connect(Address address, Receiver receiver) {
    return new TappedLink(address, receiver);
  }

  @Override
  public void listen(Address address, Receiver receiver) {
    process.listen(address, receiver);
  }

  private final class TappedLink implements Link, Receiver {
    private final Link link;
    private final Receiver receiver;
    private boolean watched;

    TappedLink(Address address, Receiver receiver) {
      this.link = controlled.connect(address, this);
      this.receiver = receiver;
    }

    @Override
    public void send(Message message) {
      if (network.allowsInBatch(process, address(), message)) {
        link.send(message);
        watch();
      }
    }

    @Override
    public void sendLazily(Message message) {
      if (network.allowsInBatch(process, address(), message)) {
        link.sendLazily(message);
        watch();
      }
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

    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      receiver.receive(this, tag, body);
    }

    @Override
    public void disconnected(Peer peer) {
      receiver.disconnected(this);
    }

    private void watch() {
      if (!watched) {
        watched = true;
        process.schedule(LOOK_NANOS, () -> look(network.batchesSent(process, address()), 1));
      }
    }

    private void look(long batchesBefore, int looks) {
      long batches = network.batchesSent(process, address());
      watched = link.backlogBytes() > 0;
      if (watched && batches == batchesBefore && looks == LOOKS_TO_FAIL) {
        throw new AssertionError(process + " has stopped sending to " + address());
      } else if (watched) {
        process.schedule(LOOK_NANOS, () -> look(batches, batches == batchesBefore ? looks + 1 : 1));
      }
    }
  }
}
