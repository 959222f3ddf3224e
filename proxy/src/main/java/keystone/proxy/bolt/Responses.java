package keystone.proxy.bolt;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.Map;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.packstream.Dialect;
import keystone.proxy.packstream.PackStreamWriter;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a connection's responses into chunks. They gather until the session has nothing more to
 * say, so that a short query costs one write to the socket.
 */
final class Responses {
  private static final int SUCCESS = 0x70;
  private static final int RECORD = 0x71;
  private static final int IGNORED = 0x7E;
  private static final int FAILURE = 0x7F;
  private static final int MAX_CHUNK_BYTES = 0xFFFF;
  private static final int FLUSH_BYTES = 32 << 10;
  private static final int FIRST_BYTES = 256;
  private static final int MAX_FAILURE_CHARS = 8192;

  /** Room for the rows that gather between flushes. */
  private static final int UNCHARGED_BYTES = 2 * FLUSH_BYTES;

  private final Channel channel;
  private final BoltVersion version;
  private final Runnable flush = this::flushAsScheduled;
  private final MemoryBudget.Account memory;

  /** Null between bursts: new memory is in the processor's cache, and a kept buffer is not. */
  private @Nullable MeteredBuffer gathered;

  private Dialect dialect = Dialect.BOLT_5;
  private Loop loop;
  private int completeBytes;
  private boolean flushScheduled;
  private long sentAtNanos;

  Responses(Channel channel, Loop loop, BoltVersion version, MemoryBudget.Account memory) {
    this.memory = memory;

    this.channel = channel;
    this.loop = loop;
    this.version = version;
    this.sentAtNanos = loop.nowNanos();
  }

  void speak(Dialect agreed) {
    dialect = agreed;
  }

  /** Starts a SUCCESS. The caller writes its entries, and then calls {@link #end}. */
  PackStreamWriter startSuccess(int entries) {
    PackStreamWriter writer = start(SUCCESS, 1);
    writer.writeMapHeader(entries);
    return writer;
  }

  void success(Map<String, ?> metadata) {
    start(SUCCESS, 1).writeValue(metadata);
    end();
  }

  void record(@Nullable Object[] row) {
    PackStreamWriter writer = start(RECORD, 1);
    writer.writeListHeader(row.length);
    for (Object value : row) {
      writer.writeValue(value);
    }
    end();
  }

  void ignored() {
    start(IGNORED, 0);
    end();
  }

  void failure(KeystoneException failure) {
    boolean gql = version.hasGqlErrors();
    PackStreamWriter writer = start(FAILURE, 1);
    writer.writeMapHeader(gql ? 5 : 2);
    writer.writeEntry(gql ? "neo4j_code" : "code", failure.code().status());
    String whole = failure.getMessage();
    String message =
        whole.length() <= MAX_FAILURE_CHARS ? whole : Strings.cut(whole, MAX_FAILURE_CHARS) + "...";
    writer.writeEntry("message", message);
    if (gql) {
      GqlStatus status = failure.gqlStatus();
      writer.writeEntry("gql_status", status.code());
      // JDBC's driver shows this in place of the message.
      writer.writeEntry("description", "error: " + status.condition() + ". " + message);
      writer.writeEntry(
          "diagnostic_record", Map.of("_classification", failure.code().classification()));
    }
    end();
  }

  void end() {
    MeteredBuffer buffer = requireNonNull(gathered);
    int length = buffer.writerIndex() - completeBytes - Short.BYTES;
    if (length <= MAX_CHUNK_BYTES) {
      buffer.setShort(completeBytes, length);
    } else {
      split(buffer, length);
    }
    completeBytes = buffer.writeShort(0).writerIndex();
    if (completeBytes >= FLUSH_BYTES) {
      flush();
      // A long result is likely to go on.
      gathered = new MeteredBuffer(memory, FLUSH_BYTES + FLUSH_BYTES / 8, UNCHARGED_BYTES);
    }
  }

  /**
   * Whether the client has stopped reading, so that the session should wait before it adds more.
   */
  boolean isBackedUp() {
    return !channel.isWritable() && channel.isActive();
  }

  /** Whether the socket has taken everything, so that the loop has nothing left to do for it. */
  boolean areAllSent() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return completeBytes == 0
        && !flushScheduled
        && unsent != null
        && unsent.totalPendingWriteBytes() == 0;
  }

  /** When the client was last sent anything. */
  long sentAtNanos() {
    return sentAtNanos;
  }

  Channel channel() {
    return channel;
  }

  void moveTo(Loop other) {
    loop = other;
  }

  /** Sends what has gathered at the end of the loop's turn. */
  void flushSoon() {
    if (completeBytes > 0 && !flushScheduled) {
      flushScheduled = true;
      loop.atEndOfTurn(flush);
    }
  }

  void flushAndClose() {
    flush();
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  private PackStreamWriter start(int tag, int fields) {
    if (gathered == null) {
      gathered = new MeteredBuffer(memory, FIRST_BYTES, UNCHARGED_BYTES);
    }
    // Only a row may be refused for its size. A summary may be that of a commit.
    gathered.setFreeBytes(tag == RECORD ? UNCHARGED_BYTES : Integer.MAX_VALUE);
    // This also drops a message whose encoding failed halfway.
    gathered.writerIndex(completeBytes).writeShort(0);
    PackStreamWriter writer = new PackStreamWriter(gathered);
    writer.speak(dialect);
    writer.writeStructureHeader(tag, fields);
    return writer;
  }

  /** Moves the unfinished message's chunks apart, the last first, to put their lengths between. */
  private void split(ByteBuf buffer, int length) {
    int chunks = Math.ceilDiv(length, MAX_CHUNK_BYTES);
    buffer.writeZero((chunks - 1) * Short.BYTES);
    for (int chunk = chunks - 1; chunk >= 0; chunk--) {
      int chunkBytes = Math.min(MAX_CHUNK_BYTES, length - chunk * MAX_CHUNK_BYTES);
      int from = completeBytes + Short.BYTES + chunk * MAX_CHUNK_BYTES;
      int to = from + chunk * Short.BYTES;
      System.arraycopy(buffer.array(), from, buffer.array(), to, chunkBytes);
      buffer.setShort(to - Short.BYTES, chunkBytes);
    }
  }

  private void flushAsScheduled() {
    flushScheduled = false;
    flush();
  }

  /** Sends what has gathered. */
  void flush() {
    if (completeBytes == 0) {
      return;
    }
    MeteredBuffer buffer = requireNonNull(gathered);
    ByteBuf out = channel.alloc().ioBuffer(completeBytes).writeBytes(buffer, 0, completeBytes);
    long chargedBytes = buffer.takeCharge();
    gathered = null;
    completeBytes = 0;
    sentAtNanos = loop.nowNanos();
    if (chargedBytes == 0) {
      channel.writeAndFlush(out, channel.voidPromise());
    } else {
      // The copy is held for as long as the client takes to read it.
      channel
          .writeAndFlush(out)
          .addListener(sent -> {
            memory.release(chargedBytes);
            if (!sent.isSuccess()) {
              channel.close();
            }
          });
    }
  }
}
