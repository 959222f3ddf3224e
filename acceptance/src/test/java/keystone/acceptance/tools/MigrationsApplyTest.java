package keystone.acceptance.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ac.simons.neo4j.migrations.core.Migrations;
import ac.simons.neo4j.migrations.core.MigrationsConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The apply operation of neo4j-migrations drops every constraint, and creates its catalog's. */
final class MigrationsApplyTest {
  @AutoClose private final TestCluster cluster = TestCluster.start(2);

  @TempDir private Path scripts;

  @BeforeEach
  void declare() {
    cluster.query("CREATE CONSTRAINT unwanted FOR (o:Other) REQUIRE o.id IS UNIQUE");
    cluster.query("CREATE CONSTRAINT account_id FOR (a:Account) REQUIRE a.id IS UNIQUE");
  }

  @Test
  void aCatalogIsAppliedWhileItsKeysHaveNoVertices() throws IOException {
    migrations().apply();
    assertThat(cluster.query("SHOW INDEXES YIELD name WHERE NOT name CONTAINS '__Neo4j'"))
        .extracting(row -> row.get("name").asString())
        .containsExactly("account_id");
    assertThatThrownBy(() -> cluster.query("DROP INDEX account_id"))
        .hasMessageContaining("Use DROP CONSTRAINT");
  }

  @Test
  void andWhenTheyHave() throws IOException {
    cluster.query("CREATE (:Account {id: 1})");

    migrations().apply();

    assertThat(cluster.query("SHOW CONSTRAINTS YIELD name WHERE NOT name CONTAINS '__Neo4j'"))
        .extracting(row -> row.get("name").asString())
        .containsExactly("account_id");
    assertThat(cluster.query("MATCH (a:Account {id: 1}) RETURN a")).hasSize(1);
    assertThatThrownBy(() -> cluster.query("CREATE (:Account {id: 1})"))
        .hasMessageContaining("already exists");
  }

  private Migrations migrations() throws IOException {
    Files.writeString(
        scripts.resolve("V1__catalog.xml"),
        """
        <?xml version="1.0" encoding="UTF-8"?>
        <migration xmlns="https://michael-simons.github.io/neo4j-migrations">
          <catalog>
            <constraints>
              <constraint name="account_id" type="unique">
                <label>Account</label>
                <properties><property>id</property></properties>
              </constraint>
            </constraints>
          </catalog>
          <apply/>
        </migration>
        """);
    return new Migrations(
        MigrationsConfig.builder().withLocationsToScan(scripts.toUri().toString()).build(),
        cluster.driver());
  }
}
