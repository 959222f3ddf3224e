package keystone.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import keystone.blob.BlobStore;

/** An HTTP server on loopback, which records its requests and answers as a test says. */
final class MockServer implements AutoCloseable {
  record Request(String method, URI uri, Headers headers, byte[] body) {
    String header(String name) {
      return String.valueOf(headers.getFirst(name));
    }
  }

  record Answer(int status, Map<String, String> headers, String body) {
    static Answer ok(String body) {
      return new Answer(200, Map.of("ETag", "\"1\""), body);
    }

    static Answer error(int status, String code) {
      return new Answer(status, Map.of(), "<Error><Code>" + code + "</Code></Error>");
    }
  }

  final List<Request> requests = new CopyOnWriteArrayList<>();

  /** The methods of all requests, those that were cut short too. */
  final List<String> begun = new CopyOnWriteArrayList<>();

  volatile Function<Request, Answer> handler = MockServer::asS3;

  /** How fast it reads a body, if that is limited. */
  volatile int bytesPerSecond;

  private final HttpServer server;

  MockServer() {
    this(0);
  }

  MockServer(int port) {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.createContext("/", this::serve);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  /** What S3 answers when all is well. Every object is the one byte {@code x}. */
  static Answer asS3(Request request) {
    String query = String.valueOf(request.uri.getQuery());
    if (query.contains("list-type")) {
      return Answer.ok("<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>");
    }
    if (request.method.equals("POST")) {
      return Answer.ok("<Result><UploadId>7</UploadId></Result>");
    }
    return Answer.ok(request.method.equals("GET") ? "x" : "");
  }

  URI uri() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  BlobStore store(Credentials credentials) {
    return S3BlobStore.open(
        new S3Settings(List.of(uri()), "graph", "eu-north-1", credentials, S3Dialect.USUAL));
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private byte[] read(InputStream body) throws IOException {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    while (bytesPerSecond > 0) {
      byte[] slice = body.readNBytes(bytesPerSecond / 10);
      if (slice.length == 0) {
        break;
      }
      all.write(slice);
      new CompletableFuture<>().completeOnTimeout(true, 100, TimeUnit.MILLISECONDS).join();
    }
    body.transferTo(all);
    return all.toByteArray();
  }

  private void serve(HttpExchange exchange) throws IOException {
    begun.add(exchange.getRequestMethod());
    try (exchange) {
      Request request =
          new Request(
              exchange.getRequestMethod(),
              exchange.getRequestURI(),
              exchange.getRequestHeaders(),
              read(exchange.getRequestBody()));
      requests.add(request);
      Answer answer = handler.apply(request);
      byte[] body = answer.body.getBytes(UTF_8);
      answer.headers.forEach(exchange.getResponseHeaders()::add);
      exchange.sendResponseHeaders(answer.status, body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
