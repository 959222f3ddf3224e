package keystone.acceptance.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.acceptance.TestCluster;
import keystone.blob.BlobStore;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import keystone.bulk.ImportRequest;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.crew.Share;
import keystone.bulk.load.Importer;
import keystone.bulk.mapping.ColumnOptions;
import keystone.bulk.mapping.EdgeFiles;
import keystone.bulk.mapping.VertexFiles;
import keystone.bulk.table.ReadOptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs each generated story of imports and writes twice: on a label whose key is released at a
 * random step, and on one that never has a key. Both must give the story's graph, also after an
 * export. {@code -Dimport.stories=N} runs more.
 */
@Timeout(900)
final class ImportStoriesTest {
  private static final int STORIES = Integer.getInteger("import.stories", 2);
  private static final int STEPS = 7;

  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(1);

  @AutoClose
  private final ClusterSession session = new ClusterSession(CLUSTER.addressesOf("directory"));

  @AutoClose
  private final BlobStore blobs =
      S3BlobStore.open(
          S3Settings.local(
              CLUSTER.addressesOf("blob").stream().map(at -> URI.create("http://" + at)).toList()));

  @TempDir private Path folder;

  @Test
  void aReleasedKeyAndNoKeyGiveTheSameGraph() throws IOException {
    List<Story> stories = new ArrayList<>();
    for (int seed = 0; seed < STORIES; seed++) {
      for (boolean keyed : List.of(true, false)) {
        stories.add(new Story(seed, keyed));
        stories.getLast().run();
      }
    }
    CLUSTER.run("export", "--to", folder.resolve("export")).succeeded();
    CLUSTER.query("MATCH (n) DETACH DELETE n");
    CLUSTER.run("import", "--from", folder.resolve("export")).succeeded();
    stories.forEach(Story::check);
  }

  /** A vertex's id and its code are unique, and each is some other vertex's too. */
  private final class Story {
    private final Random random;
    private final String label;
    private final boolean keyed;
    private final boolean codeIsUnique;
    private final List<Integer> names = new ArrayList<>();
    private final List<Integer> ids = new ArrayList<>();
    private final List<String> edges = new ArrayList<>();
    private boolean hadBareIds;

    Story(int seed, boolean keyed) {
      this.random = new Random(31L * seed + 7);
      this.label = (keyed ? "Keyed" : "Keyless") + seed;
      this.keyed = keyed;
      this.codeIsUnique = seed % 2 == 0;
    }

    void run() throws IOException {
      constrain("id", keyed);
      if (codeIsUnique) {
        constrain("code", false);
      }
      importVertices(0);
      int release = random.nextInt(STEPS - 3);
      int firstForm = random.nextInt(4);
      for (int step = 0; step < STEPS; step++) {
        if (step == release) {
          assertThat(hasKey()).isEqualTo(keyed);
          swapIds();
          assertThat(hasKey()).isFalse();
        }
        switch (random.nextInt(6)) {
          case 0 -> importEdges();
          case 1 -> importRepeat();
          default -> importVertices((firstForm + step) % 4);
        }
      }
      check();
    }

    void check() {
      assertThat(texts("MATCH (n:%s) RETURN n.name + ' ' + (n.id + 0) + ' ' + (n.code + 0)"))
          .as(label)
          .containsExactlyInAnyOrderElementsOf(
              names.stream().map(n -> "n%d %d %d".formatted(n, ids.get(n), codeOf(n))).toList());
      assertThat(texts("MATCH (a:%s)-[:T]->(b) RETURN a.name + ' ' + b.name"))
          .as(label)
          .containsExactlyInAnyOrderElementsOf(edges);
    }

    private void constrain(String property, boolean asKey) {
      CLUSTER.query(
          "CREATE CONSTRAINT FOR (n:%s) REQUIRE n.%s IS UNIQUE %s"
              .formatted(label, property, asKey ? "" : "OPTIONS {key: false}"));
    }

    private boolean hasKey() {
      return texts(
              "SHOW CONSTRAINTS YIELD labelsOrTypes, isKey WHERE isKey AND '%s' IN labelsOrTypes RETURN 'key'")
          .contains("key");
    }

    /** Afterwards the ids of the first two vertices each hold the other's value. */
    private void swapIds() {
      for (int[] move : new int[][] {{0, -1}, {1, 0}, {-1, 1}}) {
        CLUSTER.query("MATCH (n:%s {id: %d}) SET n.id = %d".formatted(label, move[0], move[1]));
      }
      ids.set(0, 1);
      ids.set(1, 0);
    }

    private void importVertices(int form) throws IOException {
      int first = names.size();
      IntStream.range(first, first + 4).forEach(names::add);
      IntStream.range(first, first + 4).forEach(ids::add);
      String rows =
          IntStream.range(first, names.size())
              .mapToObj(n ->
                  (form == 3 ? -n + "," : "")
                      + "%d,%d,n%d".formatted(n, codeOf(n), n)
                      + (form < 2 ? "\n" : "," + label + "\n"))
              .collect(Collectors.joining());
      String end = label + (hadBareIds ? "@id" : "");
      String byId = ":START_ID(%1$s),:END_ID(%1$s)".formatted(end);
      hadBareIds |= form == 3;
      switch (form) {
        case 0 ->
            load(
                label + "=" + file("id,code,name\n" + rows),
                "T:%1$s:%1$s=".formatted(end) + edgeFile("from,to", 0, ids::get));
        case 1 ->
            load(
                label + "=" + file("id:ID(" + label + "),code:long,name\n" + rows),
                "T=" + edgeFile(byId, 0, ids::get));
        case 2 ->
            load(
                file("id:ID(" + label + "),code:long,name,:LABEL\n" + rows),
                "T=" + edgeFile(byId, 0, ids::get));
        default ->
            load(
                file(":ID,id:long,code:long,name,:LABEL\n" + rows),
                "T=" + edgeFile(":START_ID,:END_ID", first, n -> -n));
      }
    }

    private void importEdges() throws IOException {
      boolean byCode = codeIsUnique && random.nextBoolean();
      String end = label + (byCode ? "@code" : codeIsUnique || hadBareIds ? "@id" : "");
      load(
          "",
          "T:%1$s:%1$s=".formatted(end) + edgeFile("from,to", 0, byCode ? this::codeOf : ids::get));
    }

    private void importRepeat() throws IOException {
      String row = "%d,-1,again,%s\n".formatted(random.nextInt(names.size()), label);
      String repeat = file("id:ID(" + label + "),code:long,name,:LABEL\n" + row);
      assertThatThrownBy(() -> load(repeat, "")).hasMessageContaining("is already in the cluster");
    }

    private int codeOf(int name) {
      return name ^ 3;
    }

    private String edgeFile(String header, int firstName, IntFunction<Integer> cellOf)
        throws IOException {
      StringBuilder text = new StringBuilder(header + "\n");
      for (int edge = 0; edge < 6; edge++) {
        int from = random.nextInt(firstName, names.size());
        int to = random.nextInt(firstName, names.size());
        edges.add("n" + from + " n" + to);
        text.append(cellOf.apply(from)).append(',').append(cellOf.apply(to)).append('\n');
      }
      return file(text.toString());
    }

    private List<String> texts(String statement) {
      return CLUSTER.query(statement.formatted(label)).stream()
          .map(row -> row.get(0).asString())
          .toList();
    }
  }

  private String file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "rows", ".csv"), text).toString();
  }

  private void load(String nodes, String edges) throws IOException {
    ImportRequest request =
        new ImportRequest(
            nodes.isEmpty() ? List.of() : List.of(VertexFiles.parse(nodes)),
            edges.isEmpty() ? List.of() : List.of(EdgeFiles.parse(edges)),
            ReadOptions.DEFAULT,
            ColumnOptions.NONE,
            false,
            Share.WHOLE,
            folder,
            2,
            64 << 20);
    Importer.run(request, new ClusterImportTarget(session), blobs, Progress.SILENT);
  }
}
