package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.s3.MockServer.Answer;
import keystone.blob.s3.MockServer.Request;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both clients, against the answers that S3's documentation says to expect. */
@Timeout(120)
class S3AnswersTest {
  @AutoClose private final MockServer s3 = new MockServer();
  @AutoClose private final MockServer elsewhere = new MockServer();
  @AutoClose private final BlobStore store = s3.store(Credentials.fixed("access", "secret"));

  @ParameterizedTest
  @CsvSource({
    "408, ''",
    "409, OperationAborted",
    "400, ExpiredToken",
    "400, ThrottlingException",
    "400, KMS.ThrottlingException",
    "200, InternalError",
    "200, SlowDown"
  })
  void aPassingFailureIsTriedAgain(int status, String code) {
    Set<String> failed = ConcurrentHashMap.newKeySet();
    s3.handler =
        request -> {
          // Of the SDK's requests, only a completion can fail after it has begun with 200.
          String query = String.valueOf(request.uri().getQuery());
          boolean can = status != 200 || query.equals("null") || query.equals("uploadId=7");
          return can && !isRead(request) && failed.add(request.method() + request.uri())
              ? Answer.error(status, code)
              : MockServer.asS3(request);
        };
    writeInEveryWay();

    Map<String, Long> attempts =
        s3.requests.stream()
            .collect(Collectors.groupingBy(one -> one.method() + one.uri(), Collectors.counting()));
    assertThat(failed)
        .hasSize(status == 200 ? 3 : 6)
        .allMatch(one -> Objects.equals(attempts.get(one), 2L));
  }

  @ParameterizedTest
  @CsvSource({
    "408, '', true",
    "409, OperationAborted, true",
    "409, BucketNotEmpty, false",
    "301, PermanentRedirect, false"
  })
  void aReadSaysWhetherToTryAgain(int status, String code, boolean retryable) {
    s3.handler = _ -> Answer.error(status, code);
    assertThat(failureOf(store.get("a", 0, 1, Urgency.DURABILITY)).retryable())
        .isEqualTo(retryable);
  }

  @Test
  void aCompletionThatFailsForGoodAfter200IsNoSuccess() {
    s3.handler =
        request ->
            isRead(request)
                ? Answer.error(404, "NoSuchKey")
                : "uploadId=7".equals(request.uri().getQuery())
                    ? Answer.error(200, "InvalidPart")
                    : MockServer.asS3(request);
    assertThat(failureOf(upload())).hasMessageContaining("InvalidPart");
  }

  @Test
  void aCompletionWhoseAnswerWasLostSucceeds() {
    s3.handler =
        request ->
            "uploadId=7".equals(request.uri().getQuery())
                ? Answer.error(404, "NoSuchUpload")
                : holding("x", request);
    assertThat(upload()).succeedsWithin(Duration.ofMinutes(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"y", "xy"})
  void anEarlierObjectOfItsNameDoesNotPassForAnUpload(String earlier) {
    s3.handler =
        request ->
            "uploadId=7".equals(request.uri().getQuery())
                ? Answer.error(404, "NoSuchUpload")
                : holding(earlier, request);
    assertThat(upload())
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableOfType(ExecutionException.class);
  }

  /** Answers a read of one byte of an object. */
  private static Answer holding(String object, Request request) {
    if (!isRead(request)) {
      return MockServer.asS3(request);
    }
    int at = request.header("Range").charAt("bytes=".length()) - '0';
    return at < object.length()
        ? new Answer(
            206,
            Map.of("Content-Range", "bytes %d-%d/%d".formatted(at, at, object.length())),
            object.substring(at, at + 1))
        : Answer.error(416, "InvalidRange");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html/>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        "<ListBucketResult><KeyCount>1</KeyCount><IsTruncated>false</IsTruncated></ListBucketResult>",
        "<ListBucketResult><IsTruncated>false</IsTruncated>"
      })
  void aListingThatIsMalformedOrCutShortIsAskedForAgain(String body) {
    s3.handler = request -> s3.requests.size() == 1 ? Answer.ok(body) : MockServer.asS3(request);
    store.list("a/").join();
    assertThat(s3.requests).hasSize(2);
  }

  @Test
  void twoAddressesOfOneStoreListEachObjectOnce() {
    s3.handler =
        _ ->
            Answer.ok(
                "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>");
    elsewhere.handler = s3.handler;
    try (BlobStore twice = S3BlobStore.open(S3Settings.local(List.of(s3.uri(), elsewhere.uri())))) {
      assertThat(twice.list("").join()).hasSize(1);
    }
  }

  @Test
  void deletingAMissingObjectSucceedsButNotInAMissingBucket() {
    s3.handler = _ -> Answer.error(404, "NoSuchKey");
    assertThat(store.delete("a")).succeedsWithin(Duration.ofMinutes(1));
    s3.handler = _ -> Answer.error(404, "NoSuchBucket");
    assertThat(failureOf(store.delete("a"))).hasMessageContaining("NoSuchBucket");
  }

  @Test
  void partsCarryTheirChecksums() {
    upload().join();
    assertThat(s3.requests.get(0).header("x-amz-checksum-algorithm")).isEqualTo("CRC32");
    assertThat(s3.requests.get(1).header("x-amz-checksum-crc32")).isEqualTo("jNwWgw==");
    assertThat(s3.requests.get(2).body()).asString().contains("<ChecksumCRC32>jNwWgw==<");
  }

  /** As S3 does, it points to a host of the bucket's own, with no bucket in the path. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTemporaryRedirectIsFollowedAndSignedAnew(boolean sdkFirst) {
    s3.handler =
        request ->
            new Answer(
                307,
                Map.of(
                    "Location", elsewhere.uri() + request.uri().toString().replace("/graph", "")),
                "");
    if (sdkFirst) {
      store.list("a/").join();
    }
    assertThat(store.get("a/b", 0, 1, Urgency.DURABILITY).join()).containsExactly('x');
    writeInEveryWay();

    assertThat(s3.requests).hasSize(1);
    assertThat(elsewhere.requests)
        .allMatch(request -> request.header("Host").equals(elsewhere.uri().getAuthority()))
        .allMatch(request -> request.header("Authorization").contains("Credential=access/"))
        .extracting(request -> request.uri().getPath())
        .containsOnly("/", "/a/b", "/a/large");
  }

  @Test
  void aRedirectToAnotherObjectOrOutOfTlsIsRefused() {
    s3.handler = _ -> new Answer(307, Map.of("Location", elsewhere.uri() + "/other"), "");
    assertThat(failureOf(store.get("a", 0, 1, Urgency.DURABILITY)).retryable()).isFalse();
    assertThat(elsewhere.requests).isEmpty();

    Route secure = new Route(URI.create("https://127.0.0.1"), "graph", S3Dialect.Addressing.PATH);
    assertThat(secure.redirect("a", "http://127.0.0.1/graph/a")).isFalse();
    assertThat(secure.bucket()).isEqualTo(secure.home());
  }

  private void writeInEveryWay() {
    store.put("a/b", ByteBuffer.allocate(1), Priority.DURABILITY).join();
    store.delete("a/b").join();
    store.list("a/").join();
    upload().join();
  }

  private CompletableFuture<Void> upload() {
    BlobUpload upload = store.upload("a/large", Priority.DURABILITY);
    upload.write(ByteBuffer.wrap(new byte[] {'x'}));
    return upload.finish();
  }

  private static boolean isRead(Request request) {
    return request.method().equals("GET") && request.uri().getQuery() == null;
  }

  private static BlobException failureOf(CompletableFuture<?> request) {
    return request.handle((_, failure) -> BlobException.of(Objects.requireNonNull(failure))).join();
  }
}
