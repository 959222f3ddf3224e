package keystone.bench.floor;

import java.io.EOFException;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.function.IntConsumer;

/** A connection that carries messages of one size, each of which holds only a number. */
final class Stream {
  private static final int MESSAGE_BYTES = 128;
  private static final int BUFFER_BYTES = 64 << 10;

  private final SocketChannel socket;
  private final SelectionKey key;
  private final ByteBuffer in = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private ByteBuffer out = ByteBuffer.allocateDirect(BUFFER_BYTES);

  /** The socket's key has this as its attachment. */
  Stream(SocketChannel socket, Selector selector) throws IOException {
    this.socket = socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    this.key = socket.configureBlocking(false).register(selector, SelectionKey.OP_READ, this);
  }

  void receive(IntConsumer messages) throws IOException {
    if (socket.read(in) < 0) {
      throw new EOFException(socket.getRemoteAddress() + " has closed its connection");
    }
    for (in.flip(); in.remaining() >= MESSAGE_BYTES; in.position(in.position() + MESSAGE_BYTES)) {
      messages.accept(in.getInt(in.position()));
    }
    in.compact();
  }

  void queue(int message) {
    if (out.remaining() < MESSAGE_BYTES) {
      out = ByteBuffer.allocateDirect(2 * out.capacity()).put(out.flip());
    }
    out.putInt(out.position(), message).position(out.position() + MESSAGE_BYTES);
  }

  /** Writes what the socket takes, and returns whether there was anything to write. */
  boolean flush() throws IOException {
    if (out.position() == 0) {
      return false;
    }
    socket.write(out.flip());
    key.interestOps(SelectionKey.OP_READ | (out.hasRemaining() ? SelectionKey.OP_WRITE : 0));
    out.compact();
    return true;
  }
}
