package keystone.wire;

import keystone.model.io.ByteWriter;

/**
 * Something that one process sends to another. Tags 1 to 63 are the directory's, 64 to 159 the
 * storage nodes', and 160 to 191 Raft's. Flow control uses 253 to 255, and a connection itself 0.
 */
public interface Message {
  /** The most that one message's body may take. */
  int MAX_BYTES = 256 << 20;

  /** Tells the receiver how to read the body. */
  int tag();

  void write(ByteWriter out);

  /**
   * The level to write it at. It differs from the one offered only for bytes that were encoded
   * earlier, and for a message that would mean something else at a lower level.
   */
  default int level(int offered) {
    return offered;
  }
}
