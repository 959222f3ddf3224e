package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import keystone.blob.BlobStore;
import keystone.bulk.cell.NumberStyle;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.crew.Share;
import keystone.bulk.load.Importer;
import keystone.bulk.mapping.ColumnOptions;
import keystone.bulk.mapping.EdgeFiles;
import keystone.bulk.mapping.VertexFiles;
import keystone.bulk.table.ReadOptions;
import org.assertj.core.api.AbstractStringAssert;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs imports of files that a test writes, into a {@link MemoryCluster}. */
@Timeout(300)
abstract class ImportFixture {
  @TempDir Path folder;
  MemoryCluster cluster = new MemoryCluster();
  @Nullable BlobStore blobs;
  ReadOptions reading = ReadOptions.DEFAULT;
  final Map<String, String> types = new HashMap<>();
  final Map<String, String> renames = new HashMap<>();
  @Nullable ScalarType idType;
  boolean skipDangling;
  long memoryBytes = 64 << 20;
  int parts = 1;
  Consumer<String> onNote = _ -> {};

  private final List<VertexFiles> vertices = new ArrayList<>();
  private final List<EdgeFiles> edges = new ArrayList<>();

  String file(String name, String content) throws IOException {
    return file(name, content.getBytes(StandardCharsets.UTF_8));
  }

  String file(String name, byte[] content) throws IOException {
    Files.createDirectories(Objects.requireNonNull(folder.resolve(name).getParent()));
    return Files.write(folder.resolve(name), content).toString();
  }

  void readWithQuoting(boolean quoting) {
    reading =
        new ReadOptions(
            StandardCharsets.UTF_8,
            null,
            quoting,
            NumberStyle.PLAIN,
            Set.of(),
            0,
            ReadOptions.Choices.NONE,
            false);
  }

  void readWith(ReadOptions.Choices choices, String... nullTexts) {
    reading =
        new ReadOptions(
            StandardCharsets.UTF_8,
            null,
            null,
            NumberStyle.PLAIN,
            Set.of(nullTexts),
            0,
            choices,
            false);
  }

  void beforeFirstFence(Runnable rival) {
    cluster.beforeFence =
        () -> {
          cluster.beforeFence = () -> {};
          rival.run();
        };
  }

  void nodes(String flag) {
    vertices.add(VertexFiles.parse(flag));
  }

  void edges(String flag) {
    edges.add(EdgeFiles.parse(flag));
  }

  /** Imports the files named since the last call. */
  ImportSummary load() throws IOException {
    try {
      return parts == 1 ? load(Share.WHOLE) : loadInParts();
    } finally {
      forgetFlags();
      assertThat(cluster.fenced).isFalse();
      assertThat(cluster.enlisted).isEmpty();
    }
  }

  void forgetFlags() {
    vertices.clear();
    edges.clear();
  }

  /** Starts one process's part in the import of the files named so far. */
  CompletableFuture<ImportSummary> start(Share share) {
    ImportRequest request = request(share);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return run(request);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> new Thread(task).start());
  }

  /** All parts must come to the same end. */
  private ImportSummary loadInParts() {
    List<CompletableFuture<ImportSummary>> all =
        IntStream.range(0, parts).mapToObj(part -> start(new Share("job", part, parts))).toList();
    List<Object> ends =
        all.stream()
            .map(part ->
                part.<Object>handle((loaded, _) -> loaded == null ? "failed" : loaded).join())
            .toList();
    assertThat(ends).containsOnly(ends.getFirst());
    // What the storage nodes would sweep, now that the sessions have ended.
    cluster.blobs.names().stream()
        .filter(name -> !name.matches(".*/[0-9]+-[0-9]+"))
        .forEach(cluster.blobs::delete);
    try {
      return all.getFirst().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private ImportSummary load(Share share) throws IOException {
    return run(request(share));
  }

  private ImportRequest request(Share share) {
    ColumnOptions columns = new ColumnOptions(types, renames, idType);
    return new ImportRequest(
        List.copyOf(vertices),
        List.copyOf(edges),
        reading,
        columns,
        skipDangling,
        share,
        folder,
        3,
        memoryBytes);
  }

  private ImportSummary run(ImportRequest request) throws IOException {
    Progress progress =
        new Progress() {
          @Override
          public void update(String step, double fractionDone) {}

          @Override
          public void note(String line) {
            onNote.accept(line);
          }
        };
    return Importer.run(request, cluster, blobs == null ? cluster.blobs : blobs, progress);
  }

  /** The graph of an empty cluster that is given this one file of vertices with the label A. */
  List<String> graphOf(String csv) throws IOException {
    cluster = new MemoryCluster();
    nodes("A=" + file("a.csv", csv));
    load();
    return cluster.graph();
  }

  AbstractStringAssert<?> assertRefusalOf(String csv) throws IOException {
    cluster = new MemoryCluster();
    nodes("A=" + file("a.csv", csv));
    return assertRefusal();
  }

  /** Checks that the import fails and changes nothing, and goes on to its message. */
  AbstractStringAssert<?> assertRefusal() {
    List<Object> before = List.of(cluster.graph(), cluster.blobs.names(), cluster.catalog().keys());
    AbstractStringAssert<?> message =
        assertThatThrownBy(this::load).isInstanceOf(BulkException.class).message();
    assertThat(List.of(cluster.graph(), cluster.blobs.names(), cluster.catalog().keys()))
        .isEqualTo(before);
    return message;
  }
}
