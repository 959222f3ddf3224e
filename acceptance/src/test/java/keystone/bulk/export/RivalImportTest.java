package keystone.bulk.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.stream.Stream;
import keystone.acceptance.TestCluster;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A failed import takes back only the schema that nobody has come to rely on. */
@Timeout(300)
final class RivalImportTest {
  @AutoClose private final TestCluster cluster = TestCluster.start(2);

  @Test
  void rulesThatHaveGainedRowsAndAClientsRetentionStay(@TempDir Path folder) {
    Stream.of(
            "CREATE CONSTRAINT mails FOR (n:Client) REQUIRE n.mail IS UNIQUE OPTIONS {key: false}",
            "CREATE INDEX sums FOR ()-[p:PAID]-() ON (p.sum)",
            "CREATE INDEX unused FOR (n:Other) ON (n.name)",
            "CALL keystone.setRetention('PAID', 'at', duration('P1D'))")
        .forEach(cluster::query);
    Path export = folder.resolve("export");
    cluster.run("export", "--to", export).succeeded();
    Stream.of(
            "DROP CONSTRAINT mails",
            "DROP INDEX sums",
            "DROP INDEX unused",
            "CALL keystone.setRetention('PAID', 'at', null)")
        .forEach(cluster::query);

    try (ClusterSession session = new ClusterSession(cluster.addressesOf("directory"))) {
      SchemaImport schema =
          new SchemaImport(session, new ClusterImportTarget(session), name -> name);
      schema.apply(ExportManifest.read(export, false).schema());
      cluster.query("CREATE (p:Person {mail: 1})-[:PAID {at: datetime()}]->(p) SET p:Client");
      cluster.query("CALL keystone.setRetention('PAID', 'at', duration('P30D'))");
      schema.undo();
    }

    assertThat(cluster.query("SHOW INDEXES YIELD name"))
        .map(row -> row.get(0).asString())
        .containsOnly("mails", "sums");
    assertThatThrownBy(() -> cluster.query("CREATE ()-[:PAID {at: 'no time'}]->()"))
        .hasMessageContaining("can never expire");
  }
}
