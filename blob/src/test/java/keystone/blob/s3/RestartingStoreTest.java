package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobStore;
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
}
