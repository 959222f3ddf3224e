package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Priority;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A part has as long to cross a slow link as a plain PUT of its size. */
@Timeout(300)
final class SlowPartTest {
  @Test
  void aPartThatTakesOverHalfAMinuteIsSentOnce() {
    AtomicBoolean delayed = new AtomicBoolean();
    try (MockServer server = new MockServer();
        BlobStore store = S3BlobStore.open(S3Settings.local(List.of(server.uri())))) {
      server.handler =
          request -> {
            if (request.method().equals("PUT") && !delayed.getAndSet(true)) {
              new CompletableFuture<>().completeOnTimeout(true, 33, TimeUnit.SECONDS).join();
            }
            return MockServer.asS3(request);
          };
      BlobUpload upload = store.upload("o", Priority.BACKGROUND);
      upload.write(ByteBuffer.allocate(BlobUpload.MIN_PART_BYTES)).join();
      upload.finish().join();

      assertThat(server.requests).filteredOn(request -> request.method().equals("PUT")).hasSize(1);
    }
  }
}
