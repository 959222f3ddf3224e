package keystone.bench.load;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * A Bolt server that echoes the parameter {@code id} as its one row, in chunks of three bytes.
 * Negative ids make it misbehave.
 */
final class ScriptedBoltServer implements AutoCloseable {
  static final long REFUSE = -1;
  static final long FAIL_COMMIT = -2;
  static final long HANG_UP = -3;
  static final long STALL = -4;
  static final long STALL_MILLIS = 300;

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  final AtomicInteger statements = new AtomicInteger();

  /** Its routing table names this address, and only as a router. */
  volatile String router = "";

  ScriptedBoltServer() throws IOException {
    Thread.ofPlatform().daemon().start(this::accept);
  }

  InetSocketAddress address() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofPlatform().daemon().start(() -> serve(socket));
      }
    } catch (IOException e) {
      // The test closed the listener.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      in.skipNBytes(20);
      out.writeInt(0x0805);
      long id = 0;
      boolean failed = false;
      while (id != HANG_UP) {
        if (in.available() == 0) {
          out.flush();
        }
        ByteBuffer message = ByteBuffer.wrap(in.readNBytes(in.readUnsignedShort()));
        in.skipNBytes(2);
        byte tag = message.position(1).get();
        failed &= tag != 0x0F;
        if (tag == 0x10) {
          statements.incrementAndGet();
          PackStream.get(message);
          id =
              PackStream.get(message) instanceof Map<?, ?> map
                      && map.get("id") instanceof Long given
                  ? given
                  : 0;
        }
        if (failed) {
          send(out, message(0x7E));
        } else if (tag == 0x66) {
          send(out, routingTable());
        } else if (tag == 0x3F && (id == REFUSE || id == FAIL_COMMIT)) {
          failed = true;
          String code = id == REFUSE ? "Neo.TransientError.Busy" : "Neo.DatabaseError.Commit";
          send(out, summary(0x7F, Map.of("neo4j_code", code, "message", "as scripted")));
        } else {
          if (tag == 0x3F) {
            Thread.sleep(id == STALL ? STALL_MILLIS : 0);
            out.writeShort(0);
            ByteBuffer record = message(0x71).put((byte) 0x91);
            PackStream.putInteger(record, id);
            send(out, record);
          }
          send(out, summary(0x70, Map.of()));
        }
      }
    } catch (IOException | InterruptedException e) {
      // The client left.
    }
  }

  private ByteBuffer routingTable() {
    ByteBuffer table = message(0x70).put((byte) 0xA1).put(PackStream.string("rt"));
    table.put((byte) 0xA1).put(PackStream.string("servers")).put((byte) 0x91).put((byte) 0xA2);
    Stream.of("role", "ROUTE", "addresses").map(PackStream::string).forEach(table::put);
    return table.put((byte) 0x91).put(PackStream.string(router));
  }

  private static ByteBuffer message(int tag) {
    return ByteBuffer.allocate(128).put((byte) (PackStream.STRUCTURE + 1)).put((byte) tag);
  }

  private static ByteBuffer summary(int tag, Map<String, String> fields) {
    ByteBuffer message = message(tag);
    PackStream.putMap(message, fields);
    return message;
  }

  private static void send(DataOutputStream out, ByteBuffer message) throws IOException {
    for (int at = 0; at < message.position(); at += 3) {
      int length = Math.min(3, message.position() - at);
      out.writeShort(length);
      out.write(message.array(), message.arrayOffset() + at, length);
    }
    out.writeShort(0);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
