package keystone.query.relational;

import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import keystone.query.expression.Constant;
import org.jspecify.annotations.Nullable;

/** Ends a part of a union, and notes which part its rows are from, and their ranks in it. */
public final class UnionRankStep extends StreamingStep {
  private final int partSlot;
  private final Evaluator part;
  private final int rankSlot;
  private final Evaluator rank;
  private boolean needed;

  public UnionRankStep(int partSlot, long part, int rankSlot, Evaluator rank) {
    this.partSlot = partSlot;
    this.part = new Constant.Fixed(part);
    this.rankSlot = rankSlot;
    this.rank = rank;
  }

  @Override
  public void require(Demand demand) {
    demand.define(partSlot);
    needed = demand.define(rankSlot);
    if (needed) {
      rank.require(demand);
    }
  }

  @Override
  public boolean isIdle() {
    return !needed;
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    batch.set(partSlot, part.evaluate(batch, execution));
    batch.set(rankSlot, rank.evaluate(batch, execution));
    return next.accept(batch);
  }

  @Override
  public @Nullable Description describe() {
    return null;
  }
}
