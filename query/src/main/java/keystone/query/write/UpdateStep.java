package keystone.query.write;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;

/**
 * SET and REMOVE. Their items come in stages, and a stage is run for all the rows of an origin
 * before the next, as if it were a clause of its own.
 */
public final class UpdateStep extends WritingStep {
  private final Assignments assignments;
  private final List<Assignments> stages = new ArrayList<>();

  /** Takes the number of items in each stage. */
  public UpdateStep(Assignments assignments, List<Integer> stageSizes) {
    this.assignments = assignments;
    int from = 0;
    for (int size : stageSizes) {
      stages.add(assignments.part(from, from + size));
      from += size;
    }
  }

  @Override
  protected void requireInput(Demand demand) {
    assignments.require(demand);
  }

  /** With several stages, a piece is one origin, or as many whole ones as fit a batch. */
  @Override
  protected int endOfPiece(Execution execution, Batch input, int from) {
    if (stages.size() == 1) {
      return super.endOfPiece(execution, input, from);
    }
    int to = endOfOrigin(input, from);
    while (to < input.size() && endOfOrigin(input, to) - from <= Batch.ROWS) {
      to = endOfOrigin(input, to);
    }
    return to;
  }

  private static int endOfOrigin(Batch rows, int from) {
    int to = from + 1;
    while (to < rows.size() && rows.origin(to) == rows.origin(from)) {
      to++;
    }
    return to;
  }

  @Override
  protected void write(Execution execution, Batch batch, List<Batch> output) {
    if (stages.size() == 1) {
      Assignments.Prepared prepared = assignments.prepare(execution, batch);
      for (int row = 0; row < batch.size(); row++) {
        prepared.apply(row);
      }
      output.add(batch);
    } else {
      writeInStages(execution, batch);
      Sink collecting = output::add;
      collecting.acceptAll(batch);
    }
  }

  private void writeInStages(Execution execution, Batch batch) {
    int since = execution.replacements().count();
    if (batch.size() > Batch.ROWS) {
      for (Assignments stage : stages) {
        Sink applying =
            rows -> {
              try (Memory.Scope _ = execution.memory().enter()) {
                apply(execution, stage.prepare(execution, rows, since), 0, rows.size());
              }
              return true;
            };
        applying.acceptAll(batch);
      }
      return;
    }
    List<Assignments.Prepared> prepared =
        stages.stream().map(stage -> stage.prepare(execution, batch, since)).toList();
    for (int from = 0, to; from < batch.size(); from = to) {
      to = endOfOrigin(batch, from);
      for (Assignments.Prepared stage : prepared) {
        apply(execution, stage, from, to);
      }
    }
  }

  private static void apply(Execution execution, Assignments.Prepared stage, int from, int to) {
    execution.checkpoint();
    try (Memory.Scope _ = execution.memory().enter()) {
      IntStream.range(from, to).forEach(stage::apply);
    }
  }

  @Override
  public Description describe() {
    return new Description("SetProperties", "");
  }
}
