package keystone.wire.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.function.Predicate;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.ConnectionLevel;
import keystone.wire.Envelope;
import keystone.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * The byte stream between Keystone's processes, and a cutter for one direction of it.
 *
 * <pre>
 * stream  = "KSTN" version:int32 oldest:byte newest:byte frame*     (the range of {@link Levels})
 * frame   = length:int32 {@link Envelope}     (little-endian; the length counts what follows it)
 * </pre>
 *
 * <p>The first frame from the side that dialled is an {@link Addressee}, except in release 0.3.0.
 */
final class Frames {
  private static final int MAGIC = 0x4E54534B;
  private static final int VERSION = 4;
  private static final int GREETING_BYTES = 10;
  private static final int KEPT_BUFFER_BYTES = 2 << 20;

  private final ConnectionLevel level;
  private final Predicate<Address> answersTo;
  private byte[] bytes = new byte[1024];
  private int start;
  private int end;
  private boolean greeted;

  Frames(ConnectionLevel level, Predicate<Address> answersTo) {
    this.answersTo = answersTo;
    this.level = level;
  }

  static ByteBuf greeting(Levels supported) {
    ByteWriter out = new ByteWriter(GREETING_BYTES);
    out.writeInt(MAGIC);
    out.writeInt(VERSION);
    supported.write(out);
    return Unpooled.wrappedBuffer(out.buffer());
  }

  static ByteBuf addressee(Address dialled, Levels supported) {
    ByteWriter out = new ByteWriter();
    write(out, supported.oldest(), new Addressee(dialled));
    return Unpooled.wrappedBuffer(out.buffer());
  }

  /** Appends a whole frame or, if the message throws or is too large, nothing. */
  static void write(ByteWriter out, int level, Message message) {
    out.writeFrame(Message.MAX_BYTES, frame -> Envelope.write(frame, level, message));
  }

  /** Takes in more of the stream. Frames that were returned earlier become invalid. */
  void append(ByteBuf data) {
    int count = data.readableBytes();
    if (start == end) {
      start = 0;
      end = 0;
    }
    if (bytes.length - end < count) {
      System.arraycopy(bytes, start, bytes, 0, end - start);
      end -= start;
      start = 0;
      if (bytes.length - end < count) {
        int doubled = 2 * (end + count);
        int largeBytes = awaitedLargeBytes();
        int roomBytes =
            largeBytes == 0 ? doubled : Math.max(end, Integer.BYTES + largeBytes) + count;
        bytes = Arrays.copyOf(bytes, Math.min(doubled, roomBytes));
      }
    }
    data.readBytes(bytes, end, count);
    end += count;
  }

  /** The next frame's tag and body, or null if it has not all arrived. */
  @Nullable ByteReader next() {
    ByteReader frame = cut();
    while (frame != null && (!Envelope.open(frame, level.supported()) || takeAddressee(frame))) {
      frame = cut();
    }
    if (frame != null) {
      level.received(frame.level());
    }
    return frame;
  }

  /** The length of the frame that has begun, if a connection may not keep so much. Else 0. */
  int awaitedLargeBytes() {
    int length = greeted && end - start >= 4 ? new ByteReader(bytes, start, 4).readInt() : 0;
    return length > KEPT_BUFFER_BYTES ? length : 0;
  }

  /** Gives back the room of large frames that have been returned. */
  void trim() {
    if (bytes.length > KEPT_BUFFER_BYTES && end - start < bytes.length / 2) {
      bytes = Arrays.copyOfRange(bytes, start, end);
      end -= start;
      start = 0;
    }
  }

  boolean isMidFrame() {
    return greeted && start < end;
  }

  private boolean takeAddressee(ByteReader frame) {
    if (frame.array()[frame.position()] != Addressee.TAG) {
      return false;
    }
    frame.readByte();
    Address meant = Address.read(frame);
    if (!answersTo.test(meant)) {
      throw new FormatException("it dialled " + meant + ", which is not this process's address");
    }
    return true;
  }

  private @Nullable ByteReader cut() {
    if ((!greeted && !readGreeting()) || end - start < 4) {
      return null;
    }
    int length = new ByteReader(bytes, start, 4).readInt();
    if (length < 2 || length > Message.MAX_BYTES) {
      throw new FormatException("a frame claims " + length + " bytes");
    }
    if (end - start - 4 < length) {
      return null;
    }
    start += 4 + length;
    return new ByteReader(bytes, start - length, length);
  }

  private boolean readGreeting() {
    if (end - start < 8) {
      return false;
    }
    ByteReader in = new ByteReader(bytes, start, end - start);
    if (in.readInt() != MAGIC) {
      throw new FormatException("it is not a Keystone process, or it needs --tls");
    }
    int version = in.readInt();
    if (version != VERSION) {
      throw new FormatException(
          "it speaks wire version " + version + ", and this build only " + VERSION);
    }
    if (end - start < GREETING_BYTES) {
      return false;
    }
    level.greeted(Levels.read(in));
    start += GREETING_BYTES;
    greeted = true;
    return true;
  }
}
