package keystone.bench.load;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import keystone.bench.workload.Statement;

/**
 * Bolt 5.8, as an official driver speaks it for an auto-commit query: RUN with the whole text and
 * PULL, sent together, and RESET after a failure. Keystone and Neo4j get the same bytes, apart from
 * the text and the database's name.
 */
public final class BoltCodec implements Codec {
  /** Stands for a statement's number, to ask for the routing table. */
  static final int ROUTING_TABLE = -1;

  /** Stands for the first statement, in a transaction that is left open. */
  static final int LEFT_OPEN = -2;

  private static final int MAGIC = 0x6060B017;
  private static final int VERSION_5_8 = 0x0805;
  private static final byte HELLO = 0x01;
  private static final byte RESET = 0x0F;
  private static final byte RUN = 0x10;
  private static final byte BEGIN = 0x11;
  private static final byte PULL = 0x3F;
  private static final byte ROUTE = 0x66;
  private static final byte LOGON = 0x6A;
  private static final byte RECORD = 0x71;
  private static final byte FAILURE = 0x7F;
  private static final String AGENT = "keystone-bench/1";
  private static final byte[] PULL_ALL = {(byte) (PackStream.MAP + 1), (byte) 0x81, 'n', -1};

  private enum Phase {
    HANDSHAKE,
    SIGN_IN,
    REQUEST,
    ROUTING,
    RESETTING
  }

  /** The parts of a RUN message that are the same every time. */
  private record Template(byte[] text, byte[][] names, byte[] extra) {
    static Template of(Statement statement, Map<String, String> settings) {
      Map<String, String> extra = new HashMap<>(settings);
      if (!statement.writes()) {
        extra.put("mode", "r");
      }
      ByteBuffer buffer = ByteBuffer.allocate(1_024);
      PackStream.putMap(buffer, extra);
      return new Template(
          PackStream.string(statement.text()),
          statement.parameters().stream().map(PackStream::string).toArray(byte[][]::new),
          Arrays.copyOf(buffer.array(), buffer.position()));
    }
  }

  private final List<Template> templates;
  private final Login login;
  private final ByteBuffer message = ByteBuffer.allocate(Connection.BUFFER_BYTES);
  private Phase phase = Phase.HANDSHAKE;
  private int summariesAwaited;

  private BoltCodec(List<Template> templates, Login login) {
    this.login = login;
    this.templates = templates;
  }

  /** Makes codecs whose RUN messages carry these extra fields, such as {@code db}. */
  public static Supplier<Codec> factory(List<Statement> statements, Map<String, String> extra) {
    return factory(statements, extra, List.of(Login.NONE));
  }

  /** The same, signing in as each of these in turn. */
  public static Supplier<Codec> factory(
      List<Statement> statements, Map<String, String> extra, List<Login> logins) {
    AtomicInteger made = new AtomicInteger();
    List<Template> templates = statements.stream().map(each -> Template.of(each, extra)).toList();
    return () -> new BoltCodec(templates, logins.get(made.getAndIncrement() % logins.size()));
  }

  @Override
  public void greet(ByteBuffer out) {
    out.putInt(MAGIC).putInt(VERSION_5_8).putInt(0).putInt(0).putInt(0);
  }

  @Override
  public void request(int statement, long[] arguments, ByteBuffer out) {
    if (statement == ROUTING_TABLE) {
      int start = begin(out, ROUTE, 3);
      end(
          out.put((byte) PackStream.MAP).put((byte) PackStream.LIST).put((byte) PackStream.MAP),
          start);
      phase = Phase.ROUTING;
      return;
    }
    if (statement == LEFT_OPEN) {
      int start = begin(out, BEGIN, 1);
      end(out.put((byte) PackStream.MAP), start);
    }
    Template template = templates.get(Math.max(0, statement));
    int start = begin(out, RUN, 3);
    out.put(template.text()).put((byte) (PackStream.MAP + template.names().length));
    for (int i = 0; i < template.names().length; i++) {
      PackStream.putInteger(out.put(template.names()[i]), arguments[i]);
    }
    end(out.put(template.extra()), start);
    start = begin(out, PULL, 1);
    end(out.put(PULL_ALL), start);
    phase = Phase.REQUEST;
  }

  @Override
  public boolean receive(ByteBuffer in, ByteBuffer out, Reply reply) throws IOException {
    if (phase == Phase.HANDSHAKE) {
      if (in.remaining() < Integer.BYTES) {
        return false;
      }
      if (in.getInt() != VERSION_5_8) {
        throw new IOException("the server does not speak Bolt 5.8");
      }
      signIn(out);
    }
    while (summariesAwaited > 0 && gatherMessage(in)) {
      handle(message.flip(), reply);
      message.clear();
    }
    if (summariesAwaited == 0 && phase == Phase.REQUEST && reply.failed()) {
      phase = Phase.RESETTING;
      end(out, begin(out, RESET, 0));
    }
    return summariesAwaited == 0;
  }

  private void signIn(ByteBuffer out) {
    phase = Phase.SIGN_IN;
    int start = begin(out, HELLO, 1);
    out.put((byte) (PackStream.MAP + 3));
    out.put(PackStream.string("user_agent")).put(PackStream.string(AGENT));
    out.put(PackStream.string("notifications_minimum_severity")).put(PackStream.string("OFF"));
    PackStream.putMap(out.put(PackStream.string("bolt_agent")), Map.of("product", AGENT));
    end(out, start);
    start = begin(out, LOGON, 1);
    PackStream.putMap(out, login.token());
    end(out, start);
  }

  /** Moves whole chunks into the message, and says whether it is complete. Skips keep-alives. */
  private boolean gatherMessage(ByteBuffer in) throws IOException {
    while (in.remaining() >= Short.BYTES) {
      int length = Short.toUnsignedInt(in.getShort(in.position()));
      if (length > message.remaining()) {
        throw new IOException("a Bolt message is over " + message.capacity() + " bytes");
      }
      if (in.remaining() < Short.BYTES + length) {
        return false;
      }
      in.position(in.position() + Short.BYTES);
      if (length == 0 && message.position() > 0) {
        return true;
      }
      in.get(message.array(), message.position(), length);
      message.position(message.position() + length);
    }
    return false;
  }

  private void handle(ByteBuffer body, Reply reply) throws IOException {
    byte tag = body.position(1).get();
    if (tag == RECORD) {
      PackStream.getRow(body, reply);
      return;
    }
    summariesAwaited--;
    if (phase == Phase.ROUTING
        && tag != FAILURE
        && PackStream.get(body) instanceof Map<?, ?> success
        && success.get("rt") instanceof Map<?, ?> table) {
      reply.routingTable = table;
    }
    if (tag == FAILURE && PackStream.get(body) instanceof Map<?, ?> failure) {
      String code = String.valueOf(failure.get("neo4j_code"));
      String text = String.valueOf(failure.get("message"));
      if (phase != Phase.REQUEST) {
        throw new IOException(code + ": " + text);
      }
      reply.fail(
          code.startsWith("Neo.TransientError.") || code.startsWith("Neo.ClientError."),
          code,
          text);
    }
  }

  private static int begin(ByteBuffer out, byte tag, int fields) {
    int start = out.position();
    out.putShort((short) 0).put((byte) (PackStream.STRUCTURE + fields)).put(tag);
    return start;
  }

  private void end(ByteBuffer out, int start) {
    out.putShort(start, (short) (out.position() - start - Short.BYTES)).putShort((short) 0);
    summariesAwaited++;
  }
}
