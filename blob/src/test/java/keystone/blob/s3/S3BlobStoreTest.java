package keystone.blob.s3;

import static keystone.blob.s3.S3Settings.LOCAL_BUCKET;
import static keystone.blob.s3.S3Settings.LOCAL_CREDENTIAL;
import static keystone.blob.s3.S3Settings.LOCAL_REGION;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import keystone.blob.BlobException.Kind;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.BlobStoreContract;
import keystone.blob.BlobUpload;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.service.BlobServer;
import keystone.blob.service.BlobSettings;
import keystone.blob.service.Faults;
import keystone.wire.Address;
import keystone.wire.storage.BucketResidue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client against two local services, which check its signatures. */
class S3BlobStoreTest extends BlobStoreContract {
  private BlobServer first;
  private BlobServer second;
  private BlobStore store;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    first = BlobServer.start(checking(folder.resolve("first")));
    second = BlobServer.start(checking(folder.resolve("second")));
    store = S3BlobStore.open(S3Settings.local(List.of(asOwn(first), asOwn(second))));
  }

  private static URI asOwn(BlobServer service) {
    return URI.create(S3Settings.OWN_SCHEME + "://" + service.endpoint().getAuthority());
  }

  @AfterEach
  void stop() throws IOException {
    store.close();
    first.close();
    second.close();
  }

  @Override
  protected BlobStore store() {
    return store;
  }

  @Test
  void theServiceKeepsNothingButUnfinishedUploads() {
    put("there", 1);
    assertThat(store.residue(_ -> true).join()).isEqualTo(BucketResidue.NONE);
    BlobUpload upload = store.upload("unfinished", Priority.BACKGROUND);
    upload.write(ByteBuffer.allocate(1)).join();
    assertThat(store.residue(_ -> true).join().unknown())
        .singleElement()
        .asString()
        .contains("(1), the oldest of unfinished");
    upload.abort().join();
    assertThat(store.residue(_ -> true).join()).isEqualTo(BucketResidue.NONE);
  }

  @Test
  void aWrongKeyOrSecretOrNoSignatureIsRefused() throws IOException {
    put("there", 1);
    List<URI> both = List.of(first.endpoint(), second.endpoint());
    for (S3Settings wrong :
        List.of(
            new S3Settings(
                both,
                LOCAL_BUCKET,
                LOCAL_REGION,
                Credentials.fixed(LOCAL_CREDENTIAL, "guess"),
                S3Dialect.USUAL),
            new S3Settings(
                both,
                LOCAL_BUCKET,
                LOCAL_REGION,
                Credentials.fixed("stranger", LOCAL_CREDENTIAL),
                S3Dialect.USUAL))) {
      try (BlobStore refused = S3BlobStore.open(wrong)) {
        assertThat(
                List.of(
                    failureOf(refused.get("there", 0, 1, Urgency.DURABILITY)),
                    failureOf(refused.put("there", ByteBuffer.allocate(9), Priority.DURABILITY)),
                    failureOf(refused.delete("there")),
                    failureOf(refused.list(""))))
            .containsOnly(Kind.REJECTED);
      }
    }
    for (String path : List.of("/keystone/there", "/keystone?list-type=2", "/_stats")) {
      HttpURLConnection unsigned =
          (HttpURLConnection) first.endpoint().resolve(path).toURL().openConnection();
      assertThat(unsigned.getResponseCode()).isEqualTo(403);
    }
    assertThat(store.list("").join()).extracting(BlobInfo::sizeBytes).containsExactly(1L);
  }

  private static BlobSettings checking(Path folder) {
    return new BlobSettings(
        folder,
        Address.loopback(0),
        Faults.NONE,
        new BlobSettings.Credentials(LOCAL_CREDENTIAL, LOCAL_CREDENTIAL));
  }

  @Test
  void spreadsObjectsOverTheServers() {
    for (int i = 0; i < 100; i++) {
      put("partition/" + i + "/segment", 1);
      get("partition/" + i + "/segment", 0, 1).join();
    }
    assertThat(first.traffic().gets()).isBetween(30L, 70L);
    assertThat(first.traffic().gets() + second.traffic().gets()).isEqualTo(100);
  }

  @Test
  void tellsThrottlingFromAnOutageFromADeadline() throws IOException {
    put("a", 1);
    setFaults(new Faults(60_000, 60_000, 0, 0));
    assertThat(failureOf(store.get("a", 0, 1, Urgency.query(50)))).isEqualTo(Kind.TIMED_OUT);
    setFaults(new Faults(0, 0, 0, 1));
    assertThat(failureOf(get("a", 0, 1))).isEqualTo(Kind.THROTTLED);
    first.close();
    second.close();
    assertThat(failureOf(get("a", 0, 1))).isEqualTo(Kind.UNAVAILABLE);
  }

  private void setFaults(Faults faults) {
    first.setFaults(faults);
    second.setFaults(faults);
  }
}
