package keystone.bulk.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import keystone.acceptance.TestCluster;
import keystone.blob.BlobStore;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import keystone.bulk.BulkException;
import keystone.bulk.ImportRequest;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.crew.Share;
import keystone.bulk.mapping.ColumnOptions;
import keystone.bulk.table.ReadOptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clients change the schema while an export is being imported, and lose none of it. */
@Timeout(300)
final class RivalImportTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(2);

  private static final List<String> MIGRATION =
      List.of(
          "CREATE CONSTRAINT mails IF NOT EXISTS FOR (n:Client) REQUIRE n.mail IS UNIQUE OPTIONS {key: false}",
          "CREATE INDEX sums IF NOT EXISTS FOR ()-[p:PAID]-() ON (p.sum)",
          "CALL keystone.setRetention('PAID', 'at', duration('P1D'))");

  @TempDir private static Path folder;

  @BeforeAll
  static void export() {
    MIGRATION.forEach(CLUSTER::query);
    CLUSTER.query("CREATE INDEX unused FOR (n:Other) ON (n.name)");
    CLUSTER.query("CREATE (c:Client {mail: 1})-[:PAID {at: datetime()}]->(c)");
    CLUSTER.run("export", "--to", folder.resolve("export")).succeeded();
  }

  @BeforeEach
  void empty() {
    Stream.of(
            "MATCH (n) DETACH DELETE n",
            "DROP CONSTRAINT mails IF EXISTS",
            "DROP INDEX sums IF EXISTS",
            "DROP INDEX unused IF EXISTS",
            "CALL keystone.setRetention('PAID', 'at', null)")
        .forEach(CLUSTER::query);
  }

  @Test
  void whatAClientHasMadeSureOfOutlastsAFailedImport() {
    assertThatThrownBy(() ->
            importAround(() -> {
              MIGRATION.forEach(CLUSTER::query);
              throw new BulkException("injected");
            }))
        .hasMessageContaining("injected");
    assertThat(indexes()).containsOnly("mails", "sums");
    assertRulesHold();
  }

  @Test
  void andIsLeftInPlaceByOneThatSucceeds() throws IOException {
    importAround(() -> MIGRATION.forEach(CLUSTER::query));
    assertThat(indexes()).containsOnly("mails", "sums", "unused");
    assertRulesHold();
    assertImportedMailIsTaken();
  }

  @Test
  void nothingShowsBeforeTheRowsSoAKillLeavesNothing() throws IOException {
    List<String> meanwhile = new ArrayList<>();
    importAround(() -> meanwhile.addAll(indexes()));
    assertThat(meanwhile).isEmpty();
    assertThat(indexes()).containsOnly("mails", "sums", "unused");
    assertImportedMailIsTaken();
  }

  private static void assertImportedMailIsTaken() {
    assertThatThrownBy(() -> CLUSTER.query("CREATE (:Client {mail: 1})"))
        .hasMessageContaining("mail");
  }

  private static void assertRulesHold() {
    assertThatThrownBy(() -> CLUSTER.query("CREATE (:Client {mail: 2}), (:Client {mail: 2})"))
        .hasMessageContaining("mail");
    assertThatThrownBy(() -> CLUSTER.query("CREATE ()-[:PAID {at: 'no time'}]->()"))
        .hasMessageContaining("can never expire");
  }

  private static List<String> indexes() {
    return CLUSTER.query("SHOW INDEXES YIELD name").stream()
        .map(row -> row.get(0).asString())
        .toList();
  }

  /** Has a rival run while the import first reads its files. */
  private static void importAround(Runnable rival) throws IOException {
    AtomicBoolean due = new AtomicBoolean(true);
    Progress progress =
        new Progress() {
          @Override
          public void update(String step, double fractionDone) {
            if (step.equals("Reading vertices") && due.getAndSet(false)) {
              rival.run();
            }
          }

          @Override
          public void note(String line) {}
        };
    ExportManifest manifest = ExportManifest.read(folder.resolve("export"), false);
    ImportRequest request =
        new ImportRequest(
            manifest.vertices(),
            manifest.edges(),
            ReadOptions.EXPORT,
            new ColumnOptions(Map.of(), Map.of(), null),
            false,
            Share.WHOLE,
            folder,
            2,
            64 << 20);
    List<URI> endpoints =
        CLUSTER.addressesOf("blob").stream().map(blob -> URI.create("http://" + blob)).toList();
    try (BlobStore blobs = S3BlobStore.open(S3Settings.local(endpoints));
        ClusterSession session = new ClusterSession(CLUSTER.addressesOf("directory"))) {
      new ExportImporter(manifest, true).run(request, session, blobs, progress);
    }
    assertThat(due).isFalse();
  }
}
