package keystone.query.write;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.UniqueCover;
import keystone.model.column.Column;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.EdgeValue;
import keystone.model.value.PathValue;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Mutations;
import keystone.query.graph.Footprint;
import keystone.query.graph.Graph;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.read.Sweep;

/**
 * DELETE and DETACH DELETE. One round reads the edges of all of a batch's vertices: the edges
 * themselves to detach them, and otherwise only their number, which must be zero by the end of the
 * statement.
 *
 * <p>A vertex with more edges than one transaction should hold is left to {@link
 * Graph#deleteInStages}, if the statement does nothing else that could tell.
 */
public final class DeleteStep extends WritingStep {
  private static final Projection IDENTITY = new Projection(true, true, new int[0], false, false);

  private final List<Evaluator> targets;
  private final boolean detach;
  private final boolean mayStage;

  /**
   * Makes the step.
   *
   * @param mayStage whether it detaches, is the statement's only write, and has no read after it
   */
  public DeleteStep(List<Evaluator> targets, boolean detach, boolean mayStage) {
    this.mayStage = mayStage;
    this.targets = targets;
    this.detach = detach;
  }

  @Override
  protected void requireInput(Demand demand) {
    targets.forEach(target -> target.require(demand));
  }

  @Override
  protected void write(Execution execution, Batch batch, List<Batch> output) {
    Mutations mutations = execution.mutations();
    Set<VertexId> vertices = new LinkedHashSet<>();
    for (Column column : Evaluator.evaluateAll(targets, batch, execution)) {
      for (int row = 0; row < batch.size(); row++) {
        switch (column.value(row)) {
          case null -> {}
          case VertexId vertex -> vertices.add(vertex);
          case EdgeValue edge -> mutations.delete(edge);
          case PathValue path -> {
            path.edges().forEach(mutations::delete);
            vertices.addAll(path.vertices());
          }
          case Object other -> throw Columns.mismatch("a node, a relationship or a path", other);
        }
      }
    }
    vertices.removeIf(execution.entities()::isDeleted);
    if (!vertices.isEmpty()) {
      deleteVertices(execution, VertexColumn.of(vertices.toArray(VertexId[]::new)));
    }
    output.add(batch);
  }

  private void deleteVertices(Execution execution, VertexColumn vertices) {
    long[] halves = new long[vertices.size()];
    List<Rows> chunks = new ArrayList<>();
    Memory.Reservation memory = execution.reserve();
    try (Read read = execution.open(allEdges(execution), ReadInput.of(vertices))) {
      List<VertexId> all = IntStream.range(0, vertices.size()).mapToObj(vertices::get).toList();
      execution.entities().prepareToDelete(all);
      execution.mutations().uniqueValues().prepareToDelete(all);
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int group = 0; group < rows.groupCount(); group++) {
          halves[rows.input(group)] += rows.end(group) - rows.start(group);
        }
        if (detach) {
          chunks.add(rows);
          memory.grow(Footprint.ofChunk(rows));
        }
      }
    }
    boolean[] staged = new boolean[halves.length];
    for (int row = 0; mayStage && row < halves.length; row++) {
      staged[row] = execution.graph().needsStages(vertices.get(row), halves[row]);
    }
    if (execution.graph().visibility().hidesAnything()) {
      requireNoHiddenEdges(execution, vertices, halves, staged);
    }
    // Only now, because a read that is still in flight must not see the write set change.
    Mutations mutations = execution.mutations();
    for (Rows rows : chunks) {
      for (int group = 0; group < rows.groupCount(); group++) {
        if (!staged[rows.input(group)]) {
          deleteEdges(mutations, vertices.get(rows.input(group)), rows, group);
        }
      }
      execution.checkpoint();
    }
    for (int row = 0; row < vertices.size(); row++) {
      if (staged[row]) {
        mutations.deleteInStages(vertices.get(row));
      } else {
        mutations.delete(vertices.get(row), detach ? 0 : halves[row]);
      }
    }
    memory.release();
  }

  /** A user can neither delete an edge that is hidden from it, nor leave one without an end. */
  private void requireNoHiddenEdges(
      Execution execution, VertexColumn vertices, long[] seen, boolean[] staged) {
    ReadSpec count = allEdges(execution).with(List.of(), Limit.NONE, Projection.COUNT);
    try (Read read = execution.openUnfiltered(count, ReadInput.of(vertices), Guess.NONE)) {
      long[] stored = Sweep.countByInput(read, vertices.size());
      for (int row = 0; row < stored.length; row++) {
        // First, so that only one who may delete the vertex learns of its edges.
        execution.graph().writeGuard().deleting(vertices.get(row), execution::labels);
        if (!staged[row] && stored[row] > seen[row]) {
          throw new KeystoneException(
              ErrorCode.FORBIDDEN,
              "This user may not delete a node with relationships that are hidden from it");
        }
      }
    }
  }

  private ReadSpec allEdges(Execution execution) {
    Projection edges =
        UniqueCover.anyEdgesHaveEntries(execution.catalog()) ? Projection.EVERYTHING : IDENTITY;
    return ReadSpec.Expand.ofAll(
        mayStage ? new Limit(Graph.MOST_HALVES_AT_ONCE + 1, Limit.ANY_ORDER, false) : Limit.NONE,
        detach ? edges : Projection.COUNT);
  }

  private static void deleteEdges(Mutations mutations, VertexId near, Rows rows, int group) {
    for (int row = rows.start(group); row < rows.end(group); row++) {
      mutations.delete(rows.edge(near, group, row));
    }
  }

  @Override
  public Description describe() {
    return new Description(detach ? "DetachDelete" : "Delete", "");
  }
}
