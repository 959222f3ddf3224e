package keystone.query.relational;

import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import org.jspecify.annotations.Nullable;

/** Applies a {@link Screen} to values that later steps look up or send to storage nodes. */
public final class ScreenStep extends StreamingStep {
  private final Screen screen;

  public ScreenStep(Screen screen) {
    this.screen = screen;
  }

  @Override
  public void require(Demand demand) {
    demand.mayDropRows();
    screen.values().forEach(value -> value.require(demand));
    screen.rest().require(demand);
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    Batch kept = screen.apply(execution, batch);
    return kept.size() == 0 || next.accept(kept);
  }

  @Override
  public @Nullable Description describe() {
    return null;
  }
}
