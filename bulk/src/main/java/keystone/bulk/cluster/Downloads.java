package keystone.bulk.cluster;

import keystone.model.io.ByteReader;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;

/** A network that tells a listener whenever more of a large reply has come. */
final class Downloads implements Network {
  private final Network below;
  private volatile Runnable listener = () -> {};

  Downloads(Network below) {
    this.below = below;
  }

  /** Any thread may call. The listener runs on the network's loop. */
  void onProgress(Runnable listener) {
    this.listener = listener;
  }

  @Override
  public Link connect(Address address, Receiver receiver) {
    return below.connect(
        address,
        new Receiver() {
          @Override
          public void receive(Peer from, int tag, ByteReader body) {
            receiver.receive(from, tag, body);
          }

          @Override
          public void arriving(Peer from) {
            listener.run();
            receiver.arriving(from);
          }

          @Override
          public void disconnected(Peer peer) {
            receiver.disconnected(peer);
          }
        });
  }

  @Override
  public void listen(Address address, Receiver receiver) {
    below.listen(address, receiver);
  }
}
