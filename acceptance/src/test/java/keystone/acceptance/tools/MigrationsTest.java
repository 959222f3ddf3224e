package keystone.acceptance.tools;

import static org.assertj.core.api.Assertions.assertThat;

import ac.simons.neo4j.migrations.core.MigrationState;
import ac.simons.neo4j.migrations.core.Migrations;
import ac.simons.neo4j.migrations.core.MigrationsConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** neo4j-migrations applies each script once, and keeps its record of them. */
class MigrationsTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(4);

  @Test
  void appliesEachMigrationOnce(@TempDir Path scripts) throws IOException {
    Files.writeString(
        scripts.resolve("V1__keys.cypher"),
        """
        CREATE CONSTRAINT account_id IF NOT EXISTS FOR (a:Account) REQUIRE a.id IS UNIQUE;
        CREATE INDEX risk IF NOT EXISTS FOR (a:Account) ON (a.risk);
        """);
    Files.writeString(
        scripts.resolve("V2__accounts.cypher"), "UNWIND [1, 2] AS i CREATE (:Account {id: i});\n");
    migrations(scripts).apply();
    Files.writeString(
        scripts.resolve("V3__risk.cypher"),
        "MATCH (a:Account) CALL { WITH a SET a.risk = a.id } IN TRANSACTIONS;\n");

    Migrations again = migrations(scripts);
    assertThat(again.apply().orElseThrow().getValue()).isEqualTo("3");

    assertThat(again.validate().isValid()).isTrue();
    assertThat(again.info().getElements())
        .hasSize(3)
        .allMatch(step -> step.getState() == MigrationState.APPLIED);
    assertThat(CLUSTER.query("MATCH (a:Account) RETURN sum(a.risk)").getFirst().get(0).asInt())
        .isEqualTo(3);
  }

  private static Migrations migrations(Path scripts) {
    return new Migrations(
        MigrationsConfig.builder().withLocationsToScan(scripts.toUri().toString()).build(),
        CLUSTER.driver());
  }
}
