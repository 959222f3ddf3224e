package keystone.proxy.bolt;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelConfig;
import java.util.ArrayDeque;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.packstream.PackStreamReader;
import keystone.runtime.Fiber;

/**
 * The requests that a client has sent ahead. The socket is not read while there are too many, so a
 * client that pipelines without end waits instead of filling the proxy.
 */
final class RequestQueue {
  private static final int MAX_REQUESTS = 1024;
  private static final long MAX_BYTES = 1 << 20;

  private final ArrayDeque<Request.Charged> entries = new ArrayDeque<>();
  private final ChannelConfig socket;
  private final MemoryBudget.Account memory;
  private long queuedBytes;
  private long takenBytes;
  private int resets;
  private boolean closed;

  RequestQueue(ChannelConfig socket, MemoryBudget.Account memory) {
    this.socket = socket;
    this.memory = memory;
    // Netty would shrink its buffers to fit, and a request that fills one costs a second read.
    socket.setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4 << 10, 4 << 10, 64 << 10));
  }

  void add(Request.Charged entry) {
    entries.add(entry);
    queuedBytes += entry.bytes();
    if (entry.request() == Request.Signal.RESET) {
      resets++;
    }
    if (isFull()) {
      socket.setAutoRead(false);
    }
  }

  /** From now on every request reads as GOODBYE. */
  void close() {
    closed = true;
    entries.clear();
  }

  /** Whether a RESET is waiting, so that everything before it is to be ignored. */
  boolean isInterrupted() {
    return resets > 0 || closed;
  }

  boolean hasNext() {
    return closed || !entries.isEmpty();
  }

  boolean isDemandNext() {
    return !entries.isEmpty() && entries.getFirst().request() instanceof Request.Demand;
  }

  /** For the session's fiber, which may wait here while a long message is decoded. */
  Request peek() {
    if (!closed && entries.getFirst().request() instanceof Request.Encoded encoded) {
      decodeFirst(encoded);
    }
    return closed ? Request.Signal.GOODBYE : entries.getFirst().request();
  }

  Request take() {
    Request request = peek();
    if (closed) {
      return request;
    }
    long bytes = entries.removeFirst().bytes();
    queuedBytes -= bytes;
    takenBytes += bytes;
    if (request == Request.Signal.RESET) {
      resets--;
    }
    if (!socket.isAutoRead() && !isFull()) {
      socket.setAutoRead(true);
    }
    return request;
  }

  /** Frees the requests taken so far. Until then a transaction may need them for a replay. */
  void releaseTaken() {
    memory.release(takenBytes);
    takenBytes = 0;
  }

  private void decodeFirst(Request.Encoded encoded) {
    Request.Charged decoded =
        Request.decode(new PackStreamReader(encoded.message(), this::pause), memory);
    if (!closed) {
      long encodedBytes = entries.removeFirst().bytes();
      memory.release(encodedBytes);
      entries.addFirst(decoded);
      queuedBytes += decoded.bytes() - encodedBytes;
    }
  }

  private void pause() {
    Fiber.giveWay();
    if (closed) {
      throw Conversation.interruption();
    }
  }

  private boolean isFull() {
    return entries.size() >= MAX_REQUESTS || queuedBytes >= MAX_BYTES;
  }
}
