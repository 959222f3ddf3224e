package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Priority;
import keystone.blob.s3.MockServer.Answer;
import org.junit.jupiter.api.Test;

/** What takes over half a minute is not begun again while it moves. The cases run side by side. */
final class LongUploadTest {
  private static final ByteBuffer BODY = ByteBuffer.allocate(BlobUpload.MIN_PART_BYTES);

  @Test
  void aSlowLinkCarriesEachByteOnceAndASlowCompletionIsAwaited() {
    try (MockServer slow = new MockServer();
        MockServer joining = serverWhoseFirstCompletionTakes(45, true);
        MockServer losing = serverWhoseFirstCompletionTakes(600, false);
        BlobStore overSlowLink = storeAt(slow);
        BlobStore withSlowJoin = storeAt(joining);
        BlobStore withLostJoin = storeAt(losing)) {
      slow.bytesPerSecond = BODY.remaining() / 40;

      CompletableFuture<?> all =
          CompletableFuture.allOf(
              overSlowLink.put("o", BODY, Priority.DURABILITY),
              upload(overSlowLink),
              upload(withSlowJoin),
              upload(withLostJoin));

      assertThat(all).succeedsWithin(Duration.ofMinutes(4));
      assertThat(slow.begun).filteredOn("PUT"::equals).hasSize(2);
    }
  }

  private static MockServer serverWhoseFirstCompletionTakes(int seconds, boolean refusesRepeats) {
    MockServer server = new MockServer();
    AtomicBoolean begun = new AtomicBoolean();
    server.handler =
        request -> {
          boolean completes = "uploadId=7".equals(request.uri().getQuery());
          if (completes && !begun.getAndSet(true)) {
            new CompletableFuture<>().completeOnTimeout(true, seconds, TimeUnit.SECONDS).join();
          } else if (completes && refusesRepeats) {
            return Answer.error(404, "NoSuchUpload");
          }
          return request.method().equals("GET")
              ? Answer.error(404, "NoSuchKey")
              : MockServer.asS3(request);
        };
    return server;
  }

  private static BlobStore storeAt(MockServer server) {
    return S3BlobStore.open(S3Settings.local(List.of(server.uri())));
  }

  private static CompletableFuture<Void> upload(BlobStore store) {
    BlobUpload upload = store.upload("large", Priority.DURABILITY);
    upload.write(BODY);
    return upload.finish();
  }
}
