package keystone.proxy.bolt;

import io.netty.buffer.ByteBuf;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.packstream.PackStreamReader;
import org.jspecify.annotations.Nullable;

/** A message from a client. */
sealed interface Request {
  int MAX_FREE_DEMAND_BYTES = 4096;

  record Hello(Map<String, @Nullable Object> extra) implements Request {}

  record Logon(Map<String, @Nullable Object> credentials) implements Request {}

  record Begin(Map<String, @Nullable Object> extra) implements Request {}

  record Run(
      String text, Map<String, @Nullable Object> parameters, Map<String, @Nullable Object> extra)
      implements Request {}

  /**
   * PULL or DISCARD.
   *
   * @param rows how many, or {@link #ALL}
   * @param queryId which statement of the transaction, or {@link #LATEST}
   */
  record Demand(boolean discard, long rows, long queryId) implements Request {
    static final long ALL = Long.MAX_VALUE;
    static final long LATEST = -1;
  }

  record Route(Map<String, @Nullable Object> context, Map<String, @Nullable Object> extra)
      implements Request {}

  /** The messages that carry nothing of interest. */
  enum Signal implements Request {
    COMMIT,
    ROLLBACK,
    RESET,
    LOGOFF,
    TELEMETRY,
    GOODBYE
  }

  /** Stands in the queue for a message that could not be taken, so that it fails in its turn. */
  record Refused(KeystoneException failure) implements Request {}

  /** Stands in the queue for a long message, which the session decodes when it comes to it. */
  record Encoded(ByteBuf message) implements Request {}

  /** A request, and what has been charged for it. */
  record Charged(Request request, long bytes) {}

  /** Decodes a whole message, if the account has room for its values. */
  static Charged decode(PackStreamReader in, MemoryBudget.Account memory) {
    long chargedBytes = 0;
    try {
      long bytes = in.footprint();
      int fields = in.readStructureSize();
      int tag = in.readTag();
      // Nothing of these is kept. A LOGOFF, or a PULL after a commit, must never be refused.
      boolean demand = tag == 0x2F || tag == 0x3F;
      if (fields > 0 && !(demand && bytes <= MAX_FREE_DEMAND_BYTES)) {
        memory.charge(bytes);
        chargedBytes = bytes;
      }
      Request request = decode(in, tag, fields);
      in.expectEnd();
      return new Charged(request, chargedBytes);
    } catch (KeystoneException e) {
      memory.release(chargedBytes);
      return new Charged(new Refused(e), 0);
    }
  }

  private static Request decode(PackStreamReader in, int tag, int fields) {
    // The low digit is the number of fields.
    return switch (tag << 4 | fields) {
      case 0x01_1 -> new Hello(in.readMap());
      case 0x02_0 -> Signal.GOODBYE;
      case 0x0F_0 -> Signal.RESET;
      case 0x10_3 -> new Run(in.readString(), in.readMap(), in.readMap());
      case 0x11_1 -> new Begin(in.readMap());
      case 0x12_0 -> Signal.COMMIT;
      case 0x13_0 -> Signal.ROLLBACK;
      case 0x2F_1 -> demand(true, in.readMap());
      case 0x3F_1 -> demand(false, in.readMap());
      case 0x54_1 -> {
        in.readInteger();
        yield Signal.TELEMETRY;
      }
      case 0x66_3 -> {
        Map<String, @Nullable Object> context = in.readMap();
        in.readValue(); // Bookmarks: every read already sees every acknowledged write.
        yield new Route(context, in.readMap());
      }
      case 0x6A_1 -> new Logon(in.readMap());
      case 0x6B_0 -> Signal.LOGOFF;
      default -> throw invalid("Unknown message 0x%02X with %d fields".formatted(tag, fields));
    };
  }

  private static Demand demand(boolean discard, Map<String, @Nullable Object> extra) {
    if (!(extra.get("n") instanceof Long rows) || rows == 0 || rows < -1) {
      throw invalid("PULL and DISCARD need an 'n' that is positive, or -1 for all rows");
    }
    long queryId = extra.get("qid") instanceof Long id ? id : Demand.LATEST;
    return new Demand(discard, rows == -1 ? Demand.ALL : rows, queryId);
  }

  static KeystoneException invalid(String message) {
    return new KeystoneException(ErrorCode.INVALID_REQUEST, message);
  }
}
