package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Priority;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An upload gives a silent connection up in half a minute, and yet crosses a slow link. */
@Timeout(300)
final class SlowUploadTest {
  @Test
  void theFirstAttemptIsGivenUpAndTheSecondHasLonger() {
    ByteBuffer body = ByteBuffer.allocate(BlobUpload.MIN_PART_BYTES);
    try (MockServer ofParts = slowServer();
        MockServer ofPuts = slowServer();
        BlobStore parts = S3BlobStore.open(S3Settings.local(List.of(ofParts.uri())));
        BlobStore puts = S3BlobStore.open(S3Settings.local(List.of(ofPuts.uri())))) {
      CompletableFuture<Void> put = puts.put("o", body, Priority.DURABILITY);
      BlobUpload upload = parts.upload("o", Priority.DURABILITY);
      upload.write(body).join();
      upload.finish().join();
      put.join();

      for (MockServer server : List.of(ofParts, ofPuts)) {
        assertThat(server.requests).filteredOn(sent -> sent.method().equals("PUT")).hasSize(2);
      }
    }
  }

  private static MockServer slowServer() {
    MockServer server = new MockServer();
    server.handler =
        request -> {
          if (request.method().equals("PUT")) {
            new CompletableFuture<>().completeOnTimeout(true, 35, TimeUnit.SECONDS).join();
          }
          return MockServer.asS3(request);
        };
    return server;
  }
}
