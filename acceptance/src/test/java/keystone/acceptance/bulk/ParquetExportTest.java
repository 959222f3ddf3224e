package keystone.acceptance.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads a Parquet export with another library than the one that wrote it. */
final class ParquetExportTest {
  @AutoClose private final TestCluster cluster = TestCluster.start(8);

  @Test
  void eachLabelAndTypeIsATable(@TempDir Path folder) throws IOException {
    cluster.query("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
    cluster.query(
        """
        CREATE (a:Account:Mule {id: 1, score: 5, tags: [], _id: 'own', opened: date('0001-01-01')}),
               (b:Account {id: 2, score: 'high', tags: [3, 4]}), (c:`../odd` {name: 'Zoë', Name: 'Z'}),
               (a)-[:PAID {at: datetime('1969-07-20T21:17:40.5+01:00'), took: duration('PT2S')}]->(b), (b)-[:PAID]->(c)
        """);
    assertThat(cluster.run("export", "--format", "parquet", "--to", folder).succeeded().err())
        .contains("time zones and nanoseconds of at");
    assertThat(folder.resolve("_SUCCESS")).exists();
    List<String> ids =
        cluster.query("MATCH (n) RETURN elementId(n) ORDER BY n.id").stream()
            .map(row -> row.get(0).asString())
            .toList();
    List<Path> labels = list(folder.resolve("nodes"));
    assertThat(labels).hasSize(2).startsWith(folder.resolve("nodes/Account"));
    assertThat(rows(labels.getFirst()))
        .containsExactlyInAnyOrder(
            Map.of(
                "_id",
                ids.get(0),
                "_labels",
                List.of("Account", "Mule"),
                "id",
                1L,
                "score_integer",
                5L,
                "tags",
                List.of(),
                "_id_",
                "own",
                "opened",
                LocalDate.of(1, 1, 1)),
            Map.of(
                "_id",
                ids.get(1),
                "_labels",
                List.of("Account"),
                "id",
                2L,
                "score_string",
                "high",
                "tags",
                List.of(3L, 4L)));
    assertThat(rows(labels.getLast()).getFirst().values())
        .containsOnly(ids.get(2), List.of("../odd"), "Zoë", "Z");
    assertThat(rows(folder.resolve("edges/PAID")))
        .containsExactlyInAnyOrder(
            Map.of(
                "_start_id",
                ids.get(0),
                "_end_id",
                ids.get(1),
                "_start_key",
                1L,
                "_end_key",
                2L,
                "at",
                Instant.parse("1969-07-20T20:17:40.5Z"),
                "took",
                "PT2S"),
            Map.of("_start_id", ids.get(1), "_end_id", ids.get(2), "_start_key", 2L));
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  /** A table's rows, without their nulls. */
  private static List<Map<String, Object>> rows(Path table) throws IOException {
    List<Map<String, Object>> rows = new ArrayList<>();
    for (Path part : list(table)) {
      try (ParquetFileReader file = ParquetFileReader.open(InputFile.of(part));
          RowReader reader = file.rowReader()) {
        while (reader.hasNext()) {
          reader.next();
          Map<String, Object> row = new HashMap<>();
          for (int i = 0; i < reader.getFieldCount(); i++) {
            Object value = reader.getValue(i);
            if (value != null) {
              row.put(
                  reader.getFieldName(i),
                  value instanceof PqList items
                      ? IntStream.range(0, items.size()).mapToObj(items::get).toList()
                      : value);
            }
          }
          rows.add(row);
        }
      }
    }
    return rows;
  }
}
