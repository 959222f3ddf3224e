package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import keystone.blob.BlobException.Kind;
import keystone.blob.BlobStore;
import keystone.blob.BlobStoreContract;
import keystone.blob.BlobUpload;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.wire.netty.NettyLoop;
import keystone.wire.storage.BucketResidue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.model.BucketAlreadyOwnedByYouException;

/** The client against MinIO, a real S3 server that checks signatures, from conda-forge. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MinioTest extends BlobStoreContract {
  private static final Path PREFIX =
      Path.of(System.getProperty("keystone.home"), "blob/target/minio");

  private Process minio;
  private S3Settings settings;
  private BlobStore store;

  @BeforeAll
  @Timeout(600)
  void start(@TempDir Path folder) throws Exception {
    install();
    String address = "127.0.0.1:" + freePort();
    settings =
        new S3Settings(
            List.of(URI.create("http://" + address)),
            "graph",
            "us-east-1",
            Credentials.fixed("user", "password"),
            S3Dialect.USUAL);
    ProcessBuilder server =
        new ProcessBuilder(
            PREFIX.resolve("bin/minio").toString(),
            "server",
            "--address=" + address,
            "--certs-dir=" + folder.resolve("certificates"),
            folder.resolve("data").toString());
    server
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                "user",
                "MINIO_ROOT_PASSWORD",
                "password",
                "MINIO_KMS_SECRET_KEY",
                "graph-key:" + Base64.getEncoder().encodeToString(new byte[32]),
                "MINIO_BROWSER",
                "off",
                "MINIO_UPDATE",
                "off"));
    minio = server.redirectErrorStream(true).redirectOutput(folder.resolve("log").toFile()).start();
    createBucket();
    store = S3BlobStore.open(settings);
  }

  @AfterAll
  void stop() throws InterruptedException {
    if (store != null) {
      store.close();
    }
    if (minio != null) {
      minio.destroyForcibly().waitFor();
    }
  }

  @Override
  protected BlobStore store() {
    return store;
  }

  @Test
  void objectsAndUploadsAreEncryptedAsAsked() {
    S3Dialect dialect =
        new S3Dialect(S3Dialect.Addressing.PATH, S3Dialect.Checksum.MD5, "aws:kms", "graph-key");
    S3Settings asking =
        new S3Settings(
            settings.endpoints(), "graph", settings.region(), settings.credentials(), dialect);
    try (SdkClients sdk = new SdkClients(settings);
        BlobStore encrypting = S3BlobStore.open(asking)) {
      assertThat(storeBothWays(encrypting, "encrypted/"))
          .hasSize(2)
          .allSatisfy(name ->
              assertThat(
                      sdk.forEndpoint(0)
                          .headObject(head -> head.bucket("graph").key(name))
                          .join()
                          .ssekmsKeyId())
                  .endsWith("graph-key"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadAddressOfTheStoreIsPassedOver(boolean listsFirst) {
    InetAddress[] both = {InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.1")};
    try (BlobStore halfDead =
        new S3BlobStore(settings, new NettyLoop("s3"), true, new StoreAddresses(_ -> both))) {
      String prefix = "passed-over-" + listsFirst + "/";
      if (listsFirst) {
        assertThat(halfDead.list(prefix).join()).isEmpty();
      }
      assertThat(storeBothWays(halfDead, prefix)).hasSize(2);
    }
  }

  /** Stores an object whole and one in parts, and returns the names that are then listed. */
  private static List<String> storeBothWays(BlobStore into, String prefix) {
    byte[] content = {1, 2, 3};
    into.put(prefix + "whole", ByteBuffer.wrap(content), Priority.DURABILITY).join();
    BlobUpload upload = into.upload(prefix + "parts", Priority.DURABILITY);
    upload.write(ByteBuffer.wrap(content)).join();
    upload.finish().join();
    List<String> names = into.list(prefix).join().stream().map(each -> each.name()).toList();
    names.forEach(
        name -> assertThat(into.get(name, 0, 3, Urgency.DURABILITY).join()).isEqualTo(content));
    return names;
  }

  @Test
  void aWrongSecretOrBucketIsNotMistakenForAMissingObject() {
    put("there", 1);
    for (S3Settings wrong :
        List.of(
            new S3Settings(
                settings.endpoints(),
                "graph",
                "us-east-1",
                Credentials.fixed("user", "not-the-password"),
                S3Dialect.USUAL),
            new S3Settings(
                settings.endpoints(),
                "other",
                "us-east-1",
                Credentials.fixed("user", "password"),
                S3Dialect.USUAL))) {
      try (BlobStore refused = S3BlobStore.open(wrong)) {
        assertThat(failureOf(refused.get("there", 0, 1, Urgency.DURABILITY)))
            .isEqualTo(Kind.REJECTED);
        assertThat(failureOf(refused.put("new", ByteBuffer.allocate(1), Priority.DURABILITY)))
            .isEqualTo(Kind.REJECTED);
      }
    }
  }

  @Test
  void deletedObjectsAreFoundToStayUnderVersioningAndAfterIt() {
    S3Settings versioned =
        new S3Settings(
            settings.endpoints(),
            "versioned",
            settings.region(),
            settings.credentials(),
            S3Dialect.USUAL);
    try (SdkClients sdk = new SdkClients(versioned);
        BlobStore keeping = S3BlobStore.open(versioned)) {
      S3AsyncClient s3 = sdk.forEndpoint(0);
      Consumer<String> setVersioning =
          status ->
              s3.putBucketVersioning(put ->
                      put.bucket("versioned").versioningConfiguration(to -> to.status(status)))
                  .join();
      s3.createBucket(create -> create.bucket("versioned")).join();
      BucketResidue plain = keeping.residue(_ -> true).join();
      assertThat(plain.kept()).isEmpty();
      assertThat(plain.unknown()).singleElement().asString().contains("soft delete");
      setVersioning.accept("Enabled");
      keeping.put("erased", ByteBuffer.allocate(1), Priority.DURABILITY).join();
      keeping.delete("erased").join();
      assertThat(keeping.residue(_ -> true).join().kept())
          .singleElement()
          .asString()
          .contains("has versioning");
      setVersioning.accept("Suspended");
      assertThat(keeping.residue(_ -> true).join().kept())
          .singleElement()
          .asString()
          .contains("one of erased");
    }
  }

  /** Tries until the server has started. */
  private void createBucket() throws InterruptedException {
    try (SdkClients sdk = new SdkClients(settings)) {
      while (!sdk.forEndpoint(0)
          .createBucket(create -> create.bucket(settings.bucket()))
          .handle((_, failure) -> failure == null || isOurs(failure))
          .join()) {
        assertThat(minio.isAlive() && !Thread.interrupted()).as("MinIO is starting").isTrue();
        Thread.sleep(100);
      }
    }
  }

  private static boolean isOurs(Throwable failure) {
    return failure.getCause() instanceof BucketAlreadyOwnedByYouException;
  }

  private static void install() throws InterruptedException {
    if (Files.exists(PREFIX.resolve("bin/minio"))) {
      return;
    }
    String create = "micromamba create -y -q --override-channels -c conda-forge minio-server -p";
    ProcessBuilder installer = new ProcessBuilder(create.split(" ", -1)).redirectErrorStream(true);
    installer.command().add(PREFIX.toString());
    try {
      Process process = installer.start();
      String output = process.inputReader().readAllAsString();
      assertThat(process.waitFor()).as(output).isZero();
    } catch (IOException e) {
      abort("this test installs MinIO with micromamba, which is not on PATH");
    }
  }

  private static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
