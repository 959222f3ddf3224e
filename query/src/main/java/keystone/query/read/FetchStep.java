package keystone.query.read;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import org.jspecify.annotations.Nullable;

/**
 * Reads properties of bound vertices, or checks that they exist. Each distinct vertex of a slot is
 * asked for once, and the reads for all slots are in flight together.
 */
public final class FetchStep extends StreamingStep {
  private static final int FIRST_SLICE_ROWS = 128;
  private static final int PIECES = 16;

  private final List<VertexRead> targets = new ArrayList<>();

  public void add(VertexRead target) {
    target.markAsFetch();
    targets.add(target);
  }

  public boolean has(VertexRead target) {
    return targets.contains(target);
  }

  @Override
  public void require(Demand demand) {
    sliceIfStopsEarly(demand, FIRST_SLICE_ROWS);
    targets.forEach(target -> target.define(demand));
    targets.removeIf(target -> target.readsNothing() && !target.dropsRows());
    for (VertexRead target : targets) {
      demand.use(target.slot());
      if (target.dropsRows()) {
        demand.mayDropRows();
      }
    }
  }

  @Override
  public boolean isIdle() {
    return targets.isEmpty();
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    try (Memory.Scope _ = execution.memory().enter()) {
      List<Fetch> fetches = fetch(execution, batch);
      if (fetches != null) {
        return deliver(fetches, batch, next);
      }
    }
    int pieceRows = Math.ceilDiv(batch.size(), PIECES);
    for (int from = 0; from < batch.size(); from += pieceRows) {
      if (!process(execution, slice(batch, from, Math.min(batch.size(), from + pieceRows)), next)) {
        return false;
      }
    }
    return true;
  }

  /** Returns null if the answers are too large to hold together, and the batch can be divided. */
  private @Nullable List<Fetch> fetch(Execution execution, Batch batch) {
    List<Fetch> fetches = new ArrayList<>(targets.size());
    try {
      for (VertexRead target : targets) {
        if (!target.isDoneFor(batch)) {
          fetches.add(new Fetch(execution, target, batch.vertices(target.slot())));
        }
      }
      for (Fetch fetch : fetches) {
        if (!fetch.receive(batch.size() > 1 ? Sweep.ENOUGH_BYTES : Long.MAX_VALUE)) {
          return null;
        }
      }
      return fetches;
    } finally {
      for (Fetch fetch : fetches) {
        fetch.close();
      }
    }
  }

  private static boolean deliver(List<Fetch> fetches, Batch batch, Sink next) {
    int[] rows = null;
    int count = batch.size();
    for (Fetch fetch : fetches) {
      if (fetch.dropsAny()) {
        rows = rows == null ? Columns.sequence(count) : rows;
        count = fetch.retainPassing(rows, count);
      }
    }
    if (count == 0) {
      return true;
    }
    Batch passed = rows == null ? batch : batch.keep(rows, count);
    for (Fetch fetch : fetches) {
      fetch.deliver(passed, rows);
    }
    return next.accept(passed);
  }

  @Override
  public @Nullable Description describe() {
    return isIdle()
        ? null
        : new Description(
            "Fetch", targets.stream().map(VertexRead::toString).collect(Collectors.joining(", ")));
  }
}
