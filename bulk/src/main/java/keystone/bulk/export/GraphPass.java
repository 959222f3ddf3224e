package keystone.bulk.export;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import keystone.bulk.Progress;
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
 * Takes the whole graph to some writers. One fiber scans the vertices and expands each chunk of
 * them, and each writer takes its turn on a thread.
 */
final class GraphPass {
  private interface Step {
    void apply(RowWriter writer) throws IOException;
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
  private final String verb;
  private final List<? extends RowWriter> writers;

  /** Each writer's latest step. */
  private final List<CompletableFuture<?>> steps = new ArrayList<>();

  private int nextWriter;
  private long vertices;
  private long edges;

  GraphPass(
      List<? extends RowWriter> writers,
      Catalog catalog,
      ExecutorService threads,
      Progress progress,
      String verb) {
    this.writers = writers;
    this.threads = threads;
    this.progress = progress;
    this.catalog = catalog;
    this.verb = verb;
    writers.forEach(_ -> steps.add(CompletableFuture.completedFuture(null)));
  }

  GraphPass run(Administration.Reader reader) {
    try {
      BitSet labels = scan(reader);
      catalog.keys().stream()
          .filter(key -> !labels.get(key.label()))
          .forEach(key -> submit(writer -> writer.writeEmpty(key.label())));
      writers.forEach(_ -> submit(RowWriter::finish));
      awaitSteps();
      return this;
    } finally {
      steps.replaceAll(step -> step.handle((_, _) -> true));
      writers.forEach(_ -> submit(RowWriter::abandon));
      awaitSteps();
    }
  }

  long vertices() {
    return vertices;
  }

  long edges() {
    return edges;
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
        progress.update(verb + " " + vertices + " vertices and " + edges + " edges", Double.NaN);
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
    RowWriter writer = writers.get(nextWriter);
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
