package keystone.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Seeded damage to good files: each either loads as a sound graph, or is refused in words. */
class ImportFuzzTest extends ImportFixture {
  // A higher -Dfuzz.rounds finds rarer bugs, by how much was not measured. It is low to keep the
  // suite short; raise it after a change to the readers of files. See journal/import.md.
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 600);
  private static final String PLAIN = "id,name,risk\n1,\"a,\"\"b\"\"\n\",0.5\n2,Zoë,1e3\n3,,\n";
  private static final String ANNOTATED =
      """
      id:ID(A){id-type:long},:LABEL,at:datetime,l:double[],d:duration,e:encoded
      1,A,2020-01-02T03:04:05Z[UTC],1.5;2,P1DT2S,1:BwEDAg==
      2,B,,,,
      """;
  private static final String EDGES = ":START_ID(A),:END_ID(A),:TYPE,n:int\n1,2,T,5\n2,2,U,\n";
  private static final List<String> PIECES =
      List.of(
          "\"",
          ",",
          ";",
          "\n",
          "\r",
          "\0",
          ":",
          ":ID",
          ":LABEL",
          ":TYPE",
          ":IGNORE",
          "[]",
          "(",
          ")",
          "{",
          "}",
          "{label:X}",
          "-",
          "e999",
          "9".repeat(25),
          "\uFEFF",
          " ",
          ":START_ID",
          ":date");

  @Test
  void damagedCsv() throws IOException {
    for (int seed = 0; seed < ROUNDS; seed++) {
      Random random = new Random(seed);
      boolean plain = random.nextBoolean();
      byte[] vertices = (plain ? PLAIN : ANNOTATED).getBytes(UTF_8);
      byte[] edges = EDGES.getBytes(UTF_8);
      boolean damageEdges = random.nextInt(3) == 0;
      skipDangling = random.nextBoolean();
      nodes((plain ? "A=" : "") + file("a.csv", damageEdges ? vertices : damage(vertices, random)));
      edges(file("e.csv", damageEdges ? damage(edges, random) : edges));
      loadOrRefuse(seed);
    }
  }

  @Test
  void damagedGzipAndParquet() throws IOException {
    for (int seed = 0; seed < ROUNDS / 4; seed++) {
      Random random = new Random(seed);
      nodes("A=" + file("a.csv.gz", damage(FileFormsTest.gzip(PLAIN), random)));
      loadOrRefuse(seed);
      byte[] parquet = FileFormsTest.resource("accounts.parquet");
      parquet[random.nextInt(parquet.length)] = (byte) random.nextInt();
      nodes("A=" + file("a.parquet", parquet));
      loadOrRefuse(seed);
    }
  }

  /** Wherever the file is cut into pieces, each field comes out as it went in. */
  @Test
  void awkwardTextSurvivesParallelParsing() throws IOException {
    Random random = new Random(1);
    StringBuilder csv = new StringBuilder("id,text:string\n");
    List<String> expected = new ArrayList<>();
    for (int id = 0; id < 60_000; id++) {
      StringBuilder text = new StringBuilder("x");
      random.ints(random.nextInt(12), 0, 6).forEach(i -> text.append("\",\n\r é".charAt(i)));
      String value = text.toString();
      boolean quote = value.matches("(?s).*[,\r\n].*") || random.nextBoolean();
      csv.append(id).append(',').append(quote ? '"' + value.replace("\"", "\"\"") + '"' : value);
      csv.append(List.of("\n", "\r\n", "\r").get(random.nextInt(3)));
      expected.add("A(id=" + id + "){text='" + value + "'}");
    }
    expected.sort(null);
    readWithQuoting(true);
    assertThat(graphOf(csv.toString())).isEqualTo(expected);
  }

  private void loadOrRefuse(int seed) {
    cluster = new MemoryCluster();
    try {
      ImportSummary loaded = load();
      assertThat(cluster.graph()).hasSize((int) (loaded.vertices() + loaded.edges()));
    } catch (BulkException refusal) {
      assertThat(refusal.getMessage()).as("seed " + seed).contains(folder.toString());
      assertThat(cluster.blobs.names()).isEmpty();
    } catch (IOException | RuntimeException | Error crash) {
      throw new AssertionError("seed " + seed + ": " + crash, crash);
    }
  }

  private static byte[] damage(byte[] original, Random random) {
    int at = random.nextInt(original.length);
    int resume = Math.min(original.length, at + (random.nextBoolean() ? 0 : random.nextInt(12)));
    ByteArrayOutputStream damaged = new ByteArrayOutputStream();
    damaged.write(original, 0, at);
    if (random.nextBoolean()) {
      damaged.writeBytes(PIECES.get(random.nextInt(PIECES.size())).getBytes(UTF_8));
    } else {
      damaged.write(random.nextInt(random.nextBoolean() ? 128 : 256));
    }
    damaged.write(original, resume, original.length - resume);
    return random.nextBoolean() ? damaged.toByteArray() : damage(damaged.toByteArray(), random);
  }
}
