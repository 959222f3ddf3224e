package keystone.wire;

/** One loop's access to other processes. Use it only on that loop, or before the loop has work. */
public interface Network {
  /**
   * Returns a peer for an address, to be kept: it connects on first use, and again on the next send
   * after a failure. Replies go to the receiver, from this same object.
   */
  Link connect(Address address, Receiver receiver);

  /**
   * Accepts connections.
   *
   * @throws java.io.UncheckedIOException if the address cannot be bound, naming it and the cause
   */
  void listen(Address address, Receiver receiver);

  /** A peer that this side reaches by address. */
  interface Link extends Peer {
    Address address();

    /** Drops the connection and what it has buffered. A later send makes a new one. */
    void close();
  }
}
