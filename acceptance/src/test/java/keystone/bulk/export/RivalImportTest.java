package keystone.bulk.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keystone.acceptance.TestCluster;
import keystone.blob.BlobStore;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import keystone.bulk.BulkException;
import keystone.bulk.ImportRequest;
import keystone.bulk.ImportSchema;
import keystone.bulk.ImportTarget;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.crew.Share;
import keystone.bulk.load.Importer;
import keystone.bulk.mapping.ColumnOptions;
import keystone.bulk.table.ReadOptions;
import keystone.model.catalog.Catalog;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
            "DROP CONSTRAINT mails_2 IF EXISTS",
            "DROP INDEX mails IF EXISTS",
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

  @ParameterizedTest
  @ValueSource(strings = {"Reading vertices", "Attaching"})
  void aConstraintWhoseNameAClientTakesGetsANumber(String step) throws IOException {
    importAround(step, () -> CLUSTER.query("CREATE INDEX mails FOR (n:Other) ON (n.mail)"));
    assertThat(indexes()).containsOnly("mails", "mails_2", "sums", "unused");
    assertImportedMailIsTaken();
  }

  @Test
  void evenJustBeforeItIsPublished() throws IOException {
    ExportManifest manifest = manifest();
    Progress silent = onEachStep(_ -> {});
    try (BlobStore blobs = openBucket();
        ClusterSession session = new ClusterSession(CLUSTER.addressesOf("directory"))) {
      ImportTarget target = new ExportImportTarget(session, manifest);
      ImportSchema real =
          new SchemaImport(
              session, new SchemaPlanner(manifest.schema(), name -> name), target, silent);
      InvocationHandler withRival =
          (_, method, arguments) -> {
            if (method.getName().equals("publish")) {
              CLUSTER.query("CREATE INDEX mails IF NOT EXISTS FOR (n:Other) ON (n.mail)");
            }
            return method.invoke(real, arguments);
          };
      Object schema =
          Proxy.newProxyInstance(
              ImportSchema.class.getClassLoader(), new Class<?>[] {ImportSchema.class}, withRival);
      Importer.run(requestFor(manifest), target, (ImportSchema) schema, blobs, silent);
    }

    assertThat(indexes()).containsOnly("mails", "mails_2", "sums", "unused");
    assertImportedMailIsTaken();
  }

  @Test
  void soDoesAKey() {
    try (ClusterSession session = new ClusterSession(CLUSTER.addressesOf("directory"))) {
      ImportTarget target =
          new ClusterImportTarget(session) {
            @Override
            protected Catalog.Key usualKey(int label, int property, Catalog seen) {
              CLUSTER.query("CREATE INDEX mails IF NOT EXISTS FOR (n:Other) ON (n.mail)");
              return new Catalog.Key("mails", label, property);
            }
          };
      Catalog catalog = target.defineNames(List.of("Keyed"), List.of(), List.of("mail"));
      int label = catalog.labels().token("Keyed");
      target.fence(new int[] {label}, new int[0]);
      target.declareKey(label, catalog.properties().token("mail"));
      target.unfence();
    }

    assertThat(indexes()).containsOnly("mails", "mails_2");
  }

  @Test
  void aClientsOtherRetentionOutlastsAFailedImport() {
    assertThatThrownBy(() ->
            importAround(() -> {
              retainForLonger();
              throw new BulkException("injected");
            }))
        .hasMessageContaining("injected");

    assertRetainedForLonger();
  }

  @Test
  void andOneThatSucceeds() throws IOException {
    importAround(RivalImportTest::retainForLonger);

    assertRetainedForLonger();
    assertImportedMailIsTaken();
  }

  private static void retainForLonger() {
    CLUSTER.query("CALL keystone.setRetention('PAID', 'at', duration('P30D'))");
  }

  private static void assertRetainedForLonger() {
    assertThat(CLUSTER.query("CALL keystone.retentions() YIELD retention RETURN retention.days"))
        .map(row -> row.get(0).asLong())
        .containsExactly(30L);
    assertThatThrownBy(() -> CLUSTER.query("CREATE ()-[:PAID {at: 'no time'}]->()"))
        .hasMessageContaining("can never expire");
  }

  private static Progress onEachStep(Consumer<String> action) {
    return new Progress() {
      @Override
      public void update(String step, double fractionDone) {
        action.accept(step);
      }

      @Override
      public void note(String line) {}
    };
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

  private static void importAround(Runnable rival) throws IOException {
    importAround("Reading vertices", rival);
  }

  /** Has a rival run when the import first comes to a step. */
  private static void importAround(String rivalsStep, Runnable rival) throws IOException {
    AtomicBoolean due = new AtomicBoolean(true);
    Progress progress =
        onEachStep(step -> {
          if (step.equals(rivalsStep) && due.getAndSet(false)) {
            rival.run();
          }
        });
    ExportManifest manifest = manifest();
    try (BlobStore blobs = openBucket();
        ClusterSession session = new ClusterSession(CLUSTER.addressesOf("directory"))) {
      new ExportImporter(manifest, true).run(requestFor(manifest), session, blobs, progress);
    }
    assertThat(due).isFalse();
  }

  private static ExportManifest manifest() throws IOException {
    return ExportManifest.read(folder.resolve("export"), false);
  }

  private static ImportRequest requestFor(ExportManifest manifest) {
    return new ImportRequest(
        manifest.vertices(),
        manifest.edges(),
        ReadOptions.EXPORT,
        new ColumnOptions(Map.of(), Map.of(), null),
        false,
        Share.WHOLE,
        folder,
        2,
        64 << 20);
  }

  private static BlobStore openBucket() {
    List<URI> endpoints =
        CLUSTER.addressesOf("blob").stream().map(blob -> URI.create("http://" + blob)).toList();
    return S3BlobStore.open(S3Settings.local(endpoints));
  }
}
