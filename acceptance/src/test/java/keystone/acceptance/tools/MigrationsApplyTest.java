package keystone.acceptance.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import ac.simons.neo4j.migrations.core.Migrations;
import ac.simons.neo4j.migrations.core.MigrationsConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The apply operation of neo4j-migrations drops every constraint, and creates its catalog's. */
@Tag("known-issue")
final class MigrationsApplyTest {
  @AutoClose private final TestCluster cluster = TestCluster.start(2);

  @Test
  void aCatalogIsApplied(@TempDir Path scripts) throws IOException {
    cluster.query("CREATE CONSTRAINT account_id FOR (a:Account) REQUIRE a.id IS UNIQUE");
    cluster.query("CREATE (:Account {id: 1})");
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
    Migrations migrations =
        new Migrations(
            MigrationsConfig.builder().withLocationsToScan(scripts.toUri().toString()).build(),
            cluster.driver());

    Throwable failure = catchThrowable(migrations::apply);

    if (failure != null) {
      assertThat(failure).hasStackTraceContaining("is the key of a label that still has vertices");
    }
    assertThat(cluster.query("MATCH (a:Account {id: 1}) RETURN a")).hasSize(1);
    assumeTrue(failure == null, "Known issue: <apply/> cannot drop a key that has vertices");
  }
}
