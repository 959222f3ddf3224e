package keystone.bulk.export;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterSession;
import keystone.model.catalog.Catalog;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.system.Administration;
import keystone.query.graph.Read;
import keystone.runtime.Fiber;

/**
 * Writes the graph as of one version, while writes go on. One fiber scans the vertices and expands
 * each chunk of them; several threads turn the rows into text. If it loses the pin of that version,
 * everything written is discarded and the export starts again at a new one.
 */
public final class Exporter {
  /** What an export wrote, and in words what it left out. */
  public record Summary(long vertices, long edges, List<String> omissions) {}

  private interface Step {
    void apply(ExportWriter writer) throws IOException;
  }

  private static final Projection ROWS = new Projection(true, false, new int[0], true, false);
  private static final ReadSpec VERTICES =
      new ReadSpec.Scan(ReadSpec.ANY_LABEL, List.of(), Limit.NONE, ROWS);
  private static final ReadSpec EDGES =
      new ReadSpec.Expand(
          true, false, new int[0], ReadSpec.ANY_LABEL, List.of(), null, null, Limit.NONE, ROWS);

  private final ExecutorService threads;
  private final Progress progress;
  private final Catalog catalog;
  private final List<ExportWriter> writers = new ArrayList<>();

  /** Each writer's latest step. */
  private final List<CompletableFuture<?>> steps = new ArrayList<>();

  private int nextWriter;
  private long vertices;
  private long edges;

  private Exporter(
      ExportFolder folder, Catalog catalog, ExecutorService threads, int count, Progress progress) {
    this.threads = threads;
    this.progress = progress;
    this.catalog = catalog;
    Catalog escaped = NameEscapes.escaped(catalog);
    for (int i = 0; i < count; i++) {
      writers.add(new ExportWriter(folder, escaped));
      steps.add(CompletableFuture.completedFuture(null));
    }
  }

  /** Exports into a new or empty folder. If this throws, the folder is left empty. */
  public static Summary run(ClusterSession session, Path path, int threadCount, Progress progress)
      throws IOException {
    ExportFolder folder = new ExportFolder(path);
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      Exporter done =
          session.call(cluster ->
              cluster.readPinned(pinned ->
                  new Exporter(folder, pinned.catalog(), threads, threadCount, progress)
                      .attempt(pinned.reader(), folder)));
      folder.complete(done.catalog);
      return new Summary(done.vertices, done.edges, Omissions.of(done.catalog));
    } catch (IOException | RuntimeException e) {
      folder.clear();
      throw e;
    }
  }

  private Exporter attempt(Administration.Reader reader, ExportFolder folder) {
    submit(_ -> folder.clear());
    awaitSteps();
    try {
      BitSet labels = scan(reader);
      catalog.keys().stream()
          .filter(key -> !labels.get(key.label()))
          .forEach(key -> submit(writer -> writer.writeEmpty(key.label())));
      writers.forEach(_ -> submit(ExportWriter::finish));
      awaitSteps();
      return this;
    } finally {
      steps.replaceAll(step -> step.handle((_, _) -> true));
      writers.forEach(_ -> submit(ExportWriter::abandon));
      awaitSteps();
    }
  }

  /** Returns the labels that have vertices. */
  private BitSet scan(Administration.Reader reader) {
    BitSet labels = new BitSet();
    try (Read scan = reader.open(VERTICES, ReadInput.NONE)) {
      for (Rows next = scan.next(); next != null; next = scan.next()) {
        Rows rows = next;
        for (int row = 0; row < rows.size(); row++) {
          labels.set(rows.vertices().label(row));
        }
        vertices += rows.size();
        submit(writer -> writer.writeVertices(rows));
        if (rows.size() > 0) {
          expand(reader, rows.vertices());
        }
        progress.update("Exported " + vertices + " vertices and " + edges + " edges", Double.NaN);
      }
    }
    return labels;
  }

  private void expand(Administration.Reader reader, VertexColumn starts) {
    try (Read expand = reader.open(EDGES, ReadInput.of(starts))) {
      for (Rows next = expand.next(); next != null; next = expand.next()) {
        Rows rows = next;
        edges += rows.size();
        submit(writer -> writer.writeEdges(starts, rows));
      }
    }
  }

  /** Gives a step to the next writer in turn, once that has finished its last one. */
  private void submit(Step step) {
    ExportWriter writer = writers.get(nextWriter);
    Fiber.await(steps.get(nextWriter));
    steps.set(
        nextWriter,
        CompletableFuture.runAsync(
            () -> {
              try {
                step.apply(writer);
              } catch (IOException e) {
                throw new UncheckedIOException("cannot write the export: " + e.getMessage(), e);
              }
            },
            threads));
    nextWriter = (nextWriter + 1) % writers.size();
  }

  private void awaitSteps() {
    Fiber.await(CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new)));
  }
}
