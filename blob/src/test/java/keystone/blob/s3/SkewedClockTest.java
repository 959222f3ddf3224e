package keystone.blob.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import keystone.blob.BlobStore;
import keystone.blob.Urgency;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A process whose clock is wrong signs by the store's. The JDK's server cannot send such a date.
 */
@Timeout(120)
final class SkewedClockTest {
  private static final DateTimeFormatter DATE =
      DateTimeFormatter.ofPattern("EEE, dd MMM uuuu HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  @ParameterizedTest
  @ValueSource(longs = {20, -3000})
  void bothClientsFollowTheStoresClock(long aheadMinutes) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        BlobStore store =
            S3BlobStore.open(
                S3Settings.local(
                    List.of(URI.create("http://127.0.0.1:" + server.getLocalPort()))))) {
      Thread.startVirtualThread(() -> serve(server, Duration.ofMinutes(aheadMinutes)));

      assertThat(store.get("o", 0, 1, Urgency.DURABILITY).join()).containsExactly('x');
      assertThat(store.list("").join()).isEmpty();
    }
  }

  private static void serve(ServerSocket server, Duration ahead) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        List<String> head =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .toList();
        socket
            .getOutputStream()
            .write(answer(head, Instant.now().plus(ahead)).getBytes(ISO_8859_1));
      } catch (IOException _) {
        return;
      }
    }
  }

  private static String answer(List<String> head, Instant now) {
    boolean timely =
        head.stream()
            .filter(line -> line.toLowerCase(Locale.ROOT).startsWith("x-amz-date: "))
            .map(line -> Signature.TIMESTAMP.parse(line.split(" ", -1)[1], Instant::from))
            .anyMatch(signed -> Duration.between(signed, now).abs().toMinutes() < 15);
    String body =
        !timely
            ? "<Error><Code>RequestTimeTooSkewed</Code></Error>"
            : head.getFirst().contains("list-type")
                ? "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
                : "x";
    return "HTTP/1.1 %d X\r\nDate: %s\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s"
        .formatted(timely ? 200 : 403, DATE.format(now), body.length(), body);
  }
}
