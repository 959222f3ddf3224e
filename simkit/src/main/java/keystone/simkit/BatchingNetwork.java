package keystone.simkit;

import keystone.model.io.ByteReader;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.flow.FlowControl;

/** A process's network under flow control, as a proxy's is. The tap still sees each message. */
final class BatchingNetwork implements Network {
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

    TappedLink(Address address, Receiver receiver) {
      this.link = controlled.connect(address, this);
      this.receiver = receiver;
    }

    @Override
    public void send(Message message) {
      if (network.allowsInBatch(process, address(), message)) {
        link.send(message);
      }
    }

    @Override
    public void sendLazily(Message message) {
      if (network.allowsInBatch(process, address(), message)) {
        link.sendLazily(message);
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
  }
}
