package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.CommandBlobs;
import keystone.blob.Priority;
import org.junit.jupiter.api.Test;

final class RestartingStoreTest {
  /** Longer than the pauses between all of an upload's attempts. */
  private static final Duration OUTAGE = Duration.ofSeconds(6);

  @Test
  void aCommandsUploadOutlastsRefusedConnections() throws InterruptedException {
    MockServer before = new MockServer();
    int port = before.uri().getPort();
    try (BlobStore store = CommandBlobs.forUploading(S3Settings.local(List.of(before.uri())))) {
      try (before) {
        store.put("first", ByteBuffer.allocate(1), Priority.DURABILITY).join();
      }
      CompletableFuture<Void> put =
          store.put("second", ByteBuffer.allocate(1), Priority.DURABILITY);
      Thread.sleep(OUTAGE);

      try (MockServer after = new MockServer(port)) {
        put.join();
        assertThat(after.begun).contains("PUT");
      }
    }
  }

  /** Each request fails once more often than a node would try it. */
  @Test
  void aCommandsRequestsOutlastAGatewaysErrors() {
    Map<String, Integer> tries = new ConcurrentHashMap<>();
    try (MockServer gateway = new MockServer();
        BlobStore store = CommandBlobs.forUploading(S3Settings.local(List.of(gateway.uri())))) {
      gateway.handler =
          request -> {
            String path = request.uri().getPath();
            String what = request.method() + request.uri();
            boolean fails =
                !path.endsWith("probe")
                    && !what.endsWith("?uploadId=7")
                    && tries.merge(what, 1, Integer::sum) <= 8;
            return fails
                ? MockServer.Answer.error(path.endsWith("whole") ? 502 : 503, "")
                : MockServer.asS3(request);
          };
      BlobUpload upload = store.upload("parts", Priority.DURABILITY);
      upload.write(ByteBuffer.allocate(1));

      CompletableFuture.allOf(
              store.put("whole", ByteBuffer.allocate(1), Priority.DURABILITY),
              store.delete("old"),
              store.list(""),
              upload.finish())
          .join();

      assertThat(tries.values()).hasSize(5).containsOnly(9);
    }
  }
}
