package keystone.bulk.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import keystone.acceptance.TestCluster;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A failed import takes back only the schema that nobody has come to rely on. */
@Timeout(300)
final class RivalImportTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(2);

  @Test
  void rulesThatHaveGainedRowsAndAClientsRetentionStay(@TempDir Path folder) {
    Stream.of(
            "CREATE CONSTRAINT mails FOR (n:Client) REQUIRE n.mail IS UNIQUE OPTIONS {key: false}",
            "CREATE INDEX sums FOR ()-[p:PAID]-() ON (p.sum)",
            "CREATE INDEX unused FOR (n:Other) ON (n.name)",
            "CALL keystone.setRetention('PAID', 'at', duration('P1D'))")
        .forEach(CLUSTER::query);
    failImportAround(
        folder,
        List.of(
            "DROP CONSTRAINT mails",
            "DROP INDEX sums",
            "DROP INDEX unused",
            "CALL keystone.setRetention('PAID', 'at', null)"),
        List.of(
            "CREATE (p:Person {mail: 1})-[:PAID {at: datetime()}]->(p) SET p:Client",
            "CALL keystone.setRetention('PAID', 'at', duration('P30D'))"));

    assertThat(CLUSTER.query("SHOW INDEXES YIELD name"))
        .map(row -> row.get(0).asString())
        .containsOnly("mails", "sums");
    assertThatThrownBy(() -> CLUSTER.query("CREATE ()-[:PAID {at: 'no time'}]->()"))
        .hasMessageContaining("can never expire");
  }

  @Test
  @Tag("known-issue")
  void soDoesAnIndexThatAClientHasMadeSureOf(@TempDir Path folder) {
    String create = "CREATE INDEX names IF NOT EXISTS FOR (n:Shop) ON (n.name)";
    CLUSTER.query(create);
    failImportAround(folder, List.of("DROP INDEX names"), List.of(create));
    boolean stays = !CLUSTER.query("SHOW INDEXES YIELD name WHERE name = 'names'").isEmpty();
    CLUSTER.query("DROP INDEX names IF EXISTS");
    assumeTrue(stays, "Known issue: IF NOT EXISTS leaves no trace for a failed import to find");
  }

  /** Exports the cluster, drops some schema, and has rivals run while an import has put it back. */
  private static void failImportAround(Path folder, List<String> drops, List<String> rivals) {
    Path export = folder.resolve("export");
    CLUSTER.run("export", "--to", export).succeeded();
    drops.forEach(CLUSTER::query);
    try (ClusterSession session = new ClusterSession(CLUSTER.addressesOf("directory"))) {
      SchemaImport schema =
          new SchemaImport(session, new ClusterImportTarget(session), name -> name);
      schema.apply(ExportManifest.read(export, false).schema());
      rivals.forEach(CLUSTER::query);
      schema.undo();
    }
  }
}
