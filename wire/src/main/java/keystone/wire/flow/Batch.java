package keystone.wire.flow;

import keystone.model.io.ByteWriter;
import keystone.wire.Envelope;
import keystone.wire.Message;

/**
 * Messages of any of the links that share a connection.
 *
 * <pre>
 * batch = (length:int32 link:varint {@link Envelope})*   (the length counts all after it)
 * </pre>
 */
public record Batch(ByteWriter frames) implements Message {
  static final int TAG = 254;

  /** Room for small messages that came before a large one. */
  private static final int MAX_MESSAGE_BYTES = Message.MAX_BYTES - 2 * Line.FULL_BATCH_BYTES;

  /** Appends a whole frame or, if the message throws or is too large, nothing. */
  static void append(ByteWriter frames, int link, int level, Message message) {
    frames.writeFrame(
        MAX_MESSAGE_BYTES,
        out -> {
          out.writeVarInt(link);
          Envelope.write(out, level, message);
        });
  }

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeRaw(frames.array(), 0, frames.size());
  }
}
