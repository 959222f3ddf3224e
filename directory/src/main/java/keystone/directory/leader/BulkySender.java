package keystone.directory.leader;

import java.util.concurrent.Executor;
import keystone.model.io.ByteWriter;
import keystone.runtime.Loop;
import keystone.wire.Message;
import keystone.wire.Peer;

/** Sends messages that take too long to encode on the loop that every query waits on. */
final class BulkySender {
  private record Encoded(int tag, int encodedLevel, ByteWriter body) implements Message {
    @Override
    public int level(int offered) {
      return encodedLevel;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeRaw(body.array(), 0, body.size());
    }
  }

  private final Loop loop;
  private final Executor encoding;

  BulkySender(Loop loop, Executor encoding) {
    this.loop = loop;
    this.encoding = encoding;
  }

  /** The message must be immutable. */
  void send(Peer to, Message message) {
    int level = loop.level().number();
    encoding.execute(() -> {
      ByteWriter body = new ByteWriter();
      body.setLevel(level);
      message.write(body);
      loop.execute(() -> to.send(new Encoded(message.tag(), level, body)));
    });
  }
}
