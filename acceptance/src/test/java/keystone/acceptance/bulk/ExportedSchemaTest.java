package keystone.acceptance.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An export carries the schema and every name to another cluster, and says what it does not. */
@Timeout(600)
final class ExportedSchemaTest {
  @AutoClose private static final TestCluster SOURCE = TestCluster.start(4);
  @AutoClose private static final TestCluster COPY = TestCluster.start(8);

  @Test
  void theSchemaAndOddNamesArrive(@TempDir Path folder) throws IOException {
    makeNamesOfEarlierReleases(folder.resolve("earlier"));
    makeOddNames();
    makeSchema();
    Path export = folder.resolve("export");
    assertThat(SOURCE.run("export", "--to", export).succeeded().err())
        .contains("Not exported: the cutoff of ORDERED (7)");

    aFailedImportLeavesNoSchema(export);
    String said = COPY.run("import", "--from", export).succeeded().err();

    assertThat(contents(COPY)).isEqualTo(contents(SOURCE));
    assertThat(schema(COPY)).isEqualTo(schema(SOURCE));
    assertThat(said).contains("The retention of PAID is stopped", "the cutoff of ORDERED (7)");
    assertThatThrownBy(() -> COPY.query("CREATE (:Note {serial: 1})"))
        .hasMessageContaining("serial");
    assertThat(rows(COPY, "CALL keystone.checkConstraint('pairs')"))
        .containsExactly("[2, 2, 0, 0]");
    theRetentionStartsAsItSays(said);
    aClustersOwnSchemaStays(folder);
  }

  private static void makeSchema() {
    Stream.of(
            "CREATE CONSTRAINT people FOR (p:Person) REQUIRE p.id IS KEY",
            "CREATE CONSTRAINT `no, one` FOR (p:Nobody) REQUIRE p.id IS UNIQUE",
            "CREATE CONSTRAINT pairs FOR (p:Person) REQUIRE (p.id, p.bank) IS UNIQUE",
            """
            CREATE (a:Person:Client {id: 1, bank: 'x', tier: 1}), (b:Person {id: 2, bank: 'x'}),
              (:Note {serial: 1}), (a)-[:PAID {at: timestamp(), sum: 1}]->(b),
              (a)-[:ORDERED {batch: 3}]->(b), (a)-[:ORDERED {batch: 9}]->(b)
            """,
            "CREATE CONSTRAINT serials FOR (n:Note) REQUIRE n.serial IS UNIQUE",
            "CREATE CONSTRAINT tiers FOR (c:Client) REQUIRE c.tier IS UNIQUE",
            "CREATE INDEX clients FOR (c:Client) ON (c.tier, c.bank)",
            "CREATE INDEX FOR (n:`a;b`) ON (n.` x`)",
            "CREATE INDEX sums FOR ()-[p:PAID]-() ON (p.sum)",
            "CALL keystone.setTimeProperty('PAID', 'at', 1000)",
            "CALL keystone.setRetention('PAID', 'at', duration('P30D'), 'milliseconds')",
            "CALL keystone.expireBefore('ORDERED', 'batch', 7)")
        .forEach(SOURCE::query);
  }

  private static void makeOddNames() {
    List<String> pieces =
        List.of(
            " ", "\n", "\r", "\t", "\uFEFF", "\u2003", "\u00A0", "`", "%", "+", "\"", ",", ";", ":",
            "(", ")", "{", "}", "[]", "ID", "long", "a", "1", "\\", "sep=");
    Random random = new Random(1);
    Map<String, Object> properties = new HashMap<>();
    for (int i = 0; i < 600; i++) {
      String name =
          random
              .ints(1 + i % 5, 0, pieces.size())
              .mapToObj(pieces::get)
              .collect(Collectors.joining());
      properties.put(name, i);
      if (i % 40 == 3) {
        SOURCE.query(
            "CREATE CONSTRAINT FOR (n:`K%1$s`) REQUIRE n.`%1$s` IS UNIQUE"
                .formatted(name.replace("`", "``")));
        SOURCE.query(
            "CREATE (:`K%1$s`:`%1$s` {`%1$s`: 1})-[:`%1$s`]->(:`%1$sL`:`a;b`)"
                .formatted(name.replace("`", "``")));
      }
    }
    SOURCE.query("CREATE (n:Odd)-[r:ODD]->(n) SET n = $all, r = $all", Map.of("all", properties));
  }

  /** No statement makes an empty or a long name now, so they come as an export has them. */
  private static void makeNamesOfEarlierReleases(Path folder) throws IOException {
    String longName = "n".repeat(300);
    String rows = ":ID,``:long,%s:long\n1,2,3\n".formatted(longName);
    Files.writeString(Files.createDirectory(folder).resolve("nodes-Old-0.csv"), rows);
    String manifest =
        "keystone-export,3,,,\nnodes,%s,nodes-Old-0.csv,%d,%d\nexceeds-name-limits\n"
            .formatted(longName, rows.length(), checksum(rows));
    Files.writeString(
        folder.resolve("manifest.csv"),
        manifest + "end,,,," + checksum(manifest.replaceAll("[,\n]", "\0")));
    SOURCE.run("import", "--from", folder).succeeded();
    assertThat(SOURCE.query("MATCH (n) RETURN properties(n)").getFirst().get(0).asMap())
        .isEqualTo(Map.of("", 2L, longName, 3L));
  }

  private static void aFailedImportLeavesNoSchema(Path export) {
    COPY.query("CREATE (:Note {serial: 1})");
    Keystone.Outcome refused = COPY.run("import", "--from", export);
    assertThat(refused.err()).contains("Repeats: 1", "Nothing was loaded");
    assertThat(schema(COPY)).isEmpty();
    COPY.query("MATCH (n) DELETE n");
  }

  private static void theRetentionStartsAsItSays(String said) {
    String cutoffs = "CALL keystone.retentions() YIELD integersBefore RETURN count(integersBefore)";
    assertThat(rows(COPY, cutoffs)).containsExactly("[0]");
    COPY.query(said.replaceAll("(?s).*To start it: ([^\n]*).*", "$1"));
    assertThat(rows(COPY, cutoffs)).containsExactly("[1]");
  }

  private static void aClustersOwnSchemaStays(Path folder) {
    Path export = folder.resolve("again");
    SOURCE.query("MATCH (n) DETACH DELETE n");
    SOURCE.query("CREATE INDEX taken FOR (n:Note) ON (n.old)");
    SOURCE.query("CREATE (:Note {old: 1})");
    SOURCE.query(
        "CALL keystone.setUser('ann', {password: 'long enough', team: 'risk', role: 'admin'})");
    SOURCE.run("export", "--to", export).succeeded();
    COPY.query("CREATE INDEX taken FOR (n:Other) ON (n.other)");

    assertThat(COPY.run("import", "--from", export, "--rename", "old=new").succeeded().err())
        .contains(
            "taken is named taken_2",
            "PAID keeps the retention that it has",
            "users (1) and teams (1)");
    assertThat(rows(COPY, "SHOW INDEXES YIELD name, properties WHERE name STARTS WITH 'taken'"))
        .containsExactly("[taken, [other]]", "[taken_2, [new]]");
  }

  private static List<String> schema(TestCluster cluster) {
    return Stream.of(
            "SHOW CONSTRAINTS YIELD name, type, labelsOrTypes, properties, isKey",
            "SHOW INDEXES YIELD name, entityType, labelsOrTypes, properties",
            "CALL keystone.timeProperties()",
            "CALL keystone.retentions() YIELD relationshipType, retention, unit WHERE retention IS NOT NULL RETURN *")
        .flatMap(query -> rows(cluster, query).stream())
        .toList();
  }

  private static List<String> contents(TestCluster cluster) {
    return rows(
        cluster,
        """
        MATCH (n) RETURN labels(n) AS names, properties(n) AS properties
        UNION ALL MATCH (a)-[r]->(b) RETURN labels(a) + type(r) + labels(b) AS names, properties(r) AS properties
        """);
  }

  private static List<String> rows(TestCluster cluster, String query) {
    return cluster.query(query).stream()
        .map(row ->
            row.values().stream()
                .map(value ->
                    value.asObject() instanceof Map
                        ? new TreeMap<>(value.asMap())
                        : value.asObject())
                .toList()
                .toString())
        .sorted()
        .toList();
  }

  private static long checksum(String text) {
    CRC32C crc = new CRC32C();
    crc.update(text.getBytes(UTF_8));
    return crc.getValue();
  }
}
