package keystone.query.relational;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;

/**
 * Finds the vertices of several labels, each with a pipeline of its own. For pages it merges them
 * by hash, which is the order that one scan of all labels would give. Like a {@link UnionStep}, it
 * must be the first step of its pipeline.
 */
public final class VertexUnionStep extends StreamingStep {
  private record Position(int origin, VertexId vertex) {}

  private final List<Pipeline> parts;
  private final int slot;
  private final UnionStep inAnyOrder;
  private int[] passedOn = {};
  private boolean merges;

  public VertexUnionStep(List<Pipeline> parts, int slot) {
    this.parts = parts;
    this.slot = slot;
    inAnyOrder = new UnionStep(parts, new int[] {slot}, false);
  }

  @Override
  public void require(Demand demand) {
    passedOn = demand.liveSlots();
    merges = parts.size() > 1 && demand.isStable() && demand.copy().define(slot);
    inAnyOrder.require(demand);
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    if (!merges) {
      return inAnyOrder.process(execution, batch, next);
    }
    Merge merge = new Merge(next, execution.scanOrder());
    execution.interleave(
        parts.stream()
            .<Consumer<Runnable>>map(part ->
                passTurn -> {
                  part.run(execution, batch, rows -> merge.offer(rows, passTurn));
                  merge.unfinished--;
                })
            .toList());
    return merge.wanted;
  }

  @Override
  public Description describe() {
    return inAnyOrder.describe();
  }

  /** Rows of one part, from the first that has not been passed on. */
  private final class Offer {
    final Batch rows;
    final VertexColumn vertices;
    int from;

    Offer(Batch rows) {
      this.rows = rows;
      vertices = rows.vertices(slot);
    }

    Position at(int row) {
      return new Position(rows.origin(row), vertices.get(row));
    }

    boolean isTaken() {
      return from == rows.size();
    }
  }

  private final class Merge {
    private final Sink next;
    private final Comparator<Position> byPlace;
    private final List<Offer> offers = new ArrayList<>();
    int unfinished = parts.size();
    boolean wanted = true;

    Merge(Sink next, Comparator<VertexId> scanOrder) {
      this.next = next;
      byPlace =
          Comparator.comparingInt(Position::origin).thenComparing(Position::vertex, scanOrder);
    }

    /** Holds a part up until its rows have been passed on. */
    boolean offer(Batch rows, Runnable passTurn) {
      Offer own = new Offer(rows);
      offers.add(own);
      offers.removeIf(Offer::isTaken);
      while (wanted && !own.isTaken()) {
        if (offers.size() == unfinished) {
          wanted = next.acceptAll(takeFirstRows());
        } else {
          passTurn.run();
        }
      }
      return wanted;
    }

    /** Those before which no part can have another. */
    private Batch takeFirstRows() {
      Position last =
          offers.stream().map(offer -> offer.at(offer.rows.size() - 1)).min(byPlace).orElseThrow();
      RowBuffer taken = new RowBuffer(passedOn);
      List<Position> positions = new ArrayList<>();
      for (Offer offer : offers) {
        int first = offer.from;
        while (!offer.isTaken() && byPlace.compare(offer.at(offer.from), last) <= 0) {
          positions.add(offer.at(offer.from++));
        }
        if (offer.from > first) {
          taken.add(offer.rows.select(Columns.sequence(first, offer.from), offer.from - first));
        }
      }
      offers.removeIf(Offer::isTaken);
      int[] order = Columns.sequence(0, positions.size());
      IntArrays.mergeSort(order, (a, b) -> byPlace.compare(positions.get(a), positions.get(b)));
      return taken.take().select(order, order.length);
    }
  }
}
