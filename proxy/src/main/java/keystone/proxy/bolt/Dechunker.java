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

  /** A longer message is charged for, and is not decoded on arrival. */
  private static final int SHORT_BYTES = 4096;

  private final MemoryBudget.Account memory;
  private final Consumer<Request.Charged> listener;

  /** Null between messages: new memory is in the processor's cache, and a kept buffer is not. */
  private @Nullable MeteredBuffer message;

  private @Nullable KeystoneException refusal;
  private boolean trusted;
  private int headerBytes;
  private int chunkBytesLeft;

  Dechunker(MemoryBudget.Account memory, Consumer<Request.Charged> listener) {
    this.memory = memory;
    this.listener = listener;
  }

  boolean isInMessage() {
    return refusal != null || message != null;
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
      if (message == null) {
        message = new MeteredBuffer(memory, length, SHORT_BYTES);
      }
      try {
        admit(message.writerIndex() + length);
        message.writeBytes(in, length);
        return;
      } catch (KeystoneException e) {
        refusal = e;
        memory.release(message.takeCharge());
        message = null;
      }
    }
    in.skipBytes(length);
  }

  private void admit(int messageBytes) {
    if (!trusted && messageBytes > MAX_STRANGERS_BYTES) {
      throw Request.invalid("Sign in before sending a large message");
    }
    if (messageBytes > MAX_MESSAGE_BYTES) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "A message may take at most " + (MAX_MESSAGE_BYTES >> 20) + " MiB; send smaller batches");
    }
  }

  private void endMessage() {
    if (refusal != null) {
      listener.accept(new Request.Charged(new Request.Refused(refusal), 0));
      refusal = null;
    } else if (message != null) { // An empty one is a keep-alive.
      MeteredBuffer whole = message;
      message = null;
      listener.accept(
          whole.capacity() > SHORT_BYTES
              ? new Request.Charged(new Request.Encoded(whole), whole.takeCharge())
              : Request.decode(new PackStreamReader(whole), memory));
    }
  }
}
