package keystone.bench.floor;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;

/** Stands in for a storage node, and returns each message at once. */
public final class Echo {
  private Echo() {}

  /** Serves until this many senders have come and gone. */
  public static void serve(InetSocketAddress address, int senders) throws IOException {
    try (Selector selector = Selector.open();
        ServerSocketChannel door = ServerSocketChannel.open().bind(address, senders)) {
      door.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
      int gone = 0;
      while (gone < senders) {
        selector.selectedKeys().clear();
        selector.select();
        for (SelectionKey key : selector.selectedKeys()) {
          if (!(key.attachment() instanceof Stream stream)) {
            Stream _ = new Stream(door.accept(), selector);
          } else if (!answer(stream)) {
            key.channel().close();
            gone++;
          }
        }
      }
    }
  }

  /** Returns false once the sender has left. */
  private static boolean answer(Stream stream) {
    try {
      stream.receive(stream::queue);
      stream.flush();
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
