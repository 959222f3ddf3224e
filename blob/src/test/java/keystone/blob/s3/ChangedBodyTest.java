package keystone.blob.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static keystone.blob.s3.S3Settings.LOCAL_CREDENTIAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.s3.MockServer.Answer;
import keystone.blob.s3.MockServer.Request;
import keystone.blob.service.BlobServer;
import keystone.blob.service.BlobSettings;
import keystone.blob.service.Faults;
import keystone.wire.Address;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A body that is changed on its way to the service is not stored, and is sent again. */
@Timeout(120)
final class ChangedBodyTest {
  /** The generator of CRC-32, so a body keeps its checksum when this is added to it. */
  private static final byte[] UNSEEN_BY_CRC = {0x41, 0x06, 0x71, (byte) 0xDB, 0x01};

  private final MockServer between = new MockServer();
  private final AtomicBoolean changed = new AtomicBoolean();
  private BlobServer service;
  private BlobStore store;
  private BlobStore direct;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    service =
        BlobServer.start(
            new BlobSettings(
                folder,
                new Address("127.0.0.1", 0),
                Faults.NONE,
                new BlobSettings.Credentials(LOCAL_CREDENTIAL, LOCAL_CREDENTIAL)));
    store = S3BlobStore.open(S3Settings.local(List.of(between.uri())));
    direct = S3BlobStore.open(S3Settings.local(List.of(service.endpoint())));
  }

  @AfterEach
  void stop() throws IOException {
    store.close();
    direct.close();
    between.close();
    service.close();
  }

  @Test
  void anObject() {
    changeOnce(request -> request.method().equals("PUT"), ChangedBodyTest::keepingCrc);
    store.put("o", ByteBuffer.allocate(100), Priority.DURABILITY).join();

    assertStoredZeros(100);
  }

  @Test
  void aPart() {
    changeOnce(request -> request.method().equals("PUT"), ChangedBodyTest::keepingCrc);
    upload(100);

    assertStoredZeros(100);
  }

  @Test
  void aListOfParts() {
    changeOnce(
        request -> request.method().equals("POST") && request.body().length > 0,
        body ->
            new String(body, ISO_8859_1)
                .replace("<PartNumber>2<", "<PartNumber>x<")
                .getBytes(ISO_8859_1));
    upload(BlobUpload.MIN_PART_BYTES, 100);

    assertStoredZeros(BlobUpload.MIN_PART_BYTES + 100);
  }

  private void upload(int... partBytes) {
    BlobUpload upload = store.upload("o", Priority.DURABILITY);
    for (int bytes : partBytes) {
      upload.write(ByteBuffer.allocate(bytes)).join();
    }
    upload.finish().join();
  }

  private void assertStoredZeros(int length) {
    assertThat(changed).isTrue();
    assertThat(direct.get("o", 0, length, Urgency.DURABILITY).join()).isEqualTo(new byte[length]);
  }

  private static byte[] keepingCrc(byte[] zeros) {
    byte[] other = ByteBuffer.allocate(zeros.length).put(UNSEEN_BY_CRC).array();
    assertThat(S3Dialect.Checksum.CRC32.of(ByteBuffer.wrap(other)))
        .isEqualTo(S3Dialect.Checksum.CRC32.of(ByteBuffer.wrap(zeros)));
    return other;
  }

  private void changeOnce(Predicate<Request> chosen, UnaryOperator<byte[]> change) {
    between.handler =
        request ->
            pass(
                request,
                chosen.test(request) && !changed.getAndSet(true)
                    ? change.apply(request.body())
                    : request.body());
  }

  /** With its headers as they were signed, which an HTTP client would not keep. */
  private Answer pass(Request request, byte[] body) {
    StringBuilder head =
        new StringBuilder(request.method() + " " + request.uri() + " HTTP/1.1\r\n");
    request.headers().keySet().stream()
        .filter(name -> !name.equalsIgnoreCase("connection"))
        .forEach(name -> head.append(name + ": " + request.header(name) + "\r\n"));
    try (Socket socket = new Socket(service.endpoint().getHost(), service.endpoint().getPort())) {
      socket.getOutputStream().write((head + "connection: close\r\n\r\n").getBytes(ISO_8859_1));
      socket.getOutputStream().write(body);
      String answer = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
      return new Answer(
          Integer.parseInt(answer.split(" ", 3)[1]),
          Map.of("ETag", "\"1\""),
          answer.split("\r\n\r\n", 2)[1]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
