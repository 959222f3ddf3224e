package keystone.proxy.bolt;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.packstream.PackStreamReader;
import org.jspecify.annotations.Nullable;

/**
 * Joins a connection's chunks into requests. A chunk is a 16-bit length and that many bytes, and an
 * empty one ends a message. A message that is too large is skipped as it arrives, and refused.
 */
final class Dechunker {
  static final int MAX_MESSAGE_BYTES = 32 << 20;

  /** So that strangers cannot take the memory that users need. */
  static final int MAX_STRANGERS_BYTES = 16 << 10;

  /** A message that outgrows this takes its buffer along, and is not decoded on arrival. */
  private static final int KEPT_BUFFER_BYTES = 4096;

  private final MemoryBudget.Account memory;
  private final Consumer<Request.Charged> listener;
  private MeteredBuffer message;
  private @Nullable KeystoneException refusal;
  private boolean trusted;
  private int headerBytes;
  private int chunkBytesLeft;

  Dechunker(MemoryBudget.Account memory, Consumer<Request.Charged> listener) {
    this.memory = memory;
    this.listener = listener;
    this.message = new MeteredBuffer(memory, KEPT_BUFFER_BYTES);
  }

  boolean isInMessage() {
    return refusal != null || message.isReadable();
  }

  /** The client has signed in, and may send large messages. */
  void trust() {
    trusted = true;
  }

  /** Consumes all of the input, which may begin and end anywhere in a chunk. */
  void feed(ByteBuf in) {
    while (in.isReadable()) {
      if (headerBytes < 2) {
        chunkBytesLeft = chunkBytesLeft << 8 | in.readUnsignedByte();
        if (++headerBytes == 2 && chunkBytesLeft == 0) {
          headerBytes = 0;
          endMessage();
        }
      } else {
        int length = Math.min(chunkBytesLeft, in.readableBytes());
        append(in, length);
        chunkBytesLeft -= length;
        if (chunkBytesLeft == 0) {
          headerBytes = 0;
        }
      }
    }
  }

  private void append(ByteBuf in, int length) {
    if (refusal == null) {
      try {
        admit(length);
        message.writeBytes(in, length);
        return;
      } catch (KeystoneException e) {
        refusal = e;
        memory.release(message.takeCharge());
        message = new MeteredBuffer(memory, KEPT_BUFFER_BYTES);
      }
    }
    in.skipBytes(length);
  }

  private void admit(int length) {
    if (!trusted && message.writerIndex() + length > MAX_STRANGERS_BYTES) {
      throw Request.invalid("Sign in before sending a large message");
    }
    if (message.writerIndex() + length > MAX_MESSAGE_BYTES) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "A message may take at most " + (MAX_MESSAGE_BYTES >> 20) + " MiB; send smaller batches");
    }
  }

  private void endMessage() {
    if (refusal != null) {
      listener.accept(new Request.Charged(new Request.Refused(refusal), 0));
      refusal = null;
    } else if (message.capacity() > KEPT_BUFFER_BYTES) {
      listener.accept(new Request.Charged(new Request.Encoded(message), message.takeCharge()));
      message = new MeteredBuffer(memory, KEPT_BUFFER_BYTES);
    } else if (message.isReadable()) { // An empty one is a keep-alive.
      listener.accept(Request.decode(new PackStreamReader(message), memory));
      message.clear();
    }
  }
}
