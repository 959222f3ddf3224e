package keystone.acceptance.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Base64;
import javax.net.SocketFactory;

/** One HTTP request to a loopback port, with exactly the headers that a test chooses. */
public record Http(SocketFactory sockets, int port, String host) {
  /** The status is {@link #NONE} if the connection ended without an HTTP reply. */
  public record Response(int status, String body) {
    public static final int NONE = 0;

    JsonNode json() throws IOException {
      return new ObjectMapper().readTree(body);
    }
  }

  public Http(SocketFactory sockets, int port) {
    this(sockets, port, "127.0.0.1:" + port);
  }

  public Http(int port) {
    this(SocketFactory.getDefault(), port);
  }

  public static String basic(String user, String password) {
    return "Authorization: Basic "
        + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
  }

  Http named(String name) {
    return new Http(sockets, port, name + ":" + port);
  }

  public Response get(String path) {
    return send("GET", path, "");
  }

  public Response send(String method, String path, String body, String... headers) {
    StringBuilder request = new StringBuilder("%s %s HTTP/1.1\r\n".formatted(method, path));
    for (String header : headers) {
      request.append(header).append("\r\n");
    }
    request.append(
        "Host: %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(host, body.getBytes(UTF_8).length, body));
    return exchange(request.toString());
  }

  Response exchange(String request) {
    String reply;
    try (Socket socket = sockets.createSocket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(120_000);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException refused) {
      reply = refused.toString();
    }
    return reply.startsWith("HTTP/1.1 ")
        ? new Response(Integer.parseInt(reply.substring(9, 12)), reply.split("\r\n\r\n", 2)[1])
        : new Response(Response.NONE, reply);
  }
}
