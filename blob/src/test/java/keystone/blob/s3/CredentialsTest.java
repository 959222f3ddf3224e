package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.s3.MockServer.Answer;
import keystone.blob.s3.MockServer.Request;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Temporary credentials, from services that are all mocks on loopback. */
@Timeout(120)
@Isolated("It sets system properties")
class CredentialsTest {
  private static final String EXPIRY = "2100-01-01T00:00:00Z";
  private static final String JSON =
      "{\"Version\": 1, \"Code\": \"Success\", \"AccessKeyId\": \"temporary\", \"SecretAccessKey\": \"secret\","
          + " \"Token\": \"token\", \"SessionToken\": \"token\", \"Expiration\": \""
          + EXPIRY
          + "\"}";

  @AutoClose private final MockServer s3 = new MockServer();
  @AutoClose private final MockServer issuer = new MockServer();
  @AutoClose private final MockServer metadata = new MockServer();
  private final Properties before = (Properties) System.getProperties().clone();
  @TempDir private Path folder;

  /** Whatever the SDK might look for is a mock or a file of this test's. */
  @BeforeEach
  void pointTheSdkAtMocks() throws IOException {
    System.setProperty("aws.ec2MetadataServiceEndpoint", metadata.uri().toString());
    System.setProperty("aws.containerServiceEndpoint", issuer.uri().toString());
    System.setProperty("aws.containerCredentialsFullUri", issuer.uri() + "/role");
    System.setProperty("aws.endpointUrlSts", issuer.uri().toString());
    System.setProperty("aws.roleArn", "arn:aws:iam::000000000000:role/graph");
    System.setProperty("aws.webIdentityTokenFile", file("identity", "who-we-are"));
    System.setProperty("aws.sharedCredentialsFile", file("credentials", ""));
    System.setProperty(
        "aws.configFile",
        file("config", "[profile graph]\ncredential_process = cat " + file("keys.json", JSON)));
    metadata.handler =
        request -> Answer.ok(request.uri().getPath().endsWith("/graph") ? JSON : "graph");
    issuer.handler =
        request ->
            Answer.ok(
                request.method().equals("GET")
                    ? JSON
                    : "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>"
                        + "<AccessKeyId>temporary</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>"
                        + "<SessionToken>token</SessionToken><Expiration>"
                        + EXPIRY
                        + "</Expiration>"
                        + "</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>");
  }

  @AfterEach
  void restoreTheProperties() {
    System.setProperties(before);
  }

  @ParameterizedTest
  @CsvSource({
    "PROFILE, false, false",
    "WEB_IDENTITY, true, false",
    "CONTAINER, true, false",
    "INSTANCE, false, true"
  })
  void bothClientsSignWithWhatTheNamedSourceGivesAndNoOtherIsAsked(
      CredentialSource source, boolean asksIssuer, boolean asksMetadata) {
    try (BlobStore store = s3.store(source.open("eu-north-1", "graph"))) {
      store.put("a", ByteBuffer.allocate(1), Priority.DURABILITY).join();
      store.list("").join();
    }
    assertThat(s3.requests).hasSize(2);
    for (Request request : s3.requests) {
      assertThat(request.header("x-amz-security-token")).isEqualTo("token");
      assertThat(request.header("Authorization"))
          .contains("Credential=temporary/", "x-amz-security-token");
    }
    assertThat(issuer.requests.isEmpty()).isNotEqualTo(asksIssuer);
    assertThat(metadata.requests.isEmpty()).isNotEqualTo(asksMetadata);
  }

  @Test
  void aProfileWithARoleAndNoRegionAsksNoMetadataService() throws IOException {
    file(
        "config",
        "[profile graph]\nrole_arn = arn:aws:iam::000000000000:role/graph\nweb_identity_token_file = "
            + folder.resolve("identity"));
    Credentials credentials = CredentialSource.PROFILE.open("eu-north-1", "graph");
    assertThat(credentials.current(0).join().sessionToken()).isEqualTo("token");
    assertThat(metadata.requests).isEmpty();
  }

  @Test
  void fixedKeysAskNobody() {
    try (BlobStore store = s3.store(Credentials.fixed("access", "secret"))) {
      store.list("").join();
    }
    assertThat(s3.requests.getFirst().headers()).doesNotContainKey("x-amz-security-token");
    assertThat(issuer.requests).isEmpty();
    assertThat(metadata.requests).isEmpty();
  }

  @Test
  void keysThatTheStoreCallsExpiredAreReplaced() {
    AtomicInteger issued = new AtomicInteger();
    s3.handler =
        request ->
            request.header("x-amz-security-token").equals("1")
                ? Answer.error(400, "ExpiredToken")
                : MockServer.asS3(request);
    Credentials credentials =
        new Credentials(() -> new Keys("a", "s", "" + issued.incrementAndGet(), Keys.NEVER));
    try (BlobStore store = s3.store(credentials)) {
      store.put("a", ByteBuffer.allocate(1), Priority.DURABILITY).join();
    }
    assertThat(s3.requests)
        .extracting(one -> one.header("x-amz-security-token"))
        .containsExactly("1", "2");
  }

  @Test
  void requestsGoOnWhileTheSourceIsSlowOrDownUntilTheKeysExpire() {
    Keys first = new Keys("first", "s", "t", 100_000);
    CompletableFuture<Keys> next = new CompletableFuture<>();
    AtomicInteger asked = new AtomicInteger();
    Credentials credentials =
        new Credentials(() -> asked.getAndIncrement() == 0 ? first : next.join());

    assertThat(credentials.current(0).join()).isEqualTo(first);
    assertThat(credentials.current(50_000)).isCompletedWithValue(first);
    CompletableFuture<Keys> late = credentials.current(100_000);
    assertThat(late).isNotDone();
    next.completeExceptionally(new IllegalStateException("the service is down"));
    assertThatThrownBy(late::join).hasMessageContaining("the service is down");
    assertThat(credentials.current(99_000)).isCompletedWithValue(first);
  }

  private String file(String name, String content) throws IOException {
    return Files.writeString(folder.resolve(name), content).toString();
  }
}
