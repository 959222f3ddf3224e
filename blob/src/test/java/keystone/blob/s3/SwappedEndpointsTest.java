package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Endpoint;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.s3.MockServer.Answer;
import keystone.blob.service.BlobServer;
import keystone.blob.service.BlobSettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first of two endpoints' name leads some new connections to the second's server (B10). */
class SwappedEndpointsTest {
  private static final String MARKER = "0123456789abcdef/claim-0";
  private static final String NAME =
      IntStream.range(0, 100)
          .mapToObj(number -> "data/" + number)
          .filter(name -> Endpoint.indexOf(name, 2) == 0)
          .findFirst()
          .orElseThrow();

  private final AtomicInteger toMislead = new AtomicInteger();
  private BlobServer right;
  private BlobServer wrong;
  private ServerSocket name;
  private BlobStore store;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    right = BlobServer.start(BlobSettings.loopback(folder.resolve("right")));
    wrong = BlobServer.start(BlobSettings.loopback(folder.resolve("wrong")));
    name = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(this::accept);
    store = open(URI.create("http://127.0.0.1:" + name.getLocalPort()), wrong.endpoint());
    put(right, MARKER);
    BlobStore first = store.endpoints().getFirst().store();
    first.recognizeBy(MARKER, false);
    first.delete(NAME).join();
    toMislead.set(1);
  }

  @AfterEach
  void stop() throws IOException {
    store.close();
    name.close();
    right.close();
    wrong.close();
  }

  @Test
  void anUploadReachesOnlyItsOwnEndpoint() {
    store.put(NAME, ByteBuffer.allocate(1), Priority.DURABILITY).join();

    assertThat(dataOf(right)).containsExactly(NAME);
    assertThat(dataOf(wrong)).isEmpty();
  }

  @Test
  void soDoesOneInParts() {
    BlobUpload upload = store.upload(NAME, Priority.DURABILITY);
    upload.write(ByteBuffer.allocate(1)).join();
    upload.finish().join();

    assertThat(dataOf(right)).containsExactly(NAME);
  }

  @Test
  void aDeleteRemovesItsObject() {
    put(right, NAME);
    store.delete(NAME).join();

    assertThat(dataOf(right)).isEmpty();
  }

  @Test
  void aListingIsWhole() {
    put(right, NAME);

    assertThat(store.list("data/").join()).extracting(BlobInfo::name).containsExactly(NAME);
  }

  @Test
  void anObjectIsNotTakenForMissingAndTheNextReadFindsIt() {
    put(right, NAME);

    assertThat(failureToRead(NAME)).isEqualTo(BlobException.Kind.UNAVAILABLE);
    assertThat(store.get(NAME, 0, 1, Urgency.DURABILITY).join()).hasSize(1);
    store.delete(NAME).join();
    assertThat(failureToRead(NAME)).isEqualTo(BlobException.Kind.MISSING);
  }

  @Test
  void anObjectThatIsListedOnAnotherEndpointIsDeletedThere() {
    toMislead.set(0);
    put(wrong, NAME);
    store.list("data/").join().forEach(object -> store.delete(object.name()).join());

    assertThat(dataOf(wrong)).isEmpty();
  }

  @Test
  void aServerThatClosesEveryConnectionStillGetsUploads() {
    try (MockServer server = new MockServer();
        BlobStore closing = open(server.uri())) {
      server.handler =
          request ->
              new MockServer.Answer(
                  200, Map.of("Connection", "close"), MockServer.asS3(request).body());
      closing.recognizeBy(MARKER, false);

      closing.put(NAME, ByteBuffer.allocate(1), Priority.DURABILITY).join();

      assertThat(server.begun).containsExactly("GET", "PUT");
    }
  }

  @ParameterizedTest
  @CsvSource({"503, SlowDown", "500, InternalError", "403, AccessDenied"})
  void aServerThatWithholdsTheMarkerIsTrustedWithNothing(int status, String code) {
    try (MockServer server = new MockServer();
        BlobStore doubtful = open(server.uri())) {
      server.handler =
          request ->
              readsMarker(request) ? Answer.error(status, code) : Answer.error(404, "NoSuchKey");
      doubtful.recognizeBy(MARKER, true);

      for (CompletableFuture<?> request :
          List.of(
              doubtful.put(NAME, ByteBuffer.allocate(1), Priority.DURABILITY),
              doubtful.delete(NAME),
              doubtful.list(""),
              doubtful.get(NAME, 0, 1, Urgency.DURABILITY))) {
        assertThat(catchThrowable(request::join)).hasMessageContaining(code);
      }
      assertThat(server.requests).filteredOn(request -> !readsMarker(request)).hasSize(1);
    }
  }

  @Test
  void throttledReadsOfTheMarkerDoNotUseUpAnUploadsAttempts() {
    AtomicInteger toThrottle = new AtomicInteger(12);
    try (MockServer server = new MockServer();
        BlobStore busy = open(server.uri())) {
      server.handler =
          request ->
              readsMarker(request) && toThrottle.getAndDecrement() > 0
                  ? Answer.error(503, "SlowDown")
                  : MockServer.asS3(request);
      busy.recognizeBy(MARKER, true);

      busy.put(NAME, ByteBuffer.allocate(1), Priority.DURABILITY).join();

      assertThat(server.begun.indexOf("PUT")).isEqualTo(13);
    }
  }

  @Test
  void aPlainReadOfTheMarkerMakesItCount() {
    toMislead.set(0);
    try (BlobStore fresh = open(URI.create("http://127.0.0.1:" + name.getLocalPort()))) {
      fresh.recognizeBy(MARKER, false);
      fresh.endpoints().getFirst().store().get(MARKER, 0, 1, Urgency.DURABILITY).join();
      toMislead.set(1);

      fresh.put(NAME, ByteBuffer.allocate(1), Priority.DURABILITY).join();
    }

    assertThat(dataOf(wrong)).isEmpty();
  }

  private static boolean readsMarker(MockServer.Request request) {
    return request.uri().getPath().endsWith(MARKER);
  }

  private BlobException.Kind failureToRead(String object) {
    return BlobException.of(catchThrowable(store.get(object, 0, 1, Urgency.DURABILITY)::join))
        .kind();
  }

  private static BlobStore open(URI... endpoints) {
    return S3BlobStore.open(S3Settings.local(List.of(endpoints)));
  }

  private static void put(BlobServer server, String object) {
    try (BlobStore direct = open(server.endpoint())) {
      direct.put(object, ByteBuffer.allocate(1), Priority.DURABILITY).join();
    }
  }

  private static List<String> dataOf(BlobServer server) {
    try (BlobStore direct = open(server.endpoint())) {
      return direct.list("data/").join().stream().map(BlobInfo::name).toList();
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket client = name.accept();
        BlobServer to = toMislead.getAndDecrement() > 0 ? wrong : right;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), to.endpoint().getPort());
        Thread.startVirtualThread(() -> copy(client, server));
        Thread.startVirtualThread(() -> copy(server, client));
      }
    } catch (IOException e) {
      // The test has ended.
    }
  }

  private static void copy(Socket from, Socket to) {
    try (from;
        to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException e) {
      // The other direction has ended first.
    }
  }
}
